// Sums what the ranks did, and books it. A sum is booked a fixed number of steps after it starts,
// so no step waits for it and the bounds do not depend on timing.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "budget/cadence.hpp"
#include "budget/ledger.hpp"
#include "comm/late_sum.hpp"
#include "record/record.hpp"
#include "sbx/run.hpp"

namespace sbx::run {

/// What this rank's exchanges did in one step.
struct Spending {
  double charge = 0;     ///< The error energy that they added.
  bool departs = false;  ///< See `Ledger::book_steps`.
  std::int64_t bytes_raw = 0;
  std::int64_t bytes_sent = 0;
  double round_off = 0;  ///< The error energy that rounding added, if it was measured in this step.
};

class Accounts {
 public:
  Accounts(const comm::Communicator& comm, const budget::Terms& terms);
  Accounts(const Accounts&) = delete;
  Accounts& operator=(const Accounts&) = delete;
  ~Accounts() = default;

  /// Some steps old, and the same on every rank.
  [[nodiscard]] Totals& totals() { return totals_; }
  [[nodiscard]] const Totals& totals() const { return totals_; }

  /// `step` counts the steps done, the one that is ending included.
  [[nodiscard]] bool wants_energy(std::int64_t step) const { return cadence_.wants(step); }
  /// For a solver whose energy takes exchanges of its own.
  void ask_seldom() { cadence_.slow_down(); }

  /// `asked` is the same on every rank: whether the energy was wanted for the bounds.
  void end_step(std::int64_t step, const Spending& spending, const std::optional<Energy>& share,
                bool asked);

  /// The totals up to the last step. It waits for all ranks, but changes no later bound: so a
  /// checkpoint that is due by the clock leaves the run's bits as they were.
  [[nodiscard]] Totals exact();
  /// Lets the sum for that travel with the next `LateSum`. It serves until another step ends.
  void expect_exact();

  /// Gives up the first `steps`, which `totals` must cover. See `Ledger::start_over` for `share`.
  void start_over(const Totals& totals, std::int64_t steps, double share);

  /// Waits for the sums in flight, so that MPI can be finalized.
  void wait();

 private:
  enum Item : std::uint8_t { charge, departs, bytes_raw, bytes_sent, round_off, energy, reports };
  using Items = std::array<double, reports + 1>;

  /// Some consecutive steps, and this rank's `items` for them.
  struct Batch {
    std::int64_t steps = 0;
    Items items{};
    std::int64_t last_step = 0;
  };
  struct Sum {
    Batch batch;
    comm::LateSum sum;
    std::int64_t due_step = 0;
  };

  [[nodiscard]] Sum start_sum(bool with_energy) const;
  /// Returns the energy, if the batch has it.
  std::optional<double> book(Sum& summed, Totals& totals) const;

  const comm::Communicator* comm_;
  Totals totals_;
  budget::Cadence cadence_;
  Batch open_;
  std::optional<double> energy_;  ///< After the last step, if it was reported.
  std::deque<Sum> in_flight_;
  std::optional<Sum> rest_;  ///< Of the open batch.
};

}  // namespace sbx::run
