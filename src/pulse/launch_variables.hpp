// What `sbx node` tells its ranks of its members. A run keeps it in its archive, which then
// remembers what wiped disks have forgotten. See journal/forgotten-starts.md.
#pragma once

namespace sbx::pulse {

/// A digest of `--members`.
inline constexpr const char* kListVariable = "SBX_MEMBER_LIST";
/// How often a place in that list has changed hands.
inline constexpr const char* kSuccessionsVariable = "SBX_MEMBER_CHANGES";
/// How many members did not answer the roll call for this start.
inline constexpr const char* kAbsentVariable = "SBX_MEMBERS_ABSENT";

}  // namespace sbx::pulse
