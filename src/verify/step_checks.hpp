// The ledger is right for a step that is affine in the protected arrays, and depends on nothing
// else. These test that on the typical step, with exact exchanges and to round-off.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/local_bends.hpp"
#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// A scheme may start up in its own way for so many steps, which are then exact.
inline constexpr std::int64_t kStartUpSteps = 4;
/// Neither it nor the next is a multiple of a likely period, such as a filter's.
inline constexpr std::int64_t kTypicalStep = 37;

/// The highest amplitude that leaves a step room in its type's range.
inline double loudest_probe(double precision) { return precision > 1e-10 ? 0x1p90 : 0x1p480; }

/// That of the probe which reaches these values in the arrays.
double amplitude_reaching(std::span<const double> largest, const Identity& identity,
                          const Findings& findings);

/// Roughly, and in the units of the reports. The state may have any size. Collective.
double energy_of_state(Trial& trial, const Identity& identity, const Findings& findings);

/// A check that fails sets `Findings::why_exact`, or throws `Exit::bad_input` if no run of this
/// solver could be restarted. Call them in this order.
class StepChecks {
 public:
  /// They start from the `initial` state, or from the present one if that is null.
  StepChecks(Trial& trial, Identity& identity, Findings& findings, const StateCopy* initial)
      : trial_(&trial),
        state_(&trial.state()),
        identity_(&identity),
        findings_(&findings),
        initial_(initial) {}

  /// Finds the constants and the scale of each array, and returns whether the step may be affine.
  /// No step of these goes unchecked against another, so a clock's pulse cannot pass unseen.
  bool begin();
  /// Once the findings know the loudest step. Returns whether the step is linear at every size.
  bool climb_ladder(bool sources_are_known);
  /// In place of that, for a step that gets no further test. A state of rest shows nothing.
  void require_replay_of_noise();
  /// Whether every replay so far has given the same bits.
  [[nodiscard]] bool repeats_bits() const { return repeats_bits_; }
  /// Takes step `n` twice, from a probe or else from the gentle state, with other calls between.
  void require_no_memory(std::int64_t n, std::optional<double> amplitude);
  /// After louder probes: the lowest rung must have the answer that it had before them.
  void require_first_answer();
  /// In place of all these, if the identity is complete and only answers are wanted.
  void resume();

  /// The start with a little noise, which any solver can bear. Returns the amplitude of the noise.
  double load_gentle_state();
  /// What step `n` makes of a probe, less its source, or else of the gentle state. A probe
  /// that is given as `loud` has the source left in.
  Tiles answer(std::int64_t n, std::optional<double> loud = {});
  [[nodiscard]] const Tiles& typical_answer();
  /// `Readings::samples`, if the ladder's steps have shown them.
  [[nodiscard]] const std::optional<Sketch>& samples() const { return samples_; }
  /// One sum for all of an answer that has energy.
  [[nodiscard]] Projection projection_of(const Tiles& answer) const;
  /// Whether step `n` is the typical one with a filter added.
  bool only_filters(std::int64_t n);
  /// Whether another array or the energy depends on this one. If not, it is marked as an output.
  bool matters(std::size_t array);
  /// Whether a receiver's sample depends on it.
  bool is_sampled(std::size_t array);
  /// The name of an array that was taken for a constant, if the last step has changed one.
  [[nodiscard]] std::string changed_constant();
  /// Of probes, from the size of the run's own states up to that at which the ladder failed.
  [[nodiscard]] std::vector<double> rungs() const;
  void fail(std::string why);

 private:
  [[nodiscard]] std::optional<double> rung_under(double lowest) const;
  /// Whether there is such a rung, and the step's answer there is not that on the `lowest`.
  bool bends_under(double lowest, const Sketch& answer);
  /// Less the source, and per unit of the probe.
  Sketch answer_on_rung(Rung& rung, bool by_short_route);
  void load_start();
  /// While the arrays hold the typical step's answer to a probe.
  void open_passed_stages();
  /// The typical step, from the gentle state with noise of this `size` in one array.
  void step_with_noise_in(std::size_t array, double size);
  /// Whether that noise moves a value of another array by more than a repeated step does.
  bool moves_a_value(std::size_t array, double size);
  /// With the start's constants.
  void load_probe(double amplitude);
  /// What the typical step does to the start.
  Sketch change(bool with_noise);
  /// Returns the difference of two results of one step.
  Sketch replay_and_find_constants();
  void require_replay(const Sketch& departure);
  void require_same_values(const std::function<void()>& take, const std::function<void()>& between);
  /// The same without the values one by one, which take two more steps if any differs.
  void require_same_sketch(const Sketch& departure) const;
  void require_same_source();
  void weigh_arrays();
  void size_arrays_without_energy();
  /// Of the result, as the start is scaled.
  Sketch curvature();
  void choose_amplitudes(bool sources_are_known);
  /// That of a probe with the source's norm: at one node, or `spread_out` over all.
  [[nodiscard]] double amplitude_of_source(const Sketch& sketch, bool spread_out = false) const;
  /// Of the state that step `n` has just made of `answer`'s.
  Tiles take_tiles(std::int64_t n);
  /// Of the same state, after the typical step.
  void take_samples();
  /// Of the state that the typical step has just made of one at rest.
  void take_source(Sketch source);
  /// After that. It gives the samples too, and returns the answer per unit of the probe.
  Sketch take_typical_answer(Rung* rung = nullptr);
  [[nodiscard]] double probe_squares(std::size_t array) const;
  [[nodiscard]] double energy_of(const Sketch& noise) const;
  /// Given what a step's rounding adds to the probe's.
  void note_round_off(double energy);
  bool is_round_off(const Sketch& residual);
  [[nodiscard]] double amplitude_of(std::span<const double> largest) const;

  Trial* trial_;
  State* state_;
  Identity* identity_;
  Findings* findings_;
  const StateCopy* initial_;
  std::vector<double> start_largest_;
  Sketch source_;  ///< The typical step's.
  Sketch samples_of_source_;
  std::optional<Sketch> samples_;
  std::optional<Tiles> typical_answer_;
  /// This rank's part of that on the first ladder, which may have changed the step for the next.
  struct FirstAnswer {
    double amplitude;
    std::uint64_t bits;
    std::vector<double> sums;
  };
  std::optional<FirstAnswer> first_answer_;
  std::optional<LocalBends> local_bends_;
  bool repeats_bits_ = true;
  double top_rung_ = 0;
  double own_amplitude_ = 0;  ///< Of a step's sources, or a little under the start's.
};

}  // namespace sbx::run
