// Times the link by rehearsing a plan's traffic between machines, at a scale of some milliseconds.
// Among many machines with slow links, it takes the typical link's time instead.
#pragma once

#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "comm/communicator.hpp"
#include "exchange/choice/policy.hpp"
#include "exchange/layout/chunks.hpp"
#include "exchange/transport/pacer.hpp"

namespace sbx::exchange {

class LinkTimer {
 public:
  /// Collective. Some rank's layout must cross machines. If `parcels` carry it, they are
  /// rehearsed in its place.
  LinkTimer(const comm::Communicator& comm, const Placement& placement, const Layout& layout,
            int value_bytes, const Layout* parcels);

  /// Collective, and the same on every rank: the time for each byte that the busiest rank sends.
  LinkTiming time();
  /// The better of two timings, for when there are no steps yet to show up a hiccup.
  [[nodiscard]] double first_seconds_per_byte() const { return first_s_per_byte_; }
  /// What `time` takes if it need not grow its size.
  [[nodiscard]] double usual_cost_s() const { return usual_cost_s_; }
  /// Gives the pacer that speed, and what the timings have shown besides.
  void set_up(Pacer& pacer, double s_per_byte) const {
    pacer.set_link(1 / s_per_byte, latency_s_, is_typical_);
  }

 private:
  /// Peers and their bytes, in ring order from the next rank.
  using Traffic = std::vector<std::pair<int, double>>;

  static Traffic far_traffic(const std::vector<Block>& blocks, const Placement& placement,
                             int value_bytes);
  [[nodiscard]] double hop_s() const;
  std::optional<LinkTiming> time_among_many();
  LinkTiming time_by_rehearsal();
  void time_first();
  /// Sends `part` times the traffic, and at least a byte to each peer. Returns the longest time.
  [[nodiscard]] double rehearse(double part) const;

  const comm::Communicator* comm_;
  std::vector<int> machines_;
  Traffic out_;
  Traffic in_;
  double all_bytes_ = 0;     ///< Of the busiest rank.
  double bytes_;             ///< To rehearse with, as it turned out last time.
  double latency_s_ = 0;     ///< The time that one message may take between machines.
  bool is_typical_ = false;  ///< Of the last timing.
  double last_overhead_s_ = std::numeric_limits<double>::max();
  double usual_cost_s_ = 0;
  double first_s_per_byte_ = 0;
};

/// Collective. The same timing with no plan yet: each rank sends to one on the next machine.
double ring_seconds_per_byte(const comm::Communicator& comm, const std::vector<int>& machines);

}  // namespace sbx::exchange
