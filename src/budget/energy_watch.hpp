// The checks sample a solver at a few steps. Between them, this holds the energy that the run
// really has to what they found: while no source fires it stays level, or at least does not rise. A
// solver that reports its net input is held to that instead, at all times.
#pragma once

#include <cstdint>
#include <optional>

namespace sbx::budget {

/// Totals over all ranks.
struct Reading {
  std::int64_t step = 0;
  double energy = 0;
  std::optional<double> net_input{};  ///< Since the reading before.
};

class EnergyWatch {
 public:
  struct Expectation {
    bool conserves = false;
    /// If so, the watch begins only once the energy has settled by itself.
    bool driven = true;
    /// The standard deviation of an error's energy over its mean, which is large with few modes.
    double spread = 0;
    double precision = 0;
  };
  enum class Surprise : std::uint8_t { none, rise, fall, imbalance };

  explicit EnergyWatch(const Expectation& expectation)
      : expected_(expectation), watching_(!expectation.driven) {}

  /// `error_energy` is all that the ledger has booked. After a surprise it waits for the energy to
  /// settle again.
  Surprise note(const Reading& now, double error_energy);
  /// The last step at which the energy was as expected.
  [[nodiscard]] std::int64_t last_calm_step() const { return last_calm_step_; }
  /// A loss that the checks did not see is no harm, once it is known to be one.
  void expect_losses() { expected_.conserves = false; }

 private:
  [[nodiscard]] double slack(double energy, std::int64_t steps, double error_energy,
                             double alignment) const;
  [[nodiscard]] bool balances(const Reading& before, const Reading& now, double error_energy);
  [[nodiscard]] Surprise compare(const Reading& before, const Reading& now,
                                 double error_energy) const;

  Expectation expected_;
  bool watching_;
  Reading settled_;  ///< Since when the energy is level, or the lowest since then if it is not.
  Reading last_;
  /// What has come from nowhere, and the highest energy or input that rounding has had to work on.
  double imbalance_ = 0;
  double turnover_ = 0;
  std::int64_t balanced_steps_ = 0;
  std::int64_t calm_since_ = 0;
  std::int64_t last_calm_step_ = 0;
};

}  // namespace sbx::budget
