// A branch may go on in its original's archive. That run's result then moves to an archive of its
// own, in ARCHIVE/earlier/RUN, so that an archive always has one run.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kEarlierFolder = "earlier";
/// An empty file in the place of a removed run, until machines have brought all its pieces.
inline constexpr const char* kRescuingName = "rescuing";

Path place_aside(const Path& archive, std::uint64_t run);
/// With no `SBX_STORE` a copy has its original's id, so this stands in the place of RUN.
std::uint64_t key_of_folder(const std::string& folder);
/// Links the files there, durably. The caller may then delete them from `archive`.
void set_aside(const Store& archive, const BranchFiles& result, std::uint64_t key);
/// Where that `Incarnation::run` lies, relative to `archive`. Empty if it was not set aside.
std::string find_set_aside(const Store& archive, std::uint64_t run);
/// The same for a folder: where the start that has `marked` it has saved, or else under its key.
std::string find_by_key(const Store& archive, std::uint64_t run, const Incarnation& marked,
                        std::uint64_t key);

}  // namespace sbx::checkpoint
