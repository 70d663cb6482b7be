// A branch may go on in its original's archive. That run's result then moves to an archive of its
// own, in ARCHIVE/earlier/RUN, so that an archive always has one run.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kEarlierFolder = "earlier";

Path place_aside(const Path& archive, std::uint64_t run);
/// Links the files there, durably. The caller may then delete them from `archive`.
void set_aside(const Store& archive, const BranchFiles& result);
/// Where that `Incarnation::run` lies, relative to `archive`. Empty if it was not set aside.
std::string find_set_aside(const Store& archive, std::uint64_t run);

}  // namespace sbx::checkpoint
