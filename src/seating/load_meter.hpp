// How long each machine works in a stretch of steps. Ranks that share a core count each other's
// time as their own, so such a machine is idle only at the ticks at which all its ranks wait.
#pragma once

#include <bitset>
#include <chrono>
#include <span>
#include <vector>

#include "base/stages.hpp"
#include "comm/communicator.hpp"
#include "seating/choice.hpp"

namespace sbx::seating {

/// When one rank has waited, by the ticks of its machine's clock.
struct Waits {
  static constexpr std::int64_t kTicks = 1 << 16;

  std::int64_t first = 0;
  std::int64_t end = 0;
  std::bitset<kTicks> at{};   ///< The last ticks, each at its number modulo `kTicks`.
  std::bitset<1024> cores{};  ///< Those that it may run on.
  double work_s = 0;
  double transport_s = 0;  ///< A part of that.
};

/// The share of the time for which a machine with these ranks was busy, and the part of that which
/// is fixed.
Cost busy_share(std::span<const Waits> ranks);

/// It measures from its construction on.
class LoadMeter final : base::StageListener {
 public:
  explicit LoadMeter(double expected_s);

  /// Collective.
  Reading read(const comm::Communicator& comm, std::span<const int> machine_of_rank,
               std::int64_t steps) const;

 private:
  void note(base::Stage stage, Time from, Time to) override;
  [[nodiscard]] std::int64_t tick_of(Time time) const { return time.time_since_epoch() / tick_; }

  std::chrono::nanoseconds tick_;
  Time began_ = Time::clock::now();
  Waits waits_;
};

}  // namespace sbx::seating
