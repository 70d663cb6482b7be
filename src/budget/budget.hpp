#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/bytes.hpp"
#include "budget/guard.hpp"
#include "budget/ledger.hpp"

namespace sbx::budget {

/// Some steps, summed over all ranks. The energy is that after the last.
struct Totals {
  std::int64_t steps = 0;
  Noise noise{};
  std::optional<double> energy{};
  std::optional<double> net_input{};
  std::optional<double> round_off{};  ///< See `Ledger::note_round_off`.
};

/// The ledger under its guard. Every rank holds the same, since all book the same totals.
class Budget {
 public:
  explicit Budget(const Terms& terms) : ledger_(terms) {}

  /// See `Ledger`. Both are 0 once the guard has tripped.
  [[nodiscard]] double step_allowance(std::int64_t step) const;
  [[nodiscard]] double restart_allowance() const;

  void book(const Totals& totals);
  void note_precision(double precision) { ledger_.note_precision(precision); }
  void note_bias(double error_a_step) { ledger_.note_bias(error_a_step); }
  void set_ceiling(double error_energy) { ledger_.set_ceiling(error_energy); }
  /// The number of values in an exchange, on all ranks. The largest stands for the state's size.
  void note_size(double values) { values_ = std::max(values_, values); }
  /// See `Scatter::contrast`. Without this, a typical medium is assumed.
  void note_contrast(double contrast) { contrast_ = contrast; }
  void book_restart(double charge) { ledger_.book_restart(charge); }
  /// See `Ledger`. After a tripped guard, the new steps are lossless.
  void start_over(double share);

  /// In the energy norm, against the peak energy.
  [[nodiscard]] double error_estimate() const;
  /// See `Ledger`. After a tripped guard it grows as the error has outgrown the model.
  [[nodiscard]] double exposure() const;
  /// From 0 to 1, where the promise is lost.
  [[nodiscard]] double used() const;
  [[nodiscard]] bool promise_lost() const;

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const Guard& guard() const { return guard_; }

  void save(base::ByteWriter& out) const;
  void load(base::ByteReader& in, int version);

 private:
  [[nodiscard]] Scatter scatter() const;
  [[nodiscard]] double error_energy() const;

  Ledger ledger_;
  Guard guard_;
  double values_ = 1;
  double contrast_ = 4;
};

}  // namespace sbx::budget
