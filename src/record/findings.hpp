// What the checks have learnt of a solver. A checkpoint holds it, so that a restart need not repeat
// them. It is the same on every rank.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "budget/fading.hpp"
#include "budget/ledger.hpp"
#include "record/sketch.hpp"

namespace sbx::run {

/// What the solver's other callbacks make of a probe.
struct Readings {
  double energy = 0;
  /// Of the receivers' samples, as if they were one array. None if there are no receivers.
  std::optional<Sketch> samples{};
  static auto fields(auto& s) { return std::tie(s.energy, s.samples); }
};

/// The experiment of a `SolverSignature`. The first start fixes it.
struct Recipe {
  /// In `outputs`: an array with no energy, such as a CPML's memory. It is probed, but not marked,
  /// since its coefficients are often differences, whose last digits are those of their terms.
  static constexpr std::uint8_t kUnmarked = 2;

  std::int64_t step = 0;
  bool linear = false;
  bool from_start = false;  ///< And not from rest, which a step that is not affine may not bear.
  std::vector<double> rungs{};          ///< The probes' amplitudes.
  std::vector<std::uint8_t> outputs{};  ///< See `Findings::outputs`. Those arrays are left out.
  bool has_start = true;                ///< Before format 16: whether the initial state is marked.

  /// Whether the store has the marks, and they hold for all of its steps. The rest is valid if so.
  bool is_kept = false;
  std::int64_t receivers = 0;
  std::uint64_t step_bits = 0;
  std::uint64_t receiver_bits = 0;
  /// Whether one more probe takes two steps, so that it shows what went into unmarked arrays.
  bool takes_two_steps = false;
  /// Whether the receivers' marks are of probes that no step has touched.
  bool samples_probes = false;
  /// The bits of `style`. With the first, `mark_by_colours` stands for each array's two halves.
  /// With the second, the weights of each scattered mark have signs of their own.
  enum Style : std::uint8_t { kByColours = 1, kOwnSigns = 2 };
  std::uint8_t style = 0;

  [[nodiscard]] bool by_colours() const { return (style & kByColours) != 0; }

  static auto fields(auto& s) {
    return std::tie(s.step, s.linear, s.from_start, s.rungs, s.outputs, s.has_start, s.is_kept,
                    s.receivers, s.step_bits, s.receiver_bits, s.takes_two_steps, s.samples_probes,
                    s.style);
  }
};

/// The bits of a `SolverSignature` by the operators' lossy routes, with exact data. They hold only
/// for the layout whose digest this has, which is 0 if there are none.
struct RouteBits {
  std::uint64_t layout = 0;
  std::uint64_t step = 0;
  std::uint64_t receivers = 0;
  static auto fields(auto& s) { return std::tie(s.layout, s.step, s.receivers); }
};

/// The digests of a `LocalSigner`, for a solver that real steps have shown to be the store's.
struct LocalSignature {
  std::int64_t exchanges = 0;   ///< In a step.
  std::uint64_t settings = 0;   ///< The build of sbx, the boxes, and the options that checks heed.
  std::uint64_t step = 0;       ///< Of the typical step, with no source.
  std::uint64_t problem = 0;    ///< Of the initial state and the receivers.
  std::uint64_t linearity = 0;  ///< Of steps at other sizes and with sources, and of the report.
  double energy = 0;            ///< Of a probe, with local exchanges.
  static auto fields(auto& s) {
    return std::tie(s.exchanges, s.settings, s.step, s.problem, s.linearity, s.energy);
  }
};

/// What some steps make of a probe in the arrays that have no energy. See checks/deposits.hpp.
struct Deposits {
  double amplitude = 0;
  /// For each array. It is 0 if those steps leave it at rest, and infinite if it does not count.
  std::vector<double> scales{};
  std::vector<std::int64_t> steps{};
  std::vector<double> sums{};  ///< For each step, over the arrays on their scales.
  static auto fields(auto& s) { return std::tie(s.amplitude, s.scales, s.steps, s.sums); }
};

/// What the kept field of an `OutputPattern` covers.
struct PatternShape {
  std::vector<std::uint32_t> arrays{};  ///< None if there is no such field.
  std::int64_t steps = 0;
  std::uint64_t layout = 0;  ///< Of the boxes that it was found on, and the probe's amplitude.
  bool has_sums = false;     ///< Whether each step's sums are kept too.
  friend bool operator==(const PatternShape&, const PatternShape&) = default;
  static auto fields(auto& s) { return std::tie(s.arrays, s.steps, s.layout, s.has_sums); }
};

/// A problem in a few numbers, which show how far two are apart.
struct Outline {
  std::uint64_t kind = 0;   ///< A digest of the arrays' names and grids.
  std::uint64_t units = 0;  ///< One of the number of steps and the sources' scales.
  Sketch sketch{};          ///< Of the initial state, the answer, and the two sums for each step.
  static auto fields(auto& s) { return std::tie(s.kind, s.units, s.sketch); }
};

/// What a run has lost, or may lose, in the terms of each option that bounds it.
struct Loss {
  double error = 0;
  double block_bound = 0;
  double block_tolerance = 0;
  double restart_error = 0;
  static auto fields(auto& s) {
    return std::tie(s.error, s.block_bound, s.block_tolerance, s.restart_error);
  }
};

/// The groups in which the sources of an `advance` are fired for tiles, in the order of their
/// onsets.
struct Firings {
  static constexpr std::size_t kMostGroups = 32;

  std::vector<std::uint8_t> of_source{};  ///< From 1, or 0 if it never fires.
  std::vector<std::int64_t> first_onsets{};
  std::vector<std::int64_t> last_onsets{};
  static auto fields(auto& s) { return std::tie(s.of_source, s.first_onsets, s.last_onsets); }
};

/// What is kept of sources that are so many, or so wide, that a step's sum could hide a change.
/// See verify/source_marks.hpp.
struct SourceMarks {
  std::int64_t sources = 0;           ///< Those that have sums of their amplitudes.
  std::vector<std::int64_t> steps{};  ///< Those whose sources have tiles, in rising order.
  std::vector<std::uint8_t> roles{};  ///< See `Recipe::outputs`.
  double strongest = 0;               ///< The largest value that any makes, over its array's size.
  static auto fields(auto& s) { return std::tie(s.sources, s.steps, s.roles, s.strongest); }
};

/// Tells one problem from another, to round-off and on any number of ranks. The larger part, which
/// has a sum for each tile of the grid and two for each step, is in kept fields.
struct Identity {
  /// None if the solver sets its initial state after `restore`, and so only on a fresh start.
  std::optional<Sketch> initial{};
  std::int64_t budget_steps = 0;
  /// Which start of which job of sbx's launcher wrote it. It is empty under any other launcher.
  std::string job{};
  std::int64_t start = 0;
  /// If it is not empty, why this problem cannot be told from another.
  std::string why_unidentified = "sbx was given no solver";

  /// The rest is known once a solver has been checked.
  std::int64_t typical_step = 0;
  /// Of the test state in each array, which gives all the same energy. 0 marks a constant.
  std::vector<double> sizes{};
  /// Of the test state whose answer the tiles hold. If it is 0, that is near the initial state,
  /// since the solver is not affine and may not bear a state of rest.
  double amplitude = 0;
  /// Of the one that identifies each step, if only large states have shown the step not to be
  /// linear.
  double large_amplitude = 0;
  /// That with the loudest source. None unless the step is linear.
  std::optional<std::int64_t> source_step{};
  bool has_tiles = false;
  std::int64_t projected_steps = 0;
  bool by_amplitudes = false;  ///< And not what a step makes of them.
  std::optional<Readings> readings{};
  /// The unit in which each source's amplitudes are marked. See `Amplitudes::scales`.
  std::vector<std::uint8_t> scales{};
  std::optional<Recipe> recipe{};  ///< None if the step cannot be tested.
  bool step_was_edited = false;    ///< Between two of the real steps.
  Deposits deposits{};
  PatternShape pattern{};
  std::optional<Outline> outline{};
  /// Otherwise the sums may lack a source. See `Echo::seemed_silent`.
  bool hears_all_sends = false;
  LocalSignature local{};  ///< It is all 0 if there is none.
  /// All test steps of the first start made the same exchanges, from the solver's
  /// first call in that process on. So it makes none only to keep the result.
  bool keeps_no_exchange = false;
  RouteBits by_route{};
  /// The sum of each of `StepProjections::lone_sources`.
  std::vector<double> lone_sources{};

  /// The rest are in a later section, and none before format 16.
  /// If the initial state has tiles: a digest of its bits and boxes, or 1 if that is not known.
  std::optional<std::uint64_t> start_digest{};
  /// If those tiles have sums of their parts too: what `keep_start_copies` gave.
  std::optional<std::vector<std::vector<std::uint64_t>>> start_cuts{};
  std::optional<Firings> firings{};
  std::optional<SourceMarks> source_marks{};
  std::vector<std::int64_t> tiled_steps{};  ///< See verify/unlike_steps.hpp.
  /// If the deposits have tiles: for each array, the norm of its loudest.
  std::vector<double> tile_scales{};

  [[nodiscard]] bool knows_solver() const { return !sizes.empty(); }
  static auto fields(auto& s) {
    return std::tie(s.initial, s.budget_steps, s.job, s.start, s.why_unidentified, s.typical_step,
                    s.sizes, s.amplitude, s.large_amplitude, s.source_step, s.has_tiles,
                    s.projected_steps, s.by_amplitudes, s.readings, s.scales, s.recipe,
                    s.step_was_edited, s.deposits, s.pattern, s.outline, s.hears_all_sends, s.local,
                    s.keeps_no_exchange, s.by_route, s.lone_sources);
  }
};

/// Where in its job the run stood that wrote a store.
struct Place {
  std::string folder{};  ///< As rank 0 spells it.
  /// How many runs of the same start had that folder and fingerprint before it.
  std::int64_t turn = 0;
  /// Digests of the ranks' arguments and folders.
  std::vector<std::uint64_t> commands{};
  bool has_fingerprint = false;
  bool finished = false;
  std::int64_t retakes = 0;  ///< How often it was taken again, since it may be another's.
  /// The steps that it had given up when it first finished. Any more have replaced a result.
  std::optional<std::int64_t> first_result{};
  bool outdated = false;  ///< It was saved before it could go back for an input that had changed.
  static auto fields(auto& s) {
    return std::tie(s.folder, s.turn, s.commands, s.has_fingerprint, s.finished, s.retakes,
                    s.first_result, s.outdated);
  }
};

/// What an item of `Bytes` held before the restore, as the last start to save it had it.
struct Handed {
  std::string name{};
  std::uint64_t digest = 0;  ///< Over all ranks. 0 if it was empty, or all zeros.
  std::int64_t ranks = 0;    ///< 0 for an image, whose digest does not depend on them.
  /// Names the pass of the last run to finish with an item of that name. 0 if there was none.
  std::uint64_t origin = 0;
  std::int64_t origin_steps = 0;
  bool is_as_left = false;  ///< By that run, bit for bit.
  bool is_reset = false;    ///< The program cleared it between the restore and the first step.
  /// The size is that on every rank
  /// that had any bytes, and the digest that of each such rank's. Both are 0 if those differed.
  std::uint64_t common_size = 0;
  std::uint64_t common_digest = 0;
  /// The two flags above are estimates, and the digest may be of another form. See `upgrade.cpp`.
  bool has_estimates = false;
  bool is_as_dealt = false;  ///< By that run's restore, with no step since. It is not stored.
  static auto fields(auto& s) {
    return std::tie(s.name, s.digest, s.ranks, s.origin, s.origin_steps, s.is_as_left, s.is_reset,
                    s.common_size, s.common_digest, s.has_estimates);
  }
};

/// What 0.2 recorded in place of the kept fields. Its arrays are in the order of their protection.
struct OldSamples {
  struct Source {
    std::int64_t step = 0;
    Sketch sketch;
    /// It is from a client's loop, whose callback may leave the sources out.
    bool only_heard = false;
    static auto fields(auto& s) { return std::tie(s.step, s.sketch, s.only_heard); }
  };
  std::optional<Sketch> answer{};
  std::vector<Source> sources{};
};

/// What noise in one group of one use of a plan does.
struct GroupCost {
  /// The error energy for a unit of the exchanger's charge.
  double sensitivity = 0;
  /// See `codec::Noise`.
  double first_tap = 0;
  double second_tap = 0;
  double harm = 1;
  static auto fields(auto& s) { return std::tie(s.sensitivity, s.first_tap, s.second_tap, s.harm); }
};

struct UseCost {
  std::uint32_t plan = 0;
  std::uint32_t index = 0;
  std::vector<GroupCost> groups{};
  static auto fields(auto& s) { return std::tie(s.plan, s.index, s.groups); }
};

/// The steps of a `validated` run whose exchanges have been compared.
struct Preview {
  std::int64_t first = 0;
  std::int64_t end = 0;
  /// The first of them with each order of plans but the typical step's.
  std::vector<std::int64_t> models{};

  static auto fields(auto& s) { return std::tie(s.first, s.end, s.models); }
};

/// Energies are in the units of `Solver::energy`.
struct Findings {
  std::int64_t first_lossy_step = 1;
  /// The steps after which they repeat, as with a periodic filter.
  std::int64_t period = 1;
  /// Steps that add a filter, or use the plans in an order of their own. One of each kind.
  std::vector<std::int64_t> odd_steps{};
  std::int64_t loudest_step = 0;  ///< By its sources.
  std::int64_t quiet_steps = 0;   ///< The most on end in which no source is loud.
  /// Whether `Solver::advance` has no source if its amplitudes are 0.
  bool linear_in_sources = false;
  /// They hold for steps before this one, and for plans and machines with this digest.
  std::int64_t last_step = 0;
  std::uint64_t layout = 0;

  /// If it is not empty, the run is exact. It says what was found, and what to do.
  std::string why_exact{};
  /// Whether an error that the run has had already may grow past any bound.
  bool unbounded = false;
  bool guard_tripped = false;
  bool varies = false;  ///< The step changes with time.

  /// Of the test states that drown the sources.
  double amplitude = 1;
  /// For each array: the energy of the test state's part in it.
  std::vector<double> shares{};
  /// For each array: whether it affects neither the energy nor any other array.
  std::vector<std::uint8_t> outputs{};
  /// For `State::highest_squares`: the error energy that a step's rounding adds.
  std::vector<double> round_off{};
  budget::RoundOff round_off_law{};
  bool conserves = false;
  bool has_net_input = false;  ///< If so, the energy is the scheme's own, and does not wobble.
  bool driven = false;
  bool energy_is_dear = false;

  std::vector<UseCost> costs{};
  /// The kinds of step that the costs cover: the plan of each use, in the order of their starts.
  std::vector<std::vector<std::uint32_t>> orders{};
  /// What a typical step's noise does, over what the costs say. Every start reads it again.
  double price_reading = 0;
  std::uint32_t bands = 0;  ///< The most that a use has, each with its own shaping.
  /// The standard deviation of an error's energy, over its mean.
  double spread = 0;
  double growth = 1;
  budget::Losses losses{};
  /// The energy in a unit of the protected items' own. 0: checkpoints are exact.
  double item_unit = 0;
  std::vector<std::string> exact_items{};
  /// What the client reports for a unit of energy. 0: not known yet.
  double report_unit = 0;
  /// A sweep has found no source in this
  /// step or any later one.
  std::int64_t end_of_sources = INT64_MAX;
  /// In some `odd_steps` a use carries other data, so its noise cannot be shaped.
  bool cargo_varies = false;
  Preview preview{};
  /// For each array, its `checkpoint::MeasuredArray::cost`, or -1 if its weights
  /// round it. It is empty if none has been measured.
  std::vector<double> rounding_costs{};
  /// The factor in all those prices for the energy that an error gains. It is 0 in findings from a
  /// store, whose `ErrorHistory` has it.
  double rise = 0;

  /// What takes a look at every step to find.
  static auto of_all_steps(auto& s) {
    return std::tie(s.first_lossy_step, s.period, s.odd_steps, s.loudest_step, s.quiet_steps,
                    s.linear_in_sources, s.cargo_varies);
  }
  /// What takes noise to find.
  static auto of_noise(auto& s) {
    return std::tie(s.layout, s.round_off_law, s.conserves, s.costs, s.orders, s.price_reading,
                    s.bands, s.spread, s.growth, s.losses.wall_rate, s.item_unit, s.rounding_costs,
                    s.rise);
  }
  static auto fields(auto& s) {
    return std::tie(s.first_lossy_step, s.period, s.odd_steps, s.loudest_step, s.quiet_steps,
                    s.linear_in_sources, s.last_step, s.layout, s.why_exact, s.unbounded, s.varies,
                    s.guard_tripped, s.amplitude, s.shares, s.outputs, s.round_off, s.conserves,
                    s.has_net_input, s.driven, s.energy_is_dear, s.costs, s.bands, s.spread,
                    s.growth, s.losses, s.item_unit, s.exact_items, s.report_unit, s.round_off_law,
                    s.orders, s.price_reading, s.end_of_sources, s.cargo_varies, s.preview,
                    s.rounding_costs);
  }
};

}  // namespace sbx::run
