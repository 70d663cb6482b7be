#include "verify/step_analysis.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "verify/amplitudes.hpp"
#include "verify/bent_steps.hpp"
#include "verify/cargoes.hpp"
#include "verify/deposits.hpp"
#include "verify/identity.hpp"
#include "verify/reading.hpp"
#include "verify/step_checks.hpp"
#include "verify/sweep.hpp"

namespace sbx::run {
namespace {

class StepAnalysis {
 public:
  StepAnalysis(Trial& trial, const AnalysisPlan& plan, Identity& identity, Findings& findings)
      : trial_(&trial),
        plan_(&plan),
        identity_(&identity),
        findings_(&findings),
        last_step_(trial.subject().last_step),
        checks_(trial, identity, findings, plan.initial),
        affine_(checks_.begin()),
        local_(trial, identity, findings) {}

  Signature take() && {
    findings_->quiet_steps = last_step_;
    findings_->loudest_step = identity_->typical_step;
    if (last_step_ < 2 * kStartUpSteps) give_reason("the run has too few steps to check");
    if (can_follow()) {
      look_at_all_steps();
    } else if (plan_->wants_signature) {
      checks_.require_replay_of_noise();
    }
    if (can_follow() && plan_->wants_signature) {
      signature_.answer = checks_.typical_answer();
      signature_.samples = checks_.samples();
      if (plan_->stored != nullptr) prepare_comparison(*plan_->stored);
    }
    identity_->source_step = linear_ ? std::optional(findings_->loudest_step) : std::nullopt;
    find_exact_items();
    if (can_follow()) write_recipe();
    signature_.loud_amplitude = local_.loud();
    if (signature_.answer && can_follow()) choose_deposits();
    if (plan_->seeks_bent_step && linear_ && !kinds_.empty() && can_follow()) {
      trial_->exchanger().aside([&] {
        signature_.bent_step =
            find_bent_step(local_, kinds_, identity_->typical_step, checks_.rungs().front());
      });
    }
    if (can_follow()) trial_->exchanger().aside([this] { require_no_memory(); });
    if (can_follow()) trial_->exchanger().aside([this] { require_no_latch(); });
    if (!linear_ || !findings_->why_exact.empty()) signature_.silence = {};
    return std::move(signature_);
  }

 private:
  void give_reason(std::string why) {
    if (findings_->why_exact.empty()) findings_->why_exact = std::move(why);
  }

  /// Such a step's answers depend on more than the arrays.
  bool can_follow() {
    trial_->compare_bytes();
    const auto& bytes = trial_->changed_bytes();
    const auto& series = trial_->read_series();
    if (bytes.empty() && series.empty()) return true;
    signature_.why_unidentified =
        bytes.empty() ? "the step reads the series " + series : "the step changes " + bytes;
    findings_->why_exact =
        signature_.why_unidentified +
        (bytes.empty() ? ", whose frames sbx cannot test. Fill it in an earlier Run"
                       : ", whose errors sbx cannot follow. Take the time from the "
                         "step's argument");
    return false;
  }

  void look_at_all_steps() {
    if (plan_->known != nullptr) {
      Findings::of_all_steps(*findings_) = Findings::of_all_steps(*plan_->known);
      findings_->end_of_sources = plan_->known->end_of_sources;
      climb_ladder(true);
      return;
    }
    if (trial_->subject().solver->advance) look_at_amplitudes();
    const Identity* stored = plan_->stored;
    if (signature_.amplitudes_suffice) {
      if (stored != nullptr && !stored->by_amplitudes && plan_->sweeps_anyway) sweep();
      return;
    }
    if (findings_->why_exact.empty() ? plan_->sweeps_if_sound : plan_->sweeps_anyway)
      return sweep();
    signature_.silence = {};
    signature_.why_unidentified = "its steps were not swept";
    signature_.may_hide_clock = !affine_;
    climb_ladder(false);
  }

  void prepare_comparison(const Identity& stored) {
    // A transform spreads a source's round-off from the air to the rock, whose stiffness raises it.
    constexpr double kLuck = 16;
    double probe_squares = 0;
    for (std::size_t array = 0; array < findings_->shares.size(); ++array) {
      if (findings_->shares[array] > 0)
        probe_squares += static_cast<double>(volume(trial_->state()[array].grid));
    }
    if (identity_->amplitude > 0 && probe_squares > 0) {
      const double gain =
          std::sqrt(checks_.projection_of(signature_.answer.value()).squares / probe_squares);
      signature_.source_round_off = kLuck * trial_->subject().precision * gain;
    }

    if (stored.typical_step == identity_->typical_step) {
      signature_.stored_steps_answer = signature_.answer;
    } else if (stored.typical_step < last_step_) {
      // This run's probe is sized for its own typical step's source, and would round otherwise.
      const double own = identity_->amplitude;
      if (own > 0 && stored.amplitude > 0) identity_->amplitude = stored.amplitude;
      signature_.stored_steps_answer = checks_.answer(stored.typical_step);
      identity_->amplitude = own;
    }
  }

  // State that is not protected may act only in later steps, or on values of the run's own size.
  // Local steps that repeat their bits need no real ones.
  void require_no_memory() {
    constexpr std::int64_t kSamples = 6;
    constexpr double kOverTheProbe = 64;
    const auto nodes = static_cast<double>(volume(trial_->state()[0].grid));
    const double rise = std::max(kOverTheProbe, power_of_two_above(std::sqrt(nodes)));
    const auto amplitude = linear_ ? std::optional(rise * checks_.rungs().front()) : std::nullopt;
    if (!checks_.repeats_bits()) checks_.require_no_memory(identity_->typical_step, amplitude);
    if (!has_swept_) return;
    const auto digest_of = [&](std::int64_t n, double share) {
      const double size = amplitude ? share * *amplitude : checks_.load_gentle_state();
      if (amplitude) local_.load_probe(size);
      return local_.take(size, [&] { trial_->step(n); }).digest;
    };
    std::vector<std::int64_t> steps;
    for (std::int64_t sample = 1; sample <= kSamples; ++sample)
      steps.push_back((last_step_ - 1) * sample / kSamples);
    // Between the samples, such state bends a step, or keeps one from repeating in the sweep.
    for (const auto& odd : {signature_.bent_step, unrepeated_step_}) {
      if (odd) steps.push_back(*odd);
    }
    std::int64_t suspect = -1;
    for (const std::int64_t n : steps) {
      const std::uint64_t first = digest_of(n, 1);
      digest_of(n, 0x1p-20);
      if (digest_of(n, 1) != first) suspect = n;
    }
    suspect = trial_->subject().comm->all_reduce(suspect, MPI_MAX);
    if (suspect >= 0) checks_.require_no_memory(suspect, amplitude);
  }

  // The checks to come have probes as loud as this one.
  void require_no_latch() {
    if (linear_ && (has_swept_ || signature_.amplitudes_suffice)) {
      local_.load_probe(local_.loud());
      local_.locally(local_.loud(), [this] { trial_->step(identity_->typical_step); });
    }
    checks_.require_first_answer();
  }

  void write_recipe() {
    // It drowns the sources, and a sample that is rounded to float still holds it. It is the same
    // for all but the loudest shots, so that they share their certificates.
    std::vector rungs{std::min(local_.loud(), std::max(0x1p30 * findings_->amplitude, 0x1p80))};
    if (!linear_) rungs = affine_ ? checks_.rungs() : std::vector{checks_.load_gentle_state()};
    // Such a step's source is part of its answer, and only that of a step taken cannot change.
    const bool takes_first = !linear_ && trial_->subject().solver->advance;
    auto roles = findings_->outputs;
    for (std::size_t array = 0; array < roles.size(); ++array) {
      if (roles[array] == 0 && findings_->shares[array] == 0 &&
          std::ranges::max(findings_->shares) > 0)
        roles[array] = Recipe::kUnmarked;
    }
    signature_.recipe = {takes_first ? 0 : identity_->typical_step, linear_, !affine_,
                         std::move(rungs), roles};
    signature_.recipe->takes_two_steps = std::ranges::count(roles, Recipe::kUnmarked) > 0;
  }

  // The sweep's probe may drown what a step adds to an output. Any other array shows in the rest.
  void choose_deposits() {
    const auto known = findings_->outputs;
    std::vector<std::uint32_t> outputs;
    for (std::uint32_t array = 0; has_swept_ && array < known.size(); ++array) {
      if (!checks_.matters(array)) outputs.push_back(array);
    }
    findings_->outputs = known;
    const double amplitude = affine_ ? checks_.rungs().front() : checks_.load_gentle_state();
    if (!outputs.empty() && std::ranges::max(findings_->shares) > 0 &&
        (identity_->amplitude > 0 || trial_->subject().initial != nullptr)) {
      signature_.pattern = {local_, *identity_, std::move(outputs),
                            linear_ ? findings_->amplitude : amplitude};
    }
    signature_.deposits = plan_deposits(local_, *identity_, findings_->shares, amplitude,
                                        signature_.pattern.written());
  }

  void climb_ladder(bool sources_are_known) {
    linear_ = affine_ && checks_.climb_ladder(sources_are_known);
  }

  [[nodiscard]] bool has_missed_sources(const Identity& stored) const {
    return !stored.hears_all_sends && local_.has_heard_more();
  }

  void look_at_amplitudes() {
    SourceSums& sums = signature_.source_sums;
    const Amplitudes amplitudes(*trial_, [&](std::int64_t n, std::span<const double> values) {
      if (n == 0) sums = {*trial_->subject().comm, std::ssize(values)};
      sums.add(n, values);
    });
    note_levels(amplitudes.projections(), 0);
    climb_ladder(true);
    // That step also comes before any local one, since a source may keep what it first receives.
    if (PassedStages& stages = *trial_->subject().stages; stages.is_open())
      stages.depend_on(amplitudes.fire_all());
    bool forces_anyway = false;
    const auto test_sources = [&] {
      forces_anyway = amplitudes.forces_anyway();
      findings_->linear_in_sources = amplitudes.only_add(
          local_, std::reduce(findings_->shares.begin(), findings_->shares.end()));
    };
    if (linear_)
      trial_->stage_on_any_boxes("sources", test_sources, forces_anyway,
                                 findings_->linear_in_sources);
    if (forces_anyway) signature_.silence = {};
    signature_.amplitudes_suffice =
        findings_->linear_in_sources || (!affine_ && amplitudes.empty());
    if (!plan_->wants_signature || !(affine_ || amplitudes.empty())) return;
    if (!signature_.amplitudes_suffice && plan_->stored == nullptr) return;
    trial_->exchanger().aside([&] {
      signature_.scales = amplitudes.scales();
      auto& marks = signature_.of_amplitudes;
      const Identity* stored = plan_->stored;
      if (stored != nullptr && !stored->hears_all_sends) local_.keep_onsets_apart();
      trial_->stage_on_any_boxes(
          "sources' marks", [&] { marks = amplitudes.mark(local_, signature_.scales); }, marks);
      if (stored != nullptr && stored->by_amplitudes &&
          (stored->scales != signature_.scales || has_missed_sources(*stored))) {
        signature_.as_stored = amplitudes.mark(local_.as_for(*stored), stored->scales);
      }
    });
  }

  /// Their squares are loud within 40 dB of the highest, if that is over `silence`.
  void note_levels(const std::vector<Projection>& sources, double silence) {
    const auto steps = static_cast<double>(last_step_);
    const double energy = std::ranges::max(findings_->shares) * silence * steps * steps;
    signature_.silence = {.energy = 0x1p40 * energy};  // A report may have other units.
    for (const Projection& source : sources)
      signature_.silence.steps.push_back(source.squares <= silence &&
                                         (silence > 0 || source.sum == 0));
    const auto loudest = std::ranges::max_element(sources, {}, &Projection::squares);
    if (!(loudest->squares > silence)) return;
    findings_->loudest_step = loudest - sources.begin();
    findings_->quiet_steps = 0;
    for (std::int64_t quiet = 0; const Projection& source : sources) {
      quiet = source.squares > 1e-4 * loudest->squares ? 0 : quiet + 1;
      findings_->quiet_steps = std::max(findings_->quiet_steps, quiet);
    }
  }

  // A rank that gets nothing back from a local exchange loses a source that it has sent.
  std::vector<Projection> levels_of(const Sweep& sweep, double silence) {
    auto levels = sweep.projections();
    std::vector<std::int64_t> quiet;
    std::ranges::copy_if(sweep.kinds(), std::back_inserter(quiet),
                         [&](std::int64_t n) { return levels[n].squares <= silence; });
    const auto sources = local_.project_from_rest(quiet.size(), [&](std::size_t i) {
      trial_->step(quiet[i]);
      trial_->state().for_each([&](auto values, std::size_t array) {
        if (findings_->outputs[array] != 0) std::ranges::fill(values, 0);
      });
    });
    std::vector<bool> fires(levels.size(), true);
    for (std::size_t i = 0; i < quiet.size(); ++i) {
      fires[quiet[i]] = sources[i].squares != 0 || sources[i].sum != 0;
      if (sources[i].squares > silence) levels[quiet[i]] = sources[i];
    }
    const auto stand_ins = sweep.by_step(sweep.kinds());
    findings_->end_of_sources = 0;
    for (std::int64_t n = 0; n < last_step_; ++n) {
      levels[n] = levels[stand_ins[n]];
      if (fires[stand_ins[n]]) findings_->end_of_sources = n + 1;
    }
    return levels;
  }

  void sweep() {
    has_swept_ = true;
    local_.follow(plan_->log);
    const double amplitude = affine_ ? local_.faint() : checks_.load_gentle_state();
    const auto load = [&] {
      if (affine_) return local_.load_probe(amplitude);
      checks_.load_gentle_state();
    };
    const Sweep sweep(local_, load, amplitude, [&] {
      checks_.load_gentle_state();
      trial_->step(identity_->typical_step);
    });
    if (!can_follow()) return;
    kinds_ = sweep.by_step(sweep.kinds());
    unrepeated_step_ = sweep.unrepeated_step();
    std::optional stand_ins = sweep.kinds();
    if (affine_) {
      const auto nodes = static_cast<double>(volume(trial_->state()[0].grid));
      const double silence = 0x1p24 * amplitude * amplitude * nodes;
      note_levels(levels_of(sweep, silence), silence);
      findings_->odd_steps = sweep.orders();
      climb_ladder(true);
    }
    if (linear_) {
      stand_ins = sweep.sort_without_sources(identity_->typical_step,
                                             [this](std::int64_t n) { return judge(n); });
      if (stand_ins && !findings_->varies) find_period(sweep.by_step(*stand_ins));
    }
    if (plan_->wants_signature) trial_->exchanger().aside([&] { project_steps(sweep, stand_ins); });
  }

  /// Each takes a step with real exchanges, so a long run can spare only so many.
  [[nodiscard]] bool can_project(std::size_t steps) const {
    return plan_->wants_signature && steps <= std::max<std::size_t>(1024, last_step_ / 8);
  }

  void take_loud_answer() {
    constexpr double kTwinSize = 0.7071;
    constexpr double kLuck = 4;
    // A time step in double that is a difference of two times has lost so many digits.
    constexpr double kLeastApart = 1e-8;
    loud_answer_ = checks_.answer(identity_->typical_step, local_.loud());
    loud_result_.emplace(trial_->copy_state());
    checks_.answer(identity_->typical_step, kTwinSize * local_.loud());
    trial_->state().scale(1 / kTwinSize);
    loud_result_->add_to_state(-1);
    most_apart_ = trial_->state().largest();
    for (std::size_t array = 0; array < most_apart_.size(); ++array) {
      most_apart_[array] = std::max(kLuck * most_apart_[array],
                                    kLeastApart * local_.loud() * identity_->sizes[array]);
    }
  }

  // A soft cell's coefficient is too small a part of its tile's sum. So each value is held to the
  // round-off of the worst.
  bool has_odd_value() {
    loud_result_.value().add_to_state(-1);
    const auto apart = trial_->state().largest();
    for (std::size_t array = 0; array < apart.size(); ++array) {
      if (findings_->shares[array] > 0 && apart[array] > most_apart_[array]) return true;
    }
    return false;
  }

  std::optional<std::int64_t> judge(std::int64_t n) {
    if (!loud_answer_) take_loud_answer();
    Tiles answer = checks_.answer(n, local_.loud());
    const bool is_odd = !findings_->varies && has_odd_value();
    const Projection projection = checks_.projection_of(answer);
    if (const auto item = checks_.changed_constant(); !item.empty() && !findings_->varies)
      vary(fmt::format("step {} changes {}, which step {} leaves alone", n, item,
                       identity_->typical_step));
    const auto is_like = [&](const Tiles& other) {
      return std::ranges::none_of(
          answer.departures(other.sums(), round_off_share(trial_->subject().precision)),
          [&](std::size_t array) { return checks_.matters(array); });
    };
    if (!findings_->varies) {
      if (!is_odd && is_like(loud_answer_.value())) return stand_in(identity_->typical_step, n);
      if (filter_ && is_like(filter_->second)) return stand_in(filter_->first, n);
      if (n >= kStartUpSteps && !filter_ && checks_.only_filters(n)) {
        filter_.emplace(n, std::move(answer));
      } else if (n >= kStartUpSteps) {
        vary(
            fmt::format("step {} treats a state otherwise than step {} does, as with a time step "
                        "or coefficients that vary",
                        n, identity_->typical_step));
      }
    }
    answers_[n] = projection;
    return findings_->varies && !can_project(answers_.size()) ? std::nullopt : std::optional(n);
  }

  /// Returns `like`, whose answer step `n` has.
  std::int64_t stand_in(std::int64_t like, std::int64_t n) {
    if (!findings_->why_exact.empty() || !cargoes_.is_new(n, like)) return like;
    note_other_cargo(*findings_, n);
    return like;
  }

  void vary(const std::string& how) {
    findings_->varies = true;
    checks_.fail("the step changes with time: " + how);
  }

  void find_period(const std::vector<std::int64_t>& stand_ins) {
    std::vector<std::int64_t> filters;
    for (std::int64_t n = 0; n < last_step_; ++n) {
      if (stand_ins[n] == identity_->typical_step) continue;
      if (n < kStartUpSteps) findings_->first_lossy_step = n + 1;
      if (n >= kStartUpSteps) filters.push_back(n);
    }
    if (filters.empty()) return;
    findings_->odd_steps.push_back(filters[0]);
    const auto period = filters.size() > 1 ? filters[1] - filters[0] : last_step_ - kStartUpSteps;
    findings_->period = period;
    for (auto n = kStartUpSteps; n < last_step_; ++n) {
      if ((stand_ins[n] != identity_->typical_step) == ((n - filters[0]) % period == 0)) continue;
      return vary(
          fmt::format("its filter comes every {} steps at first, but not at step {}", period, n));
    }
  }

  void project_steps(const Sweep& sweep,
                     const std::optional<std::vector<std::int64_t>>& stand_ins) {
    const auto& kinds = sweep.kinds();
    if (!stand_ins || (!linear_ && !can_project(kinds.size()))) {
      signature_.why_unidentified = "too many of its steps differ from each other";
      return;
    }
    if (linear_)
      answers_[identity_->typical_step] = checks_.projection_of(checks_.typical_answer());
    const auto large = affine_ ? std::optional(identity_->large_amplitude) : std::nullopt;
    std::vector<Projection> answers;
    for (const std::int64_t n : *stand_ins) {
      if (!answers_.contains(n)) answers_[n] = checks_.projection_of(checks_.answer(n, large));
      answers.push_back(answers_[n]);
    }
    const auto by = [&](const LocalSteps& local, const std::vector<std::int64_t>& steps) {
      StepProjections marks{std::vector<Projection>(last_step_), sweep.by_step(answers)};
      if (!affine_) return marks;
      std::vector<StepParts> parts;
      const auto step = [&](std::size_t i) { trial_->step(steps[i]); };
      marks.sources = sweep.by_step(local.project_from_rest(steps.size(), step, &parts));
      marks.parts = sweep.by_step(parts);
      return marks;
    };
    // Steps of one kind may still write their own times to a map at rest. Only the first of them is
    // the same step in a longer run. Records with no outline had the last.
    const bool by_first = affine_ && local_.has_arrays_without_energy();
    const auto steps = by_first ? sweep.first_of_each_kind() : kinds;
    signature_.of_sweep = by(local_, steps);
    const Identity* stored = plan_->stored;
    if (stored == nullptr || stored->by_amplitudes) return;
    const bool by_last = by_first && !stored->outline;
    const bool had_others =
        affine_ && answer_as_shorter_run(sweep, stored->projected_steps, answers);
    if (by_last || had_others || has_missed_sources(*stored))
      signature_.as_stored = by(local_.as_for(*stored), by_last ? kinds : steps);
  }

  // A source drowns the sweep's probe, so a step that sets a node is of one kind with a step that
  // adds the same value. The last stands for both, and a shorter run may have had the other.
  bool answer_as_shorter_run(const Sweep& sweep, std::int64_t steps,
                             std::vector<Projection>& answers) {
    const double amplitude = linear_ ? local_.loud() : identity_->large_amplitude;
    const auto digest_of = [&](std::int64_t n) {
      local_.load_probe(amplitude);
      return local_.take(amplitude, [&] { trial_->step(n); }).digest;
    };
    std::map<std::int64_t, std::int64_t> lasts;
    for (std::int64_t n = 0; n < std::min(steps, last_step_); ++n) lasts[kinds_[n]] = n;
    bool has_others = false;
    for (std::size_t kind = 0; kind < answers.size(); ++kind) {
      const std::int64_t now = sweep.kinds()[kind];
      if (now < steps || !lasts.contains(now)) continue;
      // Only of linear steps does one probe tell what another gets.
      if (linear_) {
        const std::uint64_t digest = digest_of(now);
        if (trial_->subject().comm->all(digest_of(lasts[now]) == digest)) continue;
      }
      answers[kind] = checks_.projection_of(checks_.answer(lasts[now], amplitude));
      has_others = true;
    }
    return has_others;
  }

  /// By a step other than the typical one, or too faintly for `matters`.
  bool may_be_read(std::size_t array) {
    if (plan_->known != nullptr)
      return std::ranges::count(plan_->known->exact_items, trial_->state()[array].item) > 0;
    if (!signature_.amplitudes_suffice && !has_swept_) return true;
    const std::int64_t steps = signature_.amplitudes_suffice ? 1 : last_step_;
    return is_read(local_, array, steps) ||
           enlarges_error(local_, array, steps, identity_->sizes, findings_->amplitude);
  }

  // Such an error is outside the budget, and one where the energy does not look has no bound.
  void find_exact_items() {
    for (std::size_t array = 0; array < trial_->state().size(); ++array) {
      const Part& part = trial_->state()[array];
      const bool exact =
          part.rounding == Rounding::by_its_own_bound
              ? !findings_->why_exact.empty() || checks_.matters(array) ||
                    checks_.is_sampled(array) || may_be_read(array)
              : part.rounding == Rounding::by_the_budget && findings_->shares[array] == 0;
      if (exact) findings_->exact_items.push_back(part.item);
    }
  }

  Trial* trial_;
  const AnalysisPlan* plan_;
  Identity* identity_;
  Findings* findings_;
  std::int64_t last_step_;
  StepChecks checks_;
  bool affine_;
  bool linear_ = false;
  bool has_swept_ = false;
  std::vector<std::int64_t> kinds_;  ///< Of each step, in the sweep.
  std::optional<std::int64_t> unrepeated_step_;
  LocalSteps local_;
  Cargoes cargoes_{local_};
  Signature signature_;
  std::optional<Tiles> loud_answer_;
  std::optional<StateCopy> loud_result_;
  std::vector<double> most_apart_;  ///< By array, from that result.
  std::optional<std::pair<std::int64_t, Tiles>> filter_;
  std::map<std::int64_t, Projection> answers_;
};

}  // namespace

Signature analyse_steps(Trial& trial, const AnalysisPlan& plan, Identity& identity,
                        Findings& findings) {
  return StepAnalysis(trial, plan, identity, findings).take();
}

}  // namespace sbx::run
