// The prices assume that a lossy step is the exact step, plus what its noise does to a state at
// rest. This measures what is left over on the real state. See
// journal/ledger-against-real-steps.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "record/findings.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Every call is collective, and must come within `Exchanger::aside`. Energies are in the units of
/// the reports.
class Residual {
 public:
  /// Of step `n`. An `advance` whose sources only add is given these `amplitudes`.
  Residual(Trial& trial, const Identity& identity, const Findings& findings, std::int64_t n,
           std::vector<double> amplitudes);

  /// Leaves `step(S + P, noise) - step(S) - silent step(P, noise)` in the state, and returns its
  /// energy. `S` is the real state, and `P` a small part of it, so that the two steps round
  /// differently. Each `draw` has its own noise and last digits. If it `is_rough`, the last step is
  /// compressed, which can only raise the result.
  double take(int draw, double allowance, bool is_rough = false);
  /// For the present state: a bound on the round-off that the operators add by whole blocks, over
  /// the foreseen round-off. The highest of all ranks' holds, and only if the operators
  /// `read_the_state`.
  double most_by_whole_blocks();
  /// Whether each input of a lossy route had the values of a protected array, as the last `take`
  /// began. A weight could put all of an input where little of the state is.
  [[nodiscard]] bool read_the_state() const;
  /// It is not collective, and does nothing outside a `take`.
  static void note_input(std::span<const std::byte> values);
  /// Of what the state holds.
  double energy();
  /// What the findings make of the round-off in that step.
  [[nodiscard]] double foreseen_round_off() const { return foreseen_round_off_; }

 private:
  void load_real_state(double scale);
  void take_real_step();

  Trial* trial_;
  const Identity* identity_;
  const Findings* findings_;
  std::int64_t n_;
  std::vector<double> amplitudes_;
  double foreseen_round_off_ = 0;
  bool has_read_the_state_ = false;  ///< On this rank.
};

}  // namespace sbx::run
