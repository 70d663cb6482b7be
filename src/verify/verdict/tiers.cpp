#include "verify/verdict/tiers.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numbers>
#include <numeric>
#include <optional>
#include <utility>

#include "base/square.hpp"
#include "budget/ledger.hpp"
#include "record/allotment.hpp"
#include "verify/noise_checks.hpp"
#include "verify/verdict/legs.hpp"

namespace sbx::run {
namespace {

using Tier = Verdict::Tier;

/// The share by which a probe's energy may drift over the run. Growth that this lets through needs
/// e^9 to matter, and then the real state's balance shows it.
constexpr double kProbeDrift = 1e-3;
/// So whatever has grown enough to matter has gained at least this many e-folds over the run.
constexpr double kLeastFolds = 8;
constexpr int kRescaledSamples = 4;
constexpr int kTrustedSamples = 16;
/// A standing wave may gain only as it moves. Around its turn, the mean gain goes as the square of
/// the steps. So does the limit on the real state's, up to so many.
constexpr std::int64_t kStepsOfASwing = 32;
/// The twin travels compressed, which adds this share to its energy in all.
constexpr double kTwinNoise = 0.02;
/// In its last eighth of the run's steps, its rise may quicken by this share of its first energy.
constexpr double kTwinRise = 0.02;
/// A rise as the cube of the time quickens this much from one eighth to the next. One of
/// `kLeastFolds` quickens by 2.7.
constexpr double kSteadyPace = 1.25;
/// A twin that bends upward goes on, for so many eighths past the run's steps at most.
constexpr std::int64_t kMostEighths = 6;
/// Rough energies can change its rate by this much from one eighth to the next.
constexpr double kLeastBend = 3e-3;
/// A test's round-off is spread evenly, but the run's is strongest where the field is loud.
constexpr double kRoundOffMargin = 64;
/// A twin or a kick has so much more, in order to serve later shots, whose energy may last longer.
constexpr double kForLaterRuns = 1.5;
/// What rises past this many times the twin's lowest energy is carried by a few modes, as in a flow
/// that amplifies waves on their way out. One kick may have all but missed them, and the run's own
/// error in them comes in bursts. So it counts `kFewModesLuck` times.
constexpr double kWobble = 2;
constexpr double kFewModesLuck = 64;
/// Twins and probes are drawn until a mode that would fill the run's room has these odds of hiding
/// in all.
constexpr double kOddsOfHiding = 2e-3;
constexpr std::int64_t kMostDraws = 8;
/// So many are drawn while each one rises.
constexpr std::int64_t kRisingDraws = 3;

/// The share of the last limit that holds for the whole run. Before a surge the limit was lower. An
/// error that had grown past it since the surges before would have gone on at that rate.
double share_before_surges(const LossyRun& run) {
  double share = 1;
  for (std::size_t i = 1; i < run.surges.size(); ++i) {
    const Surge& surge = run.surges[i];
    const auto span = std::max<std::int64_t>(surge.step - run.surges[i < 2 ? 0 : i - 2].step, 1);
    const double spans_left =
        static_cast<double>(run.steps - surge.step) / static_cast<double>(span);
    share = std::min(share,
                     std::exp(std::log(surge.peak_before / run.peak) + kLeastFolds * spans_left));
  }
  return share;
}

/// Whether the twin's last three eighths may hide a mode that grows. A power of the age changes its
/// rate by only an eighth.
bool bends_upward(const TierProgress& twin, std::int64_t eighth) {
  // One that has faded levels off at the noise of its own exchanges.
  if (twin.second_after < kTwinNoise / 4 * static_cast<double>(eighth)) return false;
  const double before = std::log(twin.first_after / twin.last_during);
  const double now = std::log(twin.second_after / twin.first_after);
  return now - before > std::max(std::abs(before) / 4, kLeastBend);
}

/// Adds the twin's mean energy, if `reading` ends a stage of the run's `readings`.
/// A mode's part in that mean is its expected part times the square of a Gaussian number, so it is
/// under `x` times the expected one with odds of about `sqrt(x)`. One twin bounds that part only by
/// its whole energy. Many modes give every twin the same, so the parts of several differ by no more
/// than their energies do. Before the end, a part may still rise as the fourth power of the age.
void note_sample(TierProgress& twin, std::int64_t reading, std::int64_t readings) {
  TwinDraws& draws = twin.draws;
  // Errors that have no energy at first must not make the samples wild.
  const double mean = twin.during / static_cast<double>(reading) / std::max(twin.first, 0.5);
  const double to_come = std::pow(static_cast<double>(readings) / static_cast<double>(reading), 4);
  for (std::size_t stage = 0; stage < draws.least.size(); ++stage) {
    if (reading != readings >> (draws.least.size() - 1 - stage)) continue;
    draws.least[stage] = std::min(draws.least[stage], mean);
    draws.most[stage] = std::max(draws.most[stage], mean);
    const double hidden = draws.most[stage] - (draws.count == 0 ? 0 : draws.least[stage]);
    const double share = std::pow(kOddsOfHiding, 2 / static_cast<double>(draws.count + 1));
    draws.most_exposure = std::max(draws.most_exposure, share / (hidden * to_come));
  }
}

/// The least product of the coupling and the run's steps with which a chain of modes raises the
/// last one's error by this `factor`. For m modes that is (g T)^(2m - 2) / ((2m - 1) (m - 1)!^2).
/// Longer chains than five gain as fast as `kLeastFolds` takes for granted.
double least_drive(double factor) { return std::pow(9 * 24 * 24 * factor, 1.0 / 8); }

double variance_of(std::span<const double> samples) {
  const auto count = static_cast<double>(samples.size());
  const double mean = std::reduce(samples.begin(), samples.end()) / count;
  double squares = 0;
  for (const double sample : samples) squares += base::square(sample - mean);
  return squares / (count - 1);
}

/// Whether its twin and its kick have the errors that a precedent stands for.
bool is_like_later_runs(const LossyRun& run) {
  return run.precedent != nullptr && !run.seams && run.undercharge == 1;
}

class Tiers {
 public:
  Tiers(Trial& trial, const LossyRun& run, TierProgress& progress, LegLog& balance,
        std::function<bool()> pause)
      : trial_(&trial),
        run_(run),
        progress_(&progress),
        precedent_(is_like_later_runs(run) ? run.precedent : &unshared_),
        pause_(std::move(pause)),
        limit_(run.limit * share_before_surges(run)),
        amplitude_(run.findings->amplitude),
        probe_energy_(std::reduce(run.findings->shares.begin(), run.findings->shares.end())),
        period_(run.findings->period),
        gap_(period_ *
             std::max<std::int64_t>(std::min<std::int64_t>(run.steps / 64, 32) / period_, 1)),
        eighth_((run.steps + 8 * gap_ - 1) / (8 * gap_)),
        legs_(trial, *run.findings, balance, [this] { step(); }) {
    if (balance.legs.empty()) balance.restored_lossily = run.restored_lossily;
    run_.restored_lossily = balance.restored_lossily;
  }
  Tiers(const Tiers&) = delete;
  Tiers& operator=(const Tiers&) = delete;
  ~Tiers() = default;

  Outcome faded();
  Outcome balanced();
  Outcome coda();
  Outcome twins();
  /// What `faded` and `coda` need as well.
  Outcome no_hump();

 private:
  void step();
  /// Steps on to the next reading of a coda or a twin. Returns false if it has paused on the way.
  bool reach_reading();
  Outcome twin();
  void load_loud_real_state() const;
  /// The findings, with this start's costs.
  [[nodiscard]] Findings priced() const;
  [[nodiscard]] double round_off_share(double times = 1) const {
    return std::min(times * kRoundOffMargin * run_.round_off / run_.limit, 1.0);
  }
  /// The highest mean energy that the run has room for, over the twin's first.
  [[nodiscard]] double most_for_twin() const {
    return 1 + budget::kSlackShare + run_.room / 2 * limit_ / run_.limit;
  }
  /// The run's booked error over the room that it leaves.
  [[nodiscard]] double exposure() const {
    return std::max(1 - budget::kSlackShare - run_.room, 0.0) / (run_.room + budget::kSlackShare);
  }
  /// Whether an earlier run's twin or kick serves this one.
  [[nodiscard]] bool held_before(TwinResult Precedent::*test) const;
  /// Whether this run's round-off stays calm in its loud places, which that twin did not have.
  bool are_loud_places_calm();
  /// Whether the energy of an error changes only by the reported losses.
  bool errors_balance();
  /// Whether the twin has no rise that matters in its last three eighths.
  bool is_twin_calm();
  /// Whether those lie above its earlier energies.
  [[nodiscard]] bool has_risen() const;
  /// Whether this twin serves only to be compared with those before it.
  [[nodiscard]] bool is_short_twin() const {
    return progress_->draws.count > 0 && !progress_->draws.has_risen;
  }
  [[nodiscard]] bool has_enough_twins() const {
    return !trial_->subject().comm->any(kForLaterRuns * exposure() >
                                        progress_->draws.most_exposure);
  }
  /// Of the kinds that the run has had.
  void load_errors(double round_off_share, std::int64_t draw = 0);
  /// Of the loud real state, in the real one's scale.
  [[nodiscard]] double real_units() const { return std::pow(amplitude_ / progress_->scale, 2); }
  /// Of a `test` that takes its steps by `legs_`.
  Outcome by_legs(const std::function<bool()>& test);
  /// That of a leg's first state. It takes steps if the solver reports.
  double first_energy() {
    return legs_.after(trial_->subject().solver->report ? period_ : 0).energy;
  }
  /// Begins a leg with a draw of errors, to which so much of the real state is added. Legs of one
  /// draw that take other steps have another `kind`.
  void begin_draw(std::int64_t draw, double of_real_state = 0, std::int64_t kind = 0);
  /// By how much the last `energy` could change, and be read the same.
  [[nodiscard]] double unseen_change(double energy) const {
    return legs_.is_in_float() ? std::max(FLT_EPSILON * energy, 0.0) : 0;
  }
  /// Whether `test` holds by either route. It is told the most steps that it may take.
  bool holds_by_a_route(const std::function<bool(std::int64_t)>& test);
  /// Whether the energy of the present leg changes, but for the reported losses, by at most
  /// `most` in a step.
  bool balances_within(std::int64_t most_steps, double most, bool is_real);
  /// Whether no energy rises as the square of the age in further draws.
  bool feeds_no_mode();
  /// Whether the real state has no mode of this `energy` that others drive hard enough to have
  /// raised it from the noise. It comes after `errors_balance`.
  bool has_no_driven_mode(std::int64_t most_steps, double energy);

  Trial* trial_;
  LossyRun run_;
  TierProgress* progress_;
  Precedent unshared_;
  Precedent* precedent_;
  std::function<bool()> pause_;
  double limit_;  ///< For the real state.
  double amplitude_;
  double probe_energy_;
  std::int64_t period_;
  std::int64_t gap_;     ///< The steps between two readings of a coda or a twin.
  std::int64_t eighth_;  ///< Of the run's steps, in such readings.
  Legs legs_;
  bool is_unbalanced_ = false;  ///< `errors_balance` has said so.
  /// Whether probes stand for the errors in a draw, and about what energy that has.
  bool draws_probes_ = true;
  double draw_energy_ = 0;
  /// What round-off does to the energy of such a draw in a step, and to the loud real state's.
  double draw_scatter_ = 0;
  double real_scatter_ = 0;
};

void Tiers::step() {
  const auto n = run_.identity->typical_step + progress_->age++ % period_;
  trial_->step(n < trial_->subject().last_step ? n : n - period_);
}

// A large run cannot wait for a reading when it is told to stop.
bool Tiers::reach_reading() {
  do {
    step();
    if (progress_->age % gap_ == 0) return true;
  } while (progress_->age % period_ != 0 || !pause_());
  return false;
}

void Tiers::load_loud_real_state() const {
  trial_->load_real_state();
  trial_->state().scale(progress_->scale);
}

Findings Tiers::priced() const {
  Findings findings = *run_.findings;
  findings.costs.assign(run_.costs.begin(), run_.costs.end());
  return findings;
}

void Tiers::load_errors(double round_off_share, std::int64_t draw) {
  Findings findings = priced();
  NoiseChecks checks(*trial_, *run_.identity, findings);
  // Round-off reaches modes that no priced error does, and may grow there.
  const auto seed = 1 + static_cast<std::uint64_t>(draw);
  trial_->outlast_disk([&] {
    checks.load_round_off(round_off_share, seed, run_.loud_places);
    const StateCopy round_off = trial_->copy_state();
    checks.load_priced_errors(run_.restored_lossily, seed, run_.seams);
    if (run_.undercharge > 1) trial_->state().scale(std::sqrt(run_.undercharge));
    round_off.add_to_state(1);
  });
}

bool Tiers::held_before(TwinResult Precedent::*test) const {
  const TwinResult& twin = precedent_->*test;
  return twin.holds && round_off_share() <= twin.round_off_share &&
         (twin.restored_lossily || !run_.restored_lossily) &&
         twin.highest_mean <= most_for_twin() && exposure() <= twin.most_exposure;
}

bool Tiers::are_loud_places_calm() {
  // What grows faster than this does so from the even round-off of that twin too.
  const double steepest = std::pow(static_cast<double>(run_.steps), 4);
  if (run_.loud_places->empty() || 1 + steepest * round_off_share() <= most_for_twin()) return true;
  Findings findings = priced();
  const double rise =
      NoiseChecks(*trial_, *run_.identity, findings).round_off_rise(run_.loud_places);
  return trial_->subject().comm->all(1 + (rise - 1) * round_off_share() <= most_for_twin());
}

Outcome Tiers::faded() {
  double energy = run_.energy;
  if (energy <= 16 * limit_) {
    energy = std::abs(trial_->energy());
    if (kFewModesLuck * energy <= limit_) return Outcome::holds;
  }
  progress_->scale = amplitude_ * power_of_two_above(std::sqrt(probe_energy_) / std::sqrt(energy));
  return Outcome::fails;
}

// A coda's progress has no place for a balance that is under way. As a rule the log has all of it.
Outcome Tiers::by_legs(const std::function<bool()>& test) {
  const auto holds =
      legs_.follow(test, [this] { return progress_->trying != Tier::coda && pause_(); });
  if (!holds) return Outcome::paused;
  return *holds ? Outcome::holds : Outcome::fails;
}

void Tiers::begin_draw(std::int64_t draw, double of_real_state, std::int64_t kind) {
  legs_.begin(Certificates::key_of(draws_probes_, draw, of_real_state, kind), [=, this] {
    if (draws_probes_) {
      trial_->load_rest();
      trial_->add_probe(run_.identity->sizes, amplitude_, 1 + static_cast<std::uint64_t>(draw));
    } else {
      load_errors(round_off_share(), draw);
    }
    if (of_real_state != 0) trial_->real_state().add_to_state(of_real_state);
  });
}

// An error moves by the real steps' route as much as by the exact one, since the ledger has booked
// their difference. So either balance serves, and the first sends far less. In test steps its
// constants always round alike, so it may have a bias.
bool Tiers::holds_by_a_route(const std::function<bool(std::int64_t)>& test) {
  bool holds = false;
  if (run_.findings->conserves || run_.findings->has_net_input)
    trial_->exchanger().by_lossy_routes([&] { holds = test(run_.steps * 3 / 8); });
  return holds || test(run_.steps / 4);
}

// Round-off scatters the residuals, so their sum counts only with its own uncertainty. Much of that
// is in reading the energy, and a sample of many steps has no more of it. So samples merge in
// pairs.
bool Tiers::balances_within(std::int64_t most_steps, double most, bool is_real) {
  most_steps = std::max(most_steps, kRescaledSamples * period_);
  const auto nodes = static_cast<double>(volume(trial_->state()[0].grid));
  double before = first_energy();
  const double least_scatter = trial_->subject().precision * before / std::sqrt(nodes);
  const double unseen = unseen_change(before);
  double size = 1;
  std::vector<double> residuals;
  for (std::int64_t length = period_;;) {
    // An energy that is summed in float would seem to stay the same, were the state's size kept.
    // That adds round-off, which a factor with few digits would bias.
    if (std::ssize(residuals) < kRescaledSamples) {
      const double factor = size > 1 ? std::numbers::pi / 4 : std::numbers::pi / std::numbers::e;
      legs_.scale(factor);
      size *= factor * factor;
    }
    const Energy after = legs_.after(length);
    residuals.push_back((after.energy - *after.net_input) / size - before);
    before = after.energy / size;
    if (is_real && residuals.size() == 1) continue;

    const auto count = static_cast<double>(residuals.size());
    const double drift = std::abs(std::reduce(residuals.begin(), residuals.end()));
    const double squares =
        std::transform_reduce(residuals.begin(), residuals.end(), residuals.begin(), 0.0);
    const double scatter =
        std::sqrt(std::max((squares - drift * drift / count) / std::max(count - 1, 1.0),
                           least_scatter * least_scatter * static_cast<double>(length)));
    const double doubt = scatter * std::sqrt(count);
    (is_real ? real_scatter_ : draw_scatter_) =
        std::max(scatter, unseen) / std::sqrt(static_cast<double>(length));
    const double limit = most * count * static_cast<double>(length);
    const double swung = count * static_cast<double>(length) /
                         static_cast<double>(std::min(kStepsOfASwing, most_steps));
    const double share_of_limit = is_real ? std::min(swung * swung, 1.0) : 1;
    if (drift + 2 * doubt + unseen <= share_of_limit * limit) return true;
    // A few samples may overstate their scatter, and giving up may cost a twin.
    const double clearly = count < kTrustedSamples ? 4 : 1;
    const auto most_samples =
        std::floor(static_cast<double>(most_steps) / static_cast<double>(length));
    const double last_doubt = scatter * std::sqrt(std::min<double>(most_samples, kTrustedSamples));
    const bool is_hopeless = drift - 4 * doubt > clearly * limit ||
                             3 * last_doubt > clearly * most * static_cast<double>(most_steps);
    if (!std::isfinite(drift) || count >= most_samples || (is_hopeless && count > 2)) return false;
    if (count < 2 * kTrustedSamples) continue;
    for (std::size_t pair = 0; pair < kTrustedSamples; ++pair)
      residuals[pair] = residuals[2 * pair] + residuals[2 * pair + 1];
    residuals.resize(kTrustedSamples);
    length *= 2;
  }
}

// A mode that is fed by another gains next to nothing at first, and few e-folds in the end, so both
// balances may pass it. But it bends a draw's energy, which a bias does not. Round-off and wobble
// do not keep up with the square of the age, so a draw goes on until they hide little enough.
bool Tiers::feeds_no_mode() {
  const auto steps = static_cast<double>(run_.steps);
  double odds = 1;
  for (std::int64_t draw = 1; odds > kOddsOfHiding; ++draw) {
    begin_draw(draw);
    const double first = first_energy();
    double bend = unseen_change(first);
    double lost = 0;
    const auto gain_after = [&](std::int64_t more_steps) {
      const Energy after = legs_.after(more_steps);
      lost -= *after.net_input;
      return after.energy + lost - first;
    };
    double gain = gain_after(period_);
    for (std::int64_t half = period_;; half *= 2) {
      const double halfway = std::exchange(gain, gain_after(half));
      if (!std::isfinite(gain)) return false;
      bend = std::max(bend, std::abs(gain - 2 * halfway));
      // A rise as the square of the age has this mean over the run.
      const double hidden = bend / first / 6 * std::pow(steps / static_cast<double>(half), 2);
      const double own_odds = std::sqrt(hidden * exposure());
      // One bend may be small by chance.
      if (half == period_) continue;
      if (own_odds <= std::cbrt(kOddsOfHiding)) {
        odds *= own_odds;
        break;
      }
      if (half >= run_.steps / 16) return false;
    }
  }
  return true;
}

bool Tiers::errors_balance() {
  if (run_.has_unbalanced_steps || is_unbalanced_) return false;
  const auto steps = static_cast<double>(run_.steps);
  const auto draws_balance = [&](std::int64_t most_steps) {
    return balances_within(most_steps, kProbeDrift * draw_energy_ / steps, false) &&
           feeds_no_mode();
  };
  draw_energy_ = probe_energy_;
  draws_probes_ = true;
  const auto probes_balance = [&](std::int64_t most_steps) {
    begin_draw(0);
    return draws_balance(most_steps);
  };
  if (holds_by_a_route(probes_balance)) return true;
  // A probe breaks constraints that the run's own errors keep, as in a water layer.
  draws_probes_ = false;
  begin_draw(0);
  draw_energy_ = legs_.rough_energy();
  is_unbalanced_ = !draws_balance(run_.steps / 4);
  return !is_unbalanced_;
}

// In a chain of modes, the last one x gains 2 g x y in a step from the one before, whose y may be
// small by chance. A draw that is added to the real state brings a y of its own. So the draws'
// gains scatter by 2 g x times a mode's share of a draw, or more, whatever bias they have in
// common. Round-off only adds to that scatter, so a small one rules the mode out.
bool Tiers::has_no_driven_mode(std::int64_t most_steps, double energy) {
  constexpr std::int64_t kMostSamples = 12;
  // So many samples bring the odds down if their variance is this share of the mode's.
  constexpr double kMostVariance = 0.135;
  double modes = 0;
  for (std::size_t array = 0; array < trial_->state().size(); ++array) {
    if (run_.findings->shares[array] > 0)
      modes += static_cast<double>(volume(trial_->state()[array].grid));
  }
  const double drive = least_drive(modes / std::max(exposure(), 1e-12));
  // A field at few nodes has more round-off. It is best lowered until the draw has as much. A
  // draw balances in so few steps that its scatter is mostly known by its floor.
  constexpr double kScatterOverFloor = 4;
  const double size = std::sqrt(std::fmin(kScatterOverFloor * draw_scatter_ / real_scatter_, 1));
  const double a_step =
      2 * drive / static_cast<double>(run_.steps) * size * std::sqrt(energy * draw_energy_ / modes);
  const auto swing = static_cast<double>(std::min(kStepsOfASwing, most_steps));

  // A twin would take more.
  std::int64_t steps_left = std::max(run_.steps, kMostSamples * period_);
  const auto least_scatter_of = [&](double steps) {
    return a_step * steps * std::min(steps / swing, 1.0);
  };
  // Draws that are too short for the round-off of the real state's balance would be wasted.
  constexpr double kAimedVariance = 0.025;
  const auto foreseen_share = [&](double steps) {
    return base::square(size * size * real_scatter_ / least_scatter_of(steps)) * steps;
  };
  std::int64_t length = period_;
  while (foreseen_share(static_cast<double>(length)) > kAimedVariance &&
         2 * kMostSamples * (length + period_) <= steps_left)
    length += period_;
  while (true) {
    const auto steps = static_cast<double>(length);
    const double least_scatter = least_scatter_of(steps);
    std::vector<double> gains;
    double share = 0;
    while (std::ssize(gains) < kMostSamples && share <= kMostVariance) {
      if ((steps_left -= length) < 0) return false;
      begin_draw(std::ssize(gains), size * progress_->scale, length);
      const double first = first_energy();
      const Energy last = legs_.after(length);
      gains.push_back((last.energy - *last.net_input - first) / least_scatter);
      if (gains.size() == 1) continue;
      // Two energies in float may round the scatter away.
      share = variance_of(gains) + base::square(unseen_change(first) / least_scatter) / 6;
      if (!std::isfinite(share)) return false;
      // Chernoff's bound on a chi-squared variable.
      const auto freedom = static_cast<double>(gains.size() - 1);
      if (share < 1 && std::pow(share * std::exp(1 - share), freedom / 2) <= kOddsOfHiding)
        return true;
    }
    // The share falls by the cube of the length at best, and past a swing only by the length.
    if (steps >= swing && steps * share / kMostVariance > static_cast<double>(steps_left))
      return false;
    length *= std::lround(std::clamp(std::cbrt(share / kMostVariance), 2.0, 16.0));
  }
}

// A last state that has faded bounds an error that only rises, but not one that rose and fell
// again. So unless no error can gain energy, one kick is followed for the run's steps.
Outcome Tiers::no_hump() {
  TierProgress& progress = *progress_;
  TwinResult& result = precedent_->kick;
  if (!progress.follows_kick()) {
    trial_->exchanger().make_exact();
    const Outcome outcome = by_legs([this] {
      return held_before(&Precedent::twin) || held_before(&Precedent::kick) || errors_balance();
    });
    if (outcome != Outcome::fails) return outcome;
    result = {round_off_share(kForLaterRuns), run_.restored_lossily};
    load_errors(result.round_off_share);
    progress = {.trying = progress.trying,
                .during = std::max(probe_energy_, trial_->rough_energy(amplitude_))};
  }
  const double first = progress.during;
  double& top = progress.first_after;
  Allotment noise(trial_->exchanger(), run_.costs);
  noise.allow(amplitude_ * std::sqrt(kTwinNoise / static_cast<double>(run_.steps) * first),
              Allotment::Shaped::no);
  while (progress.age < run_.steps || progress.age % gap_ != 0) {
    if (!reach_reading()) return Outcome::paused;
    const double level = std::abs(trial_->rough_energy(amplitude_)) / first;
    progress.lowest = std::min(progress.lowest, level);
    if (!(level <= kWobble * progress.lowest)) top = std::max(top, level);
    const double hump = kFewModesLuck * (top - kWobble * level);
    if (!(hump <= most_for_twin())) return Outcome::fails;
    if (result.age + gap_ == progress.age) {
      result.age = progress.age;
      result.highest_mean = std::max(result.highest_mean, hump);
    }
    if (pause_()) return Outcome::paused;
  }
  result.holds = result.age == progress.age;
  return Outcome::holds;
}

// A mode that has grown to fill the room gains `kLeastFolds / steps` of that in a step, or more.
// The probe shows that no loss goes unreported, behind which such a gain could hide.
Outcome Tiers::balanced() {
  const auto steps = static_cast<double>(run_.steps);
  const double gain = limit_ * std::max(1.0, kLeastFolds * run_.room);
  const auto real_state_balances = [&](std::int64_t most_steps) {
    legs_.begin(Certificates::key_of(progress_->scale), [this] { load_loud_real_state(); });
    return balances_within(most_steps, gain / real_units() / steps, true) &&
           has_no_driven_mode(most_steps, gain / kLeastFolds / real_units());
  };
  return by_legs([&] {
    return !held_before(&Precedent::twin) && errors_balance() &&
           holds_by_a_route(real_state_balances);
  });
}

// The noise goes on as it was, so the error at the coda's end is no less than at the run's. A
// few modes may be between two bursts, or cancel the field, so it must stay calm for a while.
Outcome Tiers::coda() {
  if (held_before(&Precedent::twin)) return Outcome::fails;
  TierProgress& progress = *progress_;
  if (progress.age == 0) {
    // An earlier run has needed a long coda, and its twin would fail again.
    const bool has_kick = held_before(&Precedent::kick);
    if (has_kick && precedent_->twin.age > 0 && !precedent_->twin.holds)
      progress.is_long_coda = true;
    // It would have to fall eight times as fast as it has so far, and a kick would still follow.
    const double fallen = run_.peak / run_.findings->report_unit / run_.energy;
    if (!progress.is_long_coda && is_unbalanced_ && !has_kick &&
        4 * run_.energy > fallen * fallen * limit_) {
      return Outcome::fails;
    }
    load_loud_real_state();
    progress.reference = trial_->rough_energy(amplitude_) * real_units();
  }
  Allotment noise(trial_->exchanger(), run_.costs);
  noise.allow(progress.scale * std::sqrt(run_.step_noise));
  const auto stretch =
      gap_ * (std::max(run_.steps / 20, std::min<std::int64_t>(run_.steps / 4, 128)) / gap_ + 1);
  const double calm = limit_ / 4;
  // A longer one and its kick would take more steps than a twin, which serves later runs too.
  const auto most_steps = progress.is_long_coda ? run_.steps * 5 / 4 : run_.steps / 4;
  while (progress.age / gap_ * gap_ < most_steps || progress.calm_steps > 0) {
    if (!reach_reading()) return Outcome::paused;
    const double energy = std::abs(trial_->rough_energy(amplitude_)) * real_units();
    if (kFewModesLuck * energy <= limit_) return Outcome::holds;
    if (energy <= calm || progress.calm_steps > 0) {
      progress.lowest = std::min(progress.lowest, energy / calm);
      if (!(energy <= kWobble * progress.lowest * calm)) break;
      progress.calm_steps += gap_;
      if (progress.calm_steps > run_.steps / 8) return Outcome::holds;
    } else if (progress.age % stretch == 0) {
      // It goes on for as long as it would end in time at twice its present rate.
      const double fall = std::log(std::exchange(progress.reference, energy) / energy);
      const double stretches =
          2.0 * static_cast<double>(most_steps - progress.age) / static_cast<double>(stretch);
      if (!(fall * stretches >= std::log(energy / calm))) break;
    }
    if (pause_()) return Outcome::paused;
  }
  return Outcome::fails;
}

bool Tiers::is_twin_calm() {
  const TierProgress& progress = *progress_;
  // A rise at a steady pace is in many modes, and so `during` has measured it.
  const double pace = kSteadyPace * std::max(progress.first_after - progress.last_during, 0.0);
  const double rise =
      (progress.second_after - progress.first_after - pace) / static_cast<double>(eighth_);
  // Unless it is at a few nodes, whose share of this kick may have been small by chance.
  const bool is_local = progress.first_after > progress.last_during &&
                        progress.second_after > progress.first_after * (1 + kRoughShare) &&
                        is_at_few_nodes(trial_->state(), *run_.findings);
  return rise <= kTwinRise + run_.findings->spread && !is_local;
}

// The run's error is a sum of kicks of every age, so it is the booked one times the twin's mean. A
// mode that grows may have had a small share of this kick by chance, which the extra steps make up.
Outcome Tiers::twin() {
  TierProgress& progress = *progress_;
  TwinResult& result = precedent_->twin;
  if (progress.age == 0) {
    result = {.round_off_share = round_off_share(kForLaterRuns),
              .restored_lossily = run_.restored_lossily,
              .highest_mean = progress.draws.count == 0 ? 0 : result.highest_mean};
    load_errors(result.round_off_share, progress.draws.count);
    const double first = trial_->rough_energy(amplitude_);
    progress.reference = std::max(probe_energy_, first);
    progress.first = first / progress.reference;
  }
  const auto readings = (run_.steps + gap_ - 1) / gap_;
  const double step_noise = kTwinNoise / static_cast<double>(gap_ * (readings + 2 * eighth_));
  Allotment noise(trial_->exchanger(), run_.costs);
  noise.allow(amplitude_ * std::sqrt(step_noise * progress.reference), Allotment::Shaped::no);
  // On a small grid, scatter excuses a rise of several times `kTwinRise`. A mode that matters makes
  // up for that in so many eighths.
  const auto least_eighths =
      2 + std::lround(8 / kLeastFolds * std::log1p(run_.findings->spread / kTwinRise));
  const auto is_decided = [&] {
    const auto past = progress.age - gap_ * readings;
    if (is_short_twin()) return past >= 0 || has_enough_twins();
    if (past < 2 * gap_ * eighth_ || past % (gap_ * eighth_) != 0) return false;
    if (past >= kMostEighths * gap_ * eighth_) return true;
    // A wobble gets no further chances to fail it. A mode that grows does not calm down again.
    if (!is_twin_calm()) return past == 2 * gap_ * eighth_;
    return !trial_->subject().comm->any(past < least_eighths * gap_ * eighth_ ||
                                        bends_upward(progress, eighth_));
  };
  while (!is_decided()) {
    if (!reach_reading()) return Outcome::paused;
    const double level = std::abs(trial_->rough_energy(amplitude_)) / progress.reference;
    const auto reading = progress.age / gap_;
    // A CPML lets an error rise as the square of its age, which is no rebound.
    const double aged =
        static_cast<double>(reading) / static_cast<double>(std::max<std::int64_t>(reading - 1, 1));
    progress.lowest = std::min(progress.lowest * aged * aged, level);
    if (reading <= readings)
      progress.during += level + kFewModesLuck * std::max(level - kWobble * progress.lowest, 0.0);
    note_sample(progress, reading, readings);
    if (reading > readings + 2 * eighth_ && (reading - readings - 1) % eighth_ == 0) {
      progress.last_during = progress.first_after;
      progress.first_after = std::exchange(progress.second_after, 0);
    }
    if (reading > readings - eighth_) {
      (reading <= readings             ? progress.last_during
       : reading <= readings + eighth_ ? progress.first_after
                                       : progress.second_after) += level;
    }
    // The prices allow for the first steps' wobble, which a few readings cannot average out.
    const auto counted = static_cast<double>(std::clamp(reading, eighth_, readings));
    if (!(progress.during <= most_for_twin() * counted)) return Outcome::fails;
    if (reading >= 3 * eighth_)
      progress.lowest_mean = std::min(progress.lowest_mean, progress.during / counted);
    if (result.age + gap_ == progress.age) {
      result.age = progress.age;
      result.highest_mean = std::max(result.highest_mean, progress.during / counted);
    }
    if (pause_()) return Outcome::paused;
  }
  return is_short_twin() || is_twin_calm() ? Outcome::holds : Outcome::fails;
}

bool Tiers::has_risen() const {
  const auto mean = [this](double sum) { return sum / static_cast<double>(eighth_); };
  const double middle = mean(progress_->first_after);
  const double ends = mean(progress_->last_during + progress_->second_after);
  const double by_chance =
      std::abs(middle - ends / 2) + std::max(kTwinRise, run_.findings->spread / 4);
  return (middle + ends) / 3 - progress_->lowest_mean > kTwinNoise + by_chance;
}

// One mode that feeds another grows only by a power of the age, so no extra steps make up for a
// small share of the kick. It may show as a steady rise, or hide behind the other modes' decay.
Outcome Tiers::twins() {
  TierProgress& progress = *progress_;
  if (progress.age == 0 && progress.draws.count == 0) {
    if (held_before(&Precedent::twin) && are_loud_places_calm()) return Outcome::holds;
    progress.draws.restored_lossily = run_.restored_lossily;
  }
  run_.restored_lossily = progress.draws.restored_lossily;
  while (true) {
    if (const Outcome outcome = twin(); outcome != Outcome::holds) return outcome;
    TwinDraws& draws = progress.draws;
    draws.has_risen = !is_short_twin() && draws.count + 1 < kRisingDraws &&
                      trial_->subject().comm->any(has_risen());
    if (++draws.count == kMostDraws) draws.most_exposure = HUGE_VAL;
    if (!draws.has_risen && has_enough_twins()) break;
    trial_->exchanger().make_exact();
    progress = {.trying = Tier::twin, .scale = progress.scale, .draws = progress.draws};
  }
  precedent_->twin.holds = precedent_->twin.age == progress.age;
  precedent_->twin.most_exposure = progress.draws.most_exposure;
  return Outcome::holds;
}

}  // namespace

Outcome try_tiers(Trial& trial, const LossyRun& run, TierProgress& progress, LegLog& balance,
                  const std::function<bool()>& pause) {
  Tiers tiers(trial, run, progress, balance, pause);
  for (const auto& [tier, test] : {std::pair{Tier::faded, &Tiers::faded},
                                   {Tier::balanced, &Tiers::balanced},
                                   {Tier::coda, &Tiers::coda},
                                   {Tier::twin, &Tiers::twins}}) {
    if (tier < progress.trying) continue;
    if (tier > progress.trying) progress = {.trying = tier, .scale = progress.scale};
    const bool has_held =
        progress.follows_kick() || (tier == Tier::faded && balance.in_arrays != 0);
    const Outcome outcome = has_held ? Outcome::holds : (tiers.*test)();
    if (outcome == Outcome::holds && (tier == Tier::faded || tier == Tier::coda))
      return tiers.no_hump();
    if (outcome != Outcome::fails) return outcome;
    trial.exchanger().make_exact();
    if (progress.is_long_coda) return Outcome::fails;
  }
  progress = {.trying = Tier::coda, .scale = progress.scale, .is_long_coda = true};
  const Outcome outcome = tiers.coda();
  return outcome == Outcome::holds ? tiers.no_hump() : outcome;
}

}  // namespace sbx::run
