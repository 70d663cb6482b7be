// Sums the ranks' shares of each energy that a solver reports. A sum is handed out a fixed number
// of steps after it starts, so no step waits for it.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "comm/late_sum.hpp"
#include "sbx/solver.hpp"
#include "verify/energy/jumps.hpp"

namespace sbx::run {

/// Every call is made on all ranks alike.
class EnergyReadings {
 public:
  explicit EnergyReadings(const comm::Communicator& comm) : comm_(&comm) {}

  /// `noise` is this rank's part of the step's error energy, and `rounding` that which rounding
  /// adds, as a share of the energy.
  void note_step(double noise, double rounding);
  void read(std::int64_t step, const Energy& share);
  /// A report was made and dropped, with any net input since the last reading.
  void drop_input() { open_.has_gap |= has_unread_steps(); }
  [[nodiscard]] bool has_unread_steps() const { return open_.steps > 0; }
  /// Whether there has been a reading since `clear`.
  [[nodiscard]] bool has_begun() const { return has_begun_; }

  /// A step is left out.
  void skip_step() { open_.has_gap = true; }
  [[nodiscard]] bool has_gap() const { return open_.has_gap; }

  /// The oldest reading that is due by `step`, if any.
  [[nodiscard]] std::optional<EnergyReading> take(std::int64_t step);
  /// The same whether or not it is due, and last of all one that was put off. It waits for all
  /// ranks.
  [[nodiscard]] std::optional<EnergyReading> take_now();
  /// Whether another is on its way.
  [[nodiscard]] bool has_more() const { return !in_flight_.empty(); }
  /// The next reading that is taken has this one's steps too.
  void put_off(const EnergyReading& reading) { put_off_ = reading; }
  /// Waits for the sums in flight, and forgets them.
  void clear();
  /// After that: what the first reading follows.
  void follow(std::int64_t step, double total) {
    last_step_ = step;
    last_energy_ = total;
  }

 private:
  enum Item : std::uint8_t { energy, net_input, noise, lacks_input, is_float };

  struct Steps {
    std::int64_t step = 0;
    std::int64_t steps = 0;
    double rounding = 0;
    bool has_gap = false;
    std::array<double, is_float + 1> items{};  ///< This rank's.
  };

  const comm::Communicator* comm_;
  Steps open_;
  std::deque<std::pair<Steps, comm::LateSum>> in_flight_;
  std::optional<EnergyReading> put_off_;
  double last_energy_ = 0;
  std::int64_t last_step_ = 0;
  std::optional<double> last_share_;
  bool has_begun_ = false;
};

}  // namespace sbx::run
