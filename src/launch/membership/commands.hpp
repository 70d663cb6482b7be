#pragma once

#include <cstdint>
#include <map>

#include "launch/membership/member_set.hpp"

namespace sbx::launch {

/// Keeps a node that was paused or cut off through its job's end out of the next job on the same
/// members. Commands may differ between members, as in `--out`, so it goes by what has changed.
class Commands {
 public:
  /// `last` is as in `Record::common_command`.
  Commands(std::uint64_t own, std::uint64_t last) : own_(own), last_(last) {}

  [[nodiscard]] std::uint64_t own() const { return own_; }
  /// Its own if no member that it has met has another, or else 0.
  [[nodiscard]] std::uint64_t common() const { return all_alike_ ? own_ : 0; }

  /// Call it once the member has admitted this node too.
  void note(MemberId member, std::uint64_t command) {
    known_.try_emplace(member, command);
    all_alike_ &= command == own_;
  }

  /// Another machine has the member's place.
  void forget(MemberId member) { known_.erase(member); }

  [[nodiscard]] bool admits(MemberId member, std::uint64_t command, bool in_job) {
    if (const auto found = known_.find(member); found != known_.end()) {
      changed_ |= found->second != command;
      return found->second == command;
    }
    // Commands that were alike change together. One that has not is the last job's.
    if (last_ != 0 && (command == last_) != (own_ == last_)) return false;
    return command == own_ || !all_alike_ || !(in_job || changed_);
  }

 private:
  std::uint64_t own_;
  std::uint64_t last_;
  std::map<MemberId, std::uint64_t> known_;
  bool all_alike_ = true;
  bool changed_ = false;
};

}  // namespace sbx::launch
