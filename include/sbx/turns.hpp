// Runs that are stepped in one loop.
#pragma once

#include <concepts>
#include <memory>

#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx {

namespace checkpoint {
struct Group;
}  // namespace checkpoint

/// A group of runs that is saved as one, and resumes at a call of `next`:
///
///     sbx::Turns turns(source, receiver);
///     while (turns.next()) {
///       source.step();
///       receiver.step();
///       add_to_image();
///     }
///
/// The member that begins first must have the ranks of all. Each rank gives the runs that it has.
/// A run that is in a group already brings the others into that one.
class SBX_EXPORT Turns {
 public:
  Turns();
  template <std::same_as<Run>... Runs>
  explicit Turns(Run& first, Runs&... others) : Turns() {
    (add(first), ..., add(others));
  }
  Turns(const Turns&) = delete;
  Turns& operator=(const Turns&) = delete;
  /// The members may be finished later. The last one may then step alone. Not collective.
  ~Turns();

  /// Before or after the run has begun, and also in a turn. Not collective.
  void add(Run& run);

  /// The top of the loop, where the group is saved. Any steps may follow, in any order. Returns
  /// false if no member has a step left in this pass. Collective over the ranks of all members.
  /// Throws `Exit::run_again` once a requested stop has been saved.
  bool next();

 private:
  std::shared_ptr<checkpoint::Group> group_;
};

}  // namespace sbx
