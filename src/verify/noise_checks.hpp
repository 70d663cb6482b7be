// What an error costs, and whether it stays at that.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <tuple>

#include "record/allotment.hpp"
#include "record/findings.hpp"
#include "verify/loud_places.hpp"
#include "verify/precedents.hpp"
#include "verify/seams.hpp"
#include "verify/traces/recorder.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// See `Findings::orders`.
std::vector<std::uint32_t> order_of(std::span<const exchange::Use> uses);
/// Returns whether a step's order of uses is new to the findings. It must then be priced, with
/// `NoiseChecks::cover_step`: a use is known by its place, so its noise may have gone elsewhere.
bool note_order(Findings& findings, std::span<const exchange::Use> uses);

/// Whether the checks have found the codec's norm of the arrays to bound the solver's energy. Else
/// the price comes from one draw, of which a few nodes may have had any share.
bool is_price_of_same_norm(double item_unit, double rise);

/// Whether much of the error in the state has gathered at a few nodes. Collective.
bool is_at_few_nodes(State& state, const Findings& findings);

class NoiseChecks {
 public:
  NoiseChecks(Trial& trial, const Identity& identity, Findings& findings)
      : trial_(&trial), identity_(&identity), findings_(&findings) {
    silence_typical_step();
  }

  /// Fills in the costs of the exchanges and of a checkpoint, and how round-off grows.
  /// The `recorder`, if there is one, learns what noise does to the traces.
  void measure(bool stores, Recorder* recorder);
  /// Only that last part.
  void listen(Recorder& recorder, const FollowedError& error);
  /// The followed error's noise then does not depend on the test steps before. No real step may.
  void fix_draws() { has_fixed_draws_ = true; }
  /// These two come after `measure`.
  [[nodiscard]] const FollowedError& followed() const { return followed_; }
  Gauges take_gauges();
  /// Given the findings that they were taken with.
  bool gauges_hold(const Gauges& then);
  /// Measures the costs again, in so many bands of groups.
  void refine(std::uint32_t bands);
  /// Raises each cost to that in step `n`, and adds its order of uses to the findings. Returns what
  /// that step's noise cost under the old ones, over what they said.
  double cover_step(std::int64_t n);
  /// Leaves an error like a step's round-off in the state, with this share of the probe's energy.
  /// It is even, or else as loud in the `loud` places as they say, on top of this `even` part.
  void load_round_off(double share, std::uint64_t seed = 1, const LoudPlaces* loud = nullptr,
                      double even = 1);
  /// The highest that the energy of such an error will be in the run, over its first. With `loud`
  /// places, of the part in those alone.
  double round_off_rise(const LoudPlaces* loud = nullptr);
  /// Whether one step's noise still does what it did when the findings were made.
  bool prices_hold();
  /// Fits the costs of the same solver to other blocks. If it returns false, they are spoilt.
  bool carry_over(Recorder* recorder);
  /// Makes saves round the measured arrays as the findings say.
  void apply_rounding_costs();
  /// Raises the costs to what a step's shaped noise does in exact steps. Returns false instead if
  /// rough steps may have misled them.
  bool prove_prices();
  /// Leaves a step's noise in the state, and a checkpoint's error too if `restored`. By the costs,
  /// they have the probe's energy together. Each `seed` names another checkpoint. With the `seams`
  /// of a run that has moved, the noise is that of any boxes.
  void load_priced_errors(bool restored, std::uint64_t seed = 1,
                          std::optional<std::span<const Seam>> seams = {});

 private:
  /// The course of an error, against its energy at the start.
  struct Course {
    double start = 0;
    std::int64_t steps = 0;
    double highest = 1;
    double last = 1;
    double growth = 1;       ///< Over the last half.
    double steady_rise = 0;  ///< Over that half, if it was still going on at the end.
    double wall_rate = 0;    ///< See `budget::Losses`.
  };

  /// See `Trial::stage`. All that has been found of noise so far is among its results.
  template <class Work>
  bool stage(const std::string& name, const Work& work, auto&... results) {
    const auto take = [&](auto&... of_noise) {
      return trial_->stage(name, work, of_noise..., findings_->why_exact, findings_->unbounded,
                           followed_, save_bits_, results...);
    };
    const bool is_taken = std::apply(take, Findings::of_noise(*findings_));
    // The next stage must not get the noise that this one had.
    if (!is_taken) trial_->exchanger().repeat_draw(next_draw_++, 0);
    return is_taken;
  }

  void silence_typical_step();
  void allow_for_luck_in_shaping(UseCost& cost) const;
  void measure_exchanges();
  /// `measure`, but it returns false if the rough steps have misled it.
  bool try_to_measure(bool stores, Recorder* recorder);
  /// Given the exchanges' costs, it charges their errors' rise, prices a checkpoint, and listens at
  /// the receivers. Returns false if `prove` does.
  bool follow_errors(bool stores, Recorder* recorder, bool (NoiseChecks::*prove)());
  /// The first two of those. Returns the rise, or 0 if that does not cover round-off, or nothing if
  /// there is no error to bear.
  std::optional<double> charge_rise(bool stores, Recorder* recorder);
  /// Fills in `Findings::rounding_costs`, unless a store has. Returns the least `item_unit` that
  /// they allow.
  double measure_rounding_costs();
  bool prove_carried_prices();
  /// Ends the shaping unless more draws bear its price out.
  void prove_shaping(double roughness_of_energy, double roughness_of_steps);
  [[nodiscard]] double most_reading() const;
  bool energy_counts_the_error();
  void kick(Allotment::Shaped shaped = Allotment::Shaped::no);
  void kick_everywhere(std::span<const Seam> seams, std::uint64_t seed);
  void let_errors_show();
  double read_kick();
  double read_prices();
  double read_shaped_error(double roughness_of_energy, double roughness_of_steps = 0);
  [[nodiscard]] bool agree(double reading, double then) const;
  /// Saves and restores the probe in the state. Returns the error energy that is stated for that.
  double round_trip(double allowed, bool is_gauge);
  void allow_for_luck();
  void scale_costs(double factor);
  /// Leaves what that does to the probe in the state.
  double load_save_error(double allowed, std::uint64_t seed = 1);
  std::optional<StateCopy> checkpoint_error(std::uint64_t seed = 1);
  void load_errors(const std::optional<StateCopy>& checkpoint);
  [[nodiscard]] std::int64_t step_at(std::int64_t age) const;
  [[nodiscard]] bool fills_the_state() const;
  /// Ends early if the energy passes `most`.
  Course follow(const std::function<void()>& load, double most, Recorder* recorder);
  /// The highest that the energy will be in the run.
  [[nodiscard]] double noise_rise(const Course& course) const;
  [[nodiscard]] ErrorProbe error_probe();
  [[nodiscard]] double probe_energy() const;

  Trial* trial_;
  const Identity* identity_;
  Findings* findings_;
  std::optional<std::uint64_t> save_bits_;
  FollowedError followed_;
  std::uint32_t next_draw_ = 32;
  bool has_fixed_draws_ = false;
};

}  // namespace sbx::run
