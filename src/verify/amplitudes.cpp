#include "verify/amplitudes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <string>
#include <utility>

#include "base/checksum.hpp"
#include "base/nonzeros.hpp"
#include "record/nodes.hpp"
#include "verify/identity.hpp"
#include "verify/local_terms.hpp"
#include "verify/onsets.hpp"

namespace sbx::run {
namespace {

std::vector<double> weights_of_sources(std::size_t count) {
  std::vector<double> weights(count);
  for (std::size_t i = 0; i < count; ++i) weights[i] = weight_of_source(i);
  return weights;
}

/// The first sources that have the onset of another, in the order of their onsets.
std::vector<std::size_t> first_in_company(std::span<const std::int64_t> onsets) {
  std::map<std::int64_t, std::vector<std::size_t>> by_onset;
  for (std::size_t i = 0; i < onsets.size(); ++i) by_onset[onsets[i]].push_back(i);
  std::vector<std::size_t> chosen;
  for (const auto& [onset, sources] : by_onset) {
    if (onset != kNever && sources.size() > 1)
      chosen.insert(chosen.end(), sources.begin(), sources.end());
  }
  chosen.resize(std::min(chosen.size(), kMostLoneSources));
  return chosen;
}

/// Whether the steps' sums are the store's to within what any one source may differ by.
bool show_lone_sources(std::span<const Projection> answers, const StoredSums& stored) {
  constexpr double kOrderOfSums = 0x1p-50;
  double faintest = HUGE_VAL;
  for (const double sum : stored.lone_sources) faintest = std::min(faintest, std::abs(sum));
  return std::ranges::equal(answers, stored.answers, [=](const Projection& now, double then) {
    return std::abs(now.sum - then) + kOrderOfSums * std::sqrt(now.squares) <=
           kFloatShare / 4 * faintest;
  });
}

}  // namespace

AmplitudeMarks::AmplitudeMarks(std::span<const std::uint8_t> scales)
    : weights_(weights_of_sources(scales.size())) {
  for (const auto scale : scales) units_.push_back(scale > 0 ? unit_of_scale(scale) : 0);
}

Projection AmplitudeMarks::of(std::span<const double> amplitudes) const {
  Projection mark;
  base::for_each_nonzero(amplitudes, [&](std::size_t i, double amplitude) {
    if (i >= units_.size()) return mark.add(weight_of_source(i), 1);
    // An amplitude that is not finite leaves the mark so.
    mark.add(weights_[i], units_[i] > 0 ? amplitude / units_[i] : 1 + 0 * amplitude);
  });
  return mark;
}

Amplitudes::Amplitudes(Trial& trial,
                       const std::function<void(std::int64_t, std::span<const double>)>& also,
                       std::span<const std::int64_t> only)
    : trial_(&trial), only_(only), projections_(trial.subject().last_step) {
  const comm::Communicator& comm = *trial.subject().comm;
  std::string complaint;
  std::vector<double> weights;
  const auto note = [&](std::int64_t n, std::span<const double> amplitudes) {
    if (!complaint.empty()) return;
    if (n == 0) highs_ = lows_ = std::vector<double>(amplitudes.size());
    if (n == 0) weights = weights_of_sources(amplitudes.size());
    if (amplitudes.size() != highs_.size()) {
      complaint = fmt::format(
          "sources gave {} amplitudes for step 0, and {} for step {}. Give as many for every step, "
          "with 0 for a source that is off",
          highs_.size(), amplitudes.size(), n);
      return;
    }
    base::for_each_nonzero(amplitudes, [&](std::size_t i, double amplitude) {
      highs_[i] = std::max(highs_[i], amplitude);
      lows_[i] = std::min(lows_[i], amplitude);
      projections_[n].add(weights[i], amplitude);
    });
    if (also) also(n, amplitudes);
    if (!std::isfinite(projections_[n].sum))
      complaint = fmt::format("sources gave an amplitude that is not finite for step {}", n);
  };
  trial.list_sources(note, only);
  const auto count = std::ssize(highs_);
  std::vector<double> sums(projections_.size());
  std::ranges::transform(projections_, sums.begin(), &Projection::sum);
  // As a rule all ranks have the same bits.
  std::uint64_t digest = 0;
  for (const auto* list : {&sums, &highs_, &lows_})
    digest = base::checksum(std::as_bytes(std::span(*list)), digest);
  std::array bits{digest, ~digest};
  if (!complaint.empty()) bits.fill(UINT64_MAX);
  comm.start_all_reduce(std::span<std::uint64_t>(bits), MPI_BOR).wait();
  if (bits[0] == ~bits[1]) return;

  comm.refuse_together(complaint);
  comm.start_all_reduce(std::span(sums), MPI_MAX).wait();
  const bool as_many = comm.all_reduce(count, MPI_MAX) == count;
  const auto odd_step = as_many ? first_departure(projections_, sums) : 0;
  comm.refuse_together(
      odd_step
          ? fmt::format("sources gave other amplitudes for step {} on rank {} than on another. "
                        "Every rank must give all of them, and apply those that it holds",
                        *odd_step, comm.rank())
          : "");
  // Their last digits may depend on the CPU. MPI would reduce a long list in a ring of all ranks.
  comm.broadcast(highs_, 0);
  comm.broadcast(lows_, 0);
}

bool Amplitudes::forces_anyway() const {
  trial_->from_rest([this] { trial_->advance(std::vector<double>(highs_.size())); });
  return !trial_->state().at_rest();
}

std::uint64_t Amplitudes::fire_all() const {
  std::vector<double> ranges(highs_.size());
  std::ranges::transform(highs_, lows_, ranges.begin(), std::minus{});
  trial_->from_rest([&] { trial_->advance(ranges); });
  return trial_->subject().certificates->key_on_any_ranks(
      share_of_digest(trial_->state()), {Certificates::key_of(projections_, scales())});
}

bool Amplitudes::only_add(const LocalSteps& steps, double probe_energy) const {
  if (empty()) return true;
  // Neither they nor their sum is a simple fraction, which a periodic function could match.
  constexpr double kOfHighs = 0.618034;
  constexpr double kOfLows = 0.145898;
  const std::vector<double> none(highs_.size());
  std::vector<double> mixed(highs_.size());
  std::ranges::transform(highs_, lows_, mixed.begin(),
                         [](double high, double low) { return kOfHighs * high + kOfLows * low; });
  // The real steps come first, since a source may keep what it receives when it first fires.
  const std::vector<Term> mix{{1, 0, mixed}, {-kOfHighs, 0, highs_}, {-kOfLows, 0, lows_}};
  bool is_linear = false;
  trial_->stage(
      "mix", [&] { is_linear = cancel(steps, mix, kFloatShare); }, is_linear);
  if (!is_linear || !each_acts(steps)) return false;

  const double loud = steps.loud();
  const auto unforced = digest(steps, loud, none);
  const auto adds = [&](const std::vector<double>& amplitudes) {
    const std::vector<Term> terms{{1, loud, amplitudes}, {-1, loud, none}, {-1, 0, amplitudes}};
    const double share = round_off_share(trial_->subject().precision) / 4;
    return digest(steps, loud, amplitudes) == unforced ||
           cancel_at_each_node(steps, terms, share, probe_energy) ||
           cancel(steps, terms, share, true) || cancel(steps, terms, share);
  };
  return adds(highs_) && adds(lows_);
}

std::uint64_t Amplitudes::own_digest(const LocalSteps& steps, double probe,
                                     std::span<const double> amplitudes) const {
  steps.load_probe(probe);
  return steps.take(probe, [&] { trial_->advance(amplitudes); }).digest;
}

std::uint64_t Amplitudes::digest(const LocalSteps& steps, double probe,
                                 std::span<const double> amplitudes) const {
  return trial_->subject().comm->all_reduce(own_digest(steps, probe, amplitudes), MPI_BXOR);
}

// One that does nothing at its extreme, as the time would, may do anything in between.
bool Amplitudes::each_acts(const LocalSteps& steps) const {
  const std::vector<double> none(highs_.size());
  // Such a one is most likely at either end of a long list, which a short run cannot test whole.
  const std::size_t at_each_end =
      std::max<std::size_t>(projections_.size() / 400, none.size() > 8 ? 2 : 4);
  // A run may end in the far tail of a late wavelet, which rounds to nothing.
  const double largest = std::max(std::ranges::max(highs_), -std::ranges::min(lows_));
  const double tail = 1e-20 * std::min(largest, 1.0);
  std::vector<std::size_t> chosen;
  for (std::size_t i = 0; i < none.size(); ++i) {
    if (highs_[i] - lows_[i] > tail && (i < at_each_end || i + at_each_end >= none.size()))
      chosen.push_back(i);
  }
  // A digest also depends on the ranks' seats, so each start compares only its own.
  std::optional<std::uint64_t> unforced;
  const auto find_idle = [&](std::size_t first, std::size_t end) {
    if (!unforced) unforced = own_digest(steps, steps.faint(), none);
    std::vector<std::uint64_t> changes;
    for (const std::size_t i : std::span(chosen).subspan(first, end - first)) {
      auto alone = none;
      alone[i] = highs_[i] > -lows_[i] ? highs_[i] : lows_[i];
      changes.push_back(own_digest(steps, steps.faint(), alone) ^ *unforced);
    }
    trial_->subject().comm->start_all_reduce(std::span(changes), MPI_BOR).wait();
    std::erase_if(changes, [](std::uint64_t change) { return change != 0; });
    return changes;
  };
  return trial_->stage_each("each acts", chosen.size(), find_idle).empty();
}

// The energy of round-off sends as much as a step. So each value is held to the limit, apart from
// an offset, whose energy sends next to nothing.
bool Amplitudes::cancel_at_each_node(const LocalSteps& steps, const std::vector<Term>& terms,
                                     double share, double probe_energy) const {
  State& state = trial_->state();
  std::vector<double> most;
  for (const Term& term : terms) {
    const auto sum = most.empty() ? std::nullopt : std::optional(trial_->copy_state());
    steps.load_probe(term.probe);
    if (!sum) most = state.largest();
    steps.locally(term.probe, [&] { trial_->advance(term.amplitudes); });
    if (!sum) std::ranges::transform(most, state.largest(), most.begin(), std::ranges::min);
    state.scale(term.factor);
    if (sum) sum->add_to_state(1);
  }
  std::vector<double> offsets(state.size());
  state.for_each([&](auto values, std::size_t array) {
    offsets[array] = std::accumulate(values.begin(), values.end(), 0.0) /
                     static_cast<double>(volume(state[array].grid));
  });
  trial_->subject().comm->start_all_reduce(std::span(offsets), MPI_SUM).wait();
  const auto shift = [&](double sign) {
    state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
      for (T& value : values) value = static_cast<T>(value + sign * offsets[array]);
    });
  };
  shift(-1);
  // No value of the probe is under half of its largest.
  const auto is_small = [=](double left, double size) { return left <= share * size / 2; };
  if (!std::ranges::equal(state.largest(), most, is_small)) return false;
  state.set_zero();
  shift(1);
  return is_energy_within(terms.front().probe, share * share * probe_energy / 16);
}

// A transform spreads round-off over the grid, so its exact energy sends as much as a step.
bool Amplitudes::is_energy_within(double amplitude, double most) const {
  return (trial_->has_dear_exact_route() &&
          std::abs(trial_->rough_energy(amplitude)) <= most / 2) ||
         trial_->energy(amplitude) <= most;
}

// By the energy, so that a solver may reset a mode that has none, such as a mean. An array that the
// energy leaves out shows in it a step later.
bool Amplitudes::cancel(const LocalSteps& steps, const std::vector<Term>& terms, double share,
                        bool locally) const {
  double amplitude = 1;
  double most = 0;
  double limit = 0;
  const auto add_up = [&](double scale) {
    std::optional<StateCopy> sum;
    for (const Term& term : terms) {
      if (&term != terms.data()) sum.emplace(trial_->copy_state());
      std::vector<double> amplitudes = term.amplitudes;
      for (double& one : amplitudes) one *= scale;
      const auto step = [&] {
        steps.load_probe(scale * term.probe);
        trial_->advance(amplitudes);
      };
      if (locally) {
        steps.locally(term.probe, step);
      } else {
        term.probe == 0 ? trial_->exchanger().expect_zeros(step) : step();
      }
      trial_->state().scale(term.factor);
      if (sum) sum->add_to_state(1);
      if (sum || scale != 1) continue;
      const double squares =
          trial_->subject().comm->all_reduce(steps.projection().squares, MPI_SUM);
      amplitude = std::isnormal(squares) ? power_of_two_above(std::sqrt(squares))
                                         : std::max(term.probe, 1.0);
      limit = share * amplitude_in_energy(steps);
      most = share * share * trial_->first_energy(amplitude);
    }
  };
  add_up(1);
  if (has_local_term(steps, limit, add_up) || !is_energy_within(amplitude, most)) return false;
  if (!steps.has_arrays_without_energy()) return true;
  const std::vector<double> none(highs_.size());
  trial_->advance(none);
  const auto add_up_and_go_on = [&](double scale) {
    add_up(scale);
    trial_->advance(none);
  };
  return !has_local_term(steps, 2 * limit, add_up_and_go_on) &&
         trial_->energy(amplitude) <= 4 * most;
}

std::vector<std::uint8_t> Amplitudes::scales() const {
  std::vector<std::uint8_t> scales(highs_.size());
  std::ranges::transform(highs_, lows_, scales.begin(), [](double high, double low) {
    const double peak = std::max(high, -low);
    return peak > 0 ? std::clamp(128 + std::ceil(std::log2(peak) / 2), 1.0, 255.0) : 0;
  });
  return scales;
}

StepProjections Amplitudes::mark_amplitudes(Trial& trial, std::span<const std::uint8_t> scales) {
  std::vector<Projection> sources(trial.subject().last_step);
  const AmplitudeMarks marks(scales);
  std::ignore = Amplitudes(trial, [&](std::int64_t n, std::span<const double> amplitudes) {
    sources[n] = marks.of(amplitudes);
  });
  return {std::move(sources)};
}

StepProjections Amplitudes::mark(const LocalSteps& steps, std::span<const std::uint8_t> scales,
                                 const StoredSums& stored) const {
  const auto own = this->scales();
  std::vector<double> units(own.size(), 1);
  for (std::size_t i = 0; i < units.size() && !scales.empty(); ++i)
    units[i] = unit_of_scale(i < scales.size() && scales[i] > 0 ? scales[i] : own[i]);
  // A wavelet's far tail is no onset, or a later shot could not be added. 0.3 took it for one.
  const double tail = scales.empty() ? 0 : 0.618e-7;
  std::vector<Projection> sources(projections_.size());
  std::vector<std::int64_t> onsets(own.size(), kNever);
  const auto weights = weights_of_sources(own.size());
  const auto note = [&](std::int64_t n, std::span<const double> amplitudes) {
    const auto known = amplitudes.first(std::min(units.size(), amplitudes.size()));
    base::for_each_nonzero(known, [&](std::size_t i, double amplitude) {
      sources[n].add(weights[i], amplitude / units[i]);
      if (std::abs(amplitude) > tail * units[i]) onsets[i] = std::min(onsets[i], n);
    });
  };
  const auto list = [&] {
    if (!empty()) trial_->list_sources(note, only_);
    trial_->subject().comm->broadcast(onsets, 0);
  };
  trial_->stage("list", list, sources, onsets);
  auto tests = weights_of_sources(own.size());
  for (std::size_t i = 0; i < tests.size(); ++i) tests[i] *= std::max(units[i], kLeastUnit);
  auto answers = project_onsets(steps, onsets, tests);
  const bool are_known = !stored.lone_sources.empty() &&
                         trial_->subject().comm->all(show_lone_sources(answers, stored));
  return {std::move(sources), std::move(answers),
          project_lone_sources(steps, units, onsets,
                               are_known ? stored.lone_sources : std::span<const double>()),
          group_onsets(onsets)};
}

// In a step's sum, a loud source hides a faint one, which may be all that a receiver hears. Each
// takes a step of its own here, so a long list is not taken whole.
std::vector<LoneSource> Amplitudes::project_lone_sources(const LocalSteps& steps,
                                                         std::span<const double> units,
                                                         std::span<const std::int64_t> onsets,
                                                         std::span<const double> known) const {
  const auto chosen = first_in_company(onsets);
  if (chosen.empty()) return {};
  const auto fire = [&](std::size_t i) {
    std::vector<double> amplitudes(onsets.size());
    amplitudes[chosen[i]] = std::max(units[chosen[i]], kLeastUnit);
    trial_->advance(amplitudes);
  };
  std::vector<Projection> answers;
  for (const double sum : known) answers.push_back({sum});
  if (answers.size() != chosen.size()) answers = steps.project_in_stages(chosen.size(), fire);
  std::vector<LoneSource> lone;
  for (std::size_t i = 0; i < chosen.size(); ++i) lone.push_back({onsets[chosen[i]], answers[i]});
  return lone;
}

}  // namespace sbx::run
