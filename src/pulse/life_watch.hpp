#pragma once

#include <chrono>
#include <functional>

#include "pulse/page.hpp"

namespace sbx::pulse {

/// Turns sbx's own work, as base/life.hpp finds it, into a rank's pulse.
class LifeWatch {
 public:
  /// `tell` reaches a supervisor that cannot see the page, and is called once in a `period` at
  /// most.
  LifeWatch(std::chrono::duration<double> period, std::function<void()> tell);

  /// Call it once in `kBetweenLooksForLife`.
  void look(Page& page, bool is_seen);

 private:
  /// Whether the process has read from files since the last call.
  bool has_read();

  std::int64_t looks_in_period_;
  std::function<void()> tell_;
  std::int64_t bytes_read_ = 0;
  std::int64_t beats_ = 0;
  std::int64_t step_ = 0;
  std::int64_t quiet_looks_ = 0;  ///< Since the last step or word.
};

}  // namespace sbx::pulse
