#pragma once

#include <limits>
#include <memory>

#include "checkpoint/protocol/scheduler.hpp"

namespace sbx::checkpoint {

/// Lets the tasks of one scheduler take turns, in the order in which they ask.
class Lock {
 public:
  /// The turn ends once this is destroyed, which may be after the lock.
  using Hold = std::shared_ptr<void>;

  Task<Hold> take(Scheduler& scheduler) {
    const auto has_ended = std::make_shared<Flag>(false);
    const std::shared_ptr<Flag> before = std::exchange(last_, has_ended);
    Hold hold(nullptr, [has_ended](void* /*nothing*/) { *has_ended = true; });
    if (before) co_await scheduler.until(*before, std::numeric_limits<double>::infinity());
    held_ = has_ended;
    co_return hold;
  }
  /// For the task that has its turn: whether another is waiting.
  bool is_wanted() const { return last_ != held_; }

 private:
  /// Each is raised as that turn ends.
  std::shared_ptr<Flag> held_;
  std::shared_ptr<Flag> last_;
};

}  // namespace sbx::checkpoint
