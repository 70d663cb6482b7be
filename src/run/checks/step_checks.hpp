// The ledger is right for a step that is affine in the protected arrays, depends on nothing else,
// and is the same every time. These test that, with exact exchanges and to round-off.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "run/checks/trial.hpp"
#include "run/findings.hpp"

namespace sbx::run {

/// A scheme may start up in its own way for so many steps, which are then exact.
inline constexpr std::int64_t kStartUpSteps = 4;

/// A check that fails sets `Findings::why_exact`, or throws `Exit::bad_input` if no run of this
/// solver could be restarted.
class StepChecks {
 public:
  StepChecks(Trial& trial, Identity& identity, Findings& findings)
      : trial_(&trial), state_(&trial.state()), identity_(&identity), findings_(&findings) {}

  /// For a run from rest whose solver cannot be called later. It comes before any other step.
  void await_first_source(std::int64_t most_steps);
  /// Finds the constants and the scale of each array, and fills in the identity. The real state is
  /// the initial one if `fresh`. Returns whether the step may still be affine.
  bool identify(bool fresh);
  /// Throws unless the same step from the same arrays gives the same result.
  void require_replay();
  /// The same for a state of rest, which takes next to no bytes.
  void require_same_source();
  /// After `identify`. It includes `require_replay`, and measures the round-off.
  void check_affine_and_steady();

  /// Whether step `n` is the typical one, or that with a filter added. If not, says so in the
  /// findings. It may be asked at any later time.
  bool check_like_typical(std::int64_t n);
  /// The most steps on end in which no source is loud, as far as some samples show.
  std::int64_t longest_quiet();
  /// Whether another array or the energy depends on this one.
  bool matters(std::size_t array);
  /// Those that were sampled and found to add a filter.
  [[nodiscard]] const std::vector<std::int64_t>& odd_steps() const { return odd_steps_; }

 private:
  void find_constants();
  void weigh_arrays();
  bool affine_along_real_state();
  void choose_amplitudes();
  /// That of a probe with the source's norm: at one node, or `spread_out` over all.
  [[nodiscard]] double amplitude_of_source(const Sketch& sketch, bool spread_out = false) const;
  bool passes_ladder(std::span<const std::int64_t, 3> steps);
  void measure_round_off(const Sketch& residual);
  bool is_typical(std::int64_t n);
  bool only_filters(std::int64_t n);

  void load_gentle_state();
  const Sketch& source(std::int64_t n);
  Sketch response(std::int64_t n, double amplitude,
                  std::initializer_list<std::uint64_t> seeds = {1});
  bool is_round_off(const Sketch& residual);
  /// The amplitude of the probe that reaches these values.
  [[nodiscard]] double amplitude_of(std::span<const double> largest) const;
  void fail(std::string why);

  Trial* trial_;
  State* state_;
  Identity* identity_;
  Findings* findings_;
  std::vector<double> real_largest_;
  std::map<std::int64_t, Sketch> sources_;
  std::vector<std::int64_t> odd_steps_;
  double least_amplitude_ = 0;
  double own_amplitude_ = 0;  ///< Of a step's sources, or a little under the real state's.
};

}  // namespace sbx::run
