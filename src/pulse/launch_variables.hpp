// What `sbx node` tells its ranks of its members. See journal/forgotten-starts.md.
#pragma once

namespace sbx::pulse {

/// A digest of `--members`.
inline constexpr const char* kListVariable = "SBX_MEMBER_LIST";
/// How often a place in that list has changed hands.
inline constexpr const char* kSuccessionsVariable = "SBX_MEMBER_CHANGES";
/// How many members did not answer the roll call for this start.
inline constexpr const char* kAbsentVariable = "SBX_MEMBERS_ABSENT";
/// The seconds that earlier starts have waited for those.
inline constexpr const char* kAwaitedVariable = "SBX_MEMBERS_AWAITED_S";
/// 1 if the last start ended for a lost machine or rank, and not for a slow or stuck one.
inline constexpr const char* kSameLinksVariable = "SBX_SAME_LINKS";

}  // namespace sbx::pulse
