#include "verify/source_marks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <set>

#include "base/square.hpp"
#include "verify/amplitudes.hpp"
#include "verify/input_forms.hpp"

namespace sbx::run {
namespace {

constexpr const char* kSumsField = "sbx.identity.amplitudes";
constexpr const char* kPartsField = "sbx.identity.step_parts";
constexpr const char* kTilesField = "sbx.identity.places";
/// A step's sum is fine enough for so many sources, and for so many nodes as loud as the loudest.
constexpr std::int64_t kFewSources = 16;
constexpr double kFewNodes = 64;
/// For each tile and shot. A source that moves within its tile may leave one of them as it was.
constexpr std::int64_t kSums = 2;

/// A test step from rest.
struct Shot {
  std::size_t place = 0;  ///< In `SourceMarks::steps`.
  std::size_t group = 0;  ///< See `Firings::of_source`.
  /// If it is not 0, the group's sources all get this scale, so that none is faint.
  std::uint8_t scale = 0;
};

std::vector<Shot> shots_of(const SourceMarks& marks, const Firings& firings,
                           std::span<const std::uint8_t> scales) {
  const auto& firsts = firings.first_onsets;
  std::vector<std::set<std::uint8_t>> of_group(firsts.size() + 2);
  for (std::size_t i = 0; i < std::min(firings.of_source.size(), scales.size()); ++i)
    of_group[firings.of_source[i]].insert(scales[i]);
  std::vector<Shot> shots;
  for (std::size_t place = 0; place < marks.steps.size(); ++place) {
    const std::size_t group = std::ranges::find(firsts, marks.steps[place]) - firsts.begin() + 1;
    shots.push_back({place, group});
    const auto& own = of_group[group];
    if (!own.empty() && *own.rbegin() > *own.begin() + 1)
      shots.push_back({place, group, *own.rbegin()});
  }
  return shots;
}

/// The last step of the group that begins in step `first`. A step with no group stands alone.
std::int64_t last_of_group(const Firings& firings, std::int64_t first) {
  const auto found = std::ranges::find(firings.first_onsets, first);
  if (found == firings.first_onsets.end()) return first;
  return firings.last_onsets[found - firings.first_onsets.begin()];
}

/// Of the `group` from 1, or of all for 0.
void fire(Trial& trial, const Firings& firings, std::span<const std::uint8_t> scales,
          std::size_t group, std::uint8_t scale) {
  std::vector<double> amplitudes(trial.sources(0).size());
  for (std::size_t i = 0; i < std::min(amplitudes.size(), firings.of_source.size()); ++i) {
    if (firings.of_source[i] == 0 || (group != 0 && firings.of_source[i] != group)) continue;
    const double unit = unit_of_scale(scale != 0 ? scale : scales[i]);
    amplitudes[i] = weight_of_source(i) * std::max(unit, kLeastUnit);
  }
  trial.from_rest([&] { trial.advance(amplitudes); });
}

void take_shot(Trial& trial, const SourceMarks& marks, const Firings& firings,
               std::span<const std::uint8_t> scales, const Shot& shot) {
  if (!firings.of_source.empty()) return fire(trial, firings, scales, shot.group, shot.scale);
  trial.from_rest([&] { trial.step(marks.steps[shot.place]); });
}

bool counts(const SourceMarks& marks, const Identity& identity, std::size_t array) {
  return identity.sizes[array] > 0 && marks.roles[array] != 1;
}

/// The sums of this rank's tiles, and then their squares.
std::vector<std::array<double, kSums + 1>> sum_tiles(const Tiling& tiling, const SourceMarks& marks,
                                                     const Identity& identity) {
  return tiling.sum<kSums + 1>([&](std::size_t array) { return counts(marks, identity, array); },
                               [](double value, double weight) {
                                 const double other =
                                     weight_of(scramble(std::bit_cast<std::uint64_t>(weight)));
                                 return std::array{weight * value, other * value, value * value};
                               });
}

/// The highest of those of the arrays with energy, each over its array's size.
double highest_with_energy(std::span<const double> values, const SourceMarks& marks,
                           const Identity& identity) {
  double highest = 0;
  for (std::size_t array = 0; array < values.size(); ++array) {
    if (marks.roles[array] == 0 && identity.sizes[array] > 0)
      highest = std::max(highest, values[array] / identity.sizes[array]);
  }
  return highest;
}

/// An array may hold nothing but another's round-off, so none counts for less than those.
std::vector<double> levelled(std::vector<double> values, const SourceMarks& marks,
                             const Identity& identity) {
  const double highest = highest_with_energy(values, marks, identity);
  for (std::size_t array = 0; array < values.size(); ++array)
    values[array] = std::max(values[array], highest * identity.sizes[array]);
  return values;
}

/// Sets `strongest` from the state, and returns whether it is louder than `few_nodes` of that.
bool is_wide(Trial& trial, const Identity& identity, SourceMarks& marks, double few_nodes) {
  marks.strongest = highest_with_energy(trial.state().largest(), marks, identity);
  double nodes = 0;
  trial.state().for_each([&](auto values, std::size_t array) {
    if (marks.roles[array] != 0 || !(identity.sizes[array] * marks.strongest > 0)) return;
    const double unit = 1 / (identity.sizes[array] * marks.strongest);
    for (const double value : values) nodes += base::square(unit * value);
  });
  return trial.subject().comm->all_reduce(nodes, MPI_SUM) > few_nodes;
}

/// Of a `step(n)`: the first loud one, the loudest, and some more. Rank 0's count.
std::vector<std::int64_t> loud_steps(const comm::Communicator& comm,
                                     std::span<const Projection> sources, std::int64_t loudest) {
  constexpr std::size_t kSteps = 15;
  std::vector<std::int64_t> loud;
  for (std::int64_t n = 0; n < std::ssize(sources); ++n) {
    if (sources[n].squares >= 1e-2 * sources[loudest].squares) loud.push_back(n);
  }
  std::set steps{loudest};
  for (std::size_t i = 0; i < kSteps && !loud.empty(); ++i)
    steps.insert(loud[i * loud.size() / kSteps]);
  std::vector chosen(steps.begin(), steps.end());
  comm.broadcast(chosen, 0);
  return chosen;
}

/// The first onsets of the groups in which an onset's sum could hide a source. Rank 0's count.
std::vector<std::int64_t> wide_groups(const comm::Communicator& comm, const StepProjections& marks,
                                      double most_squares) {
  std::vector<std::int64_t> firsts = marks.firings.first_onsets;
  std::erase_if(firsts, [&](std::int64_t first) {
    const auto group = std::span(marks.answers).first(last_of_group(marks.firings, first) + 1);
    return std::ranges::none_of(group.subspan(first), [&](const Projection& onset) {
      return onset.squares > most_squares;
    });
  });
  comm.broadcast(firsts, 0);
  return firsts;
}

/// Whether a tile of the state is further from `then` than round-off and a faint source could take
/// it. `share` is for the tile's own values, and `spread` for what a transform brings from others.
bool has_moved(Trial& trial, const Identity& stored, std::span<const double> then,
               std::size_t stride, double share, double spread) {
  const SourceMarks& marks = stored.source_marks.value();
  const comm::Communicator& comm = *trial.subject().comm;
  const Tiling tiling(comm, trial.state());
  const auto tiles = sum_tiles(tiling, marks, stored);
  const auto array_at = [&](std::int64_t i) { return tiling.array_of(tiling.portion().first + i); };
  std::vector<double> means(tiling.arrays());
  std::vector<double> loudest(tiling.arrays());
  for (std::int64_t i = 0; i < std::ssize(tiles); ++i) {
    const std::size_t array = array_at(i);
    means[array] += tiles[i][kSums] / static_cast<double>(tiling.tiles_of(array));
    loudest[array] = std::max(loudest[array], std::sqrt(tiles[i][kSums]));
  }
  comm.start_all_reduce(std::span(means), MPI_SUM).wait();
  comm.start_all_reduce(std::span(loudest), MPI_MAX).wait();
  loudest = levelled(loudest, marks, stored);
  const auto largest = levelled(trial.state().largest(), marks, stored);
  bool is_other = false;
  for (std::int64_t i = 0; i < std::ssize(tiles); ++i) {
    const std::size_t array = array_at(i);
    const double most = kFloatShare / 2 * largest[array] + spread * loudest[array] +
                        share * std::sqrt(tiles[i][kSums] + means[array]);
    for (std::size_t k = 0; k < kSums; ++k)
      is_other |= differ(tiles[i].at(k), then[i * stride + k], most);
  }
  return comm.any(is_other);
}

Field<double> tiles_row(const Subject& subject, std::vector<double>& numbers, std::size_t shots) {
  const Portion portion = Tiling(*subject.comm, *subject.state).portion();
  const auto each = kSums * static_cast<std::int64_t>(shots);
  numbers.resize(each * portion.count);
  return kept_row(kTilesField, numbers, each * portion.first, each * portion.total);
}

Field<double> sums_row(const Portion& portion, std::vector<double>& numbers) {
  numbers.resize(2 * portion.count);
  return kept_row(kSumsField, numbers, 2 * portion.first, 2 * portion.total);
}

/// Rank 0 has them all.
Field<double> parts_row(const Subject& subject, const Identity& identity,
                        std::vector<double>& numbers) {
  const auto total = identity.projected_steps * static_cast<std::int64_t>(StepParts::kCount);
  numbers.resize(subject.comm->rank() == 0 ? total : 0);
  return kept_row(kPartsField, numbers, 0, total);
}

/// Whether a store has the `StepParts` of each step.
bool has_parts(const Identity& identity) {
  return !identity.by_amplitudes && identity.source_marks.value().strongest > 0;
}

}  // namespace

std::int64_t find_suspects(const Identity& stored, const StepProjections& now,
                           std::span<const double> sums, std::int64_t end) {
  if (!stored.source_marks) return 0;
  const SourceMarks& marks = *stored.source_marks;
  std::int64_t suspects = 0;
  const auto has_other_sum = [&](std::int64_t first, std::int64_t last, double of_norm) {
    bool has = false;
    for (std::int64_t n = first; n < last; ++n) {
      const auto& [sum, squares, unused] = now.sources[n];
      has |= differ(sum, sums[n], kFloatShare / 10 + of_norm * std::sqrt(squares));
    }
    return has;
  };
  // A source's sums hold any edit of the steps to come, so then round-off alone must not lead
  // there.
  const auto all = std::min(stored.projected_steps, std::ssize(now.sources));
  if (marks.sources > 0 &&
      has_other_sum(0, end, has_other_sum(end, all, kFloatShare / 10) ? kFloatShare / 10 : 0))
    suspects = 1;
  const auto& places = stored.by_amplitudes ? now.answers : now.sources;
  const auto then = sums.subspan(stored.by_amplitudes ? stored.projected_steps : 0);
  for (std::int64_t n = 0; has_parts(stored) && n < std::min(end, std::ssize(now.parts)); ++n) {
    if (differ(places[n].sum, then[n], kFloatShare / 100 * marks.strongest)) suspects = 1;
  }
  const Firings firings = stored.firings.value_or(Firings{});
  for (int bit = 1; const std::int64_t first : marks.steps) {
    // A group's tiles say nothing of its past once a source that is yet to fire has been edited.
    const std::int64_t last = last_of_group(firings, first);
    bool is_suspect = false;
    bool is_edited = last >= all;
    for (std::int64_t n = first; n <= last && !is_edited && !places.empty(); ++n) {
      const auto& [sum, squares, unused] = places[n];
      is_suspect |= n < end && differ(sum, then[n], kFloatShare / 100 * marks.strongest);
      is_edited = n >= end && differ(sum, then[n], kFloatShare * std::sqrt(squares));
    }
    if (is_suspect && !is_edited) suspects |= std::int64_t{1} << bit;
    ++bit;
  }
  return suspects;
}

std::string describe_moved_source(const Identity& stored, std::int64_t first, std::int64_t last) {
  const std::string when = last > first ? fmt::format("in steps {} to {}", first, last)
                                        : fmt::format("at step {}", first);
  return fmt::format("its sources {}{} acted otherwise, as when one has moved",
                     stored.by_amplitudes ? "that fired first " : "", when);
}

void mark_sources(Trial& trial, const Identity& identity, Signature& signature) {
  const bool by_amplitudes = signature.amplitudes_suffice;
  const auto& of_steps = by_amplitudes ? signature.of_amplitudes : signature.of_sweep;
  if (!of_steps || !signature.recipe || identity.amplitude == 0) return;
  SourceMarks& marks = signature.source_marks;
  const Firings& firings = of_steps->firings;
  if (by_amplitudes && std::ssize(signature.scales) > kFewSources)
    marks.sources = std::ssize(signature.scales);
  marks.roles = signature.recipe->outputs;
  const comm::Communicator& comm = *trial.subject().comm;
  const auto& sources = of_steps->sources;
  const auto loudest = std::ranges::max_element(sources, {}, &Projection::squares);
  const std::int64_t n =
      comm.all_reduce(loudest->squares > 0 ? loudest - sources.begin() : -1, MPI_MAX);
  if (n < 0) return;
  by_amplitudes ? fire(trial, firings, signature.scales, 0, 0)
                : trial.from_rest([&] { trial.step(n); });
  // A sum's slack grows with its root. Once not every source of a sum is fired alone, it must stay
  // that of the strongest node.
  const double few_nodes = of_steps->lone_sources.size() >= kMostLoneSources ? 1 : kFewNodes;
  if (!is_wide(trial, identity, marks, few_nodes)) return;

  marks.steps = by_amplitudes
                    ? wide_groups(comm, *of_steps, few_nodes * base::square(marks.strongest))
                    : loud_steps(comm, sources, n);
  const auto shots = shots_of(marks, firings, signature.scales);
  const Tiling tiling(comm, trial.state());
  signature.source_tiles.resize(kSums * shots.size() * tiling.portion().count);
  for (std::size_t shot = 0; shot < shots.size(); ++shot) {
    take_shot(trial, marks, firings, signature.scales, shots[shot]);
    for (std::size_t i = 0; const auto& sums : sum_tiles(tiling, marks, identity))
      std::copy_n(sums.begin(), kSums,
                  &signature.source_tiles[kSums * (i++ * shots.size() + shot)]);
  }
}

void keep_source_marks(const Subject& subject, const Signature& signature, Identity& identity) {
  const SourceMarks& marks = identity.source_marks.emplace(signature.source_marks);
  if (marks.sources > 0) {
    const SourceSums& sums = signature.source_sums;
    std::vector<double> numbers;
    for (std::size_t i = 0; i < sums.plain.size(); ++i)
      numbers.insert(numbers.end(), {sums.weighted[i].sum, sums.plain[i]});
    subject.checkpointer->keep(sums_row(sums.portion, numbers));
  }
  const auto& of_steps = signature.like(identity);
  if (!marks.steps.empty()) {
    auto numbers = signature.source_tiles;
    const auto shots = shots_of(marks, of_steps.value().firings, signature.scales);
    subject.checkpointer->keep(tiles_row(subject, numbers, shots.size()));
  }
  if (!has_parts(identity)) return;
  std::vector<double> parts;
  for (const StepParts& step : of_steps.value().parts)
    parts.insert(parts.end(), step.sums.begin(), step.sums.end());
  subject.checkpointer->keep(parts_row(subject, identity, parts));
}

StoredSourceMarks::StoredSourceMarks(const Subject& subject, const Identity& stored,
                                     std::uint64_t suspects)
    : stored_(&stored), marks_(&stored.source_marks.value()), suspects_(suspects) {
  if (suspects % 2 != 0) {
    subject.checkpointer->recall(stored.by_amplitudes
                                     ? sums_row({*subject.comm, marks_->sources}, sums_)
                                     : parts_row(subject, stored, sums_));
  }
  if (suspects < 2) return;
  const auto shots = shots_of(*marks_, stored.firings.value_or(Firings{}), stored.scales);
  subject.checkpointer->recall(tiles_row(subject, tiles_, shots.size()));
}

// The amplitudes of a `step(n)` are its own, with the round-off that those of its loudest step
// have.
void StoredSourceMarks::compare(Trial& trial, const Signature& signature, std::int64_t steps_done,
                                Comparison& found) const {
  const Subject& subject = trial.subject();
  const Firings firings = stored_->firings.value_or(Firings{});
  const auto shots = shots_of(*marks_, firings, stored_->scales);
  const double spread =
      std::max(64 * subject.precision, std::min(signature.source_round_off, subject.tolerance / 4));
  const double share = stored_->by_amplitudes ? kInputShare : kFloatShare;
  for (std::size_t shot = 0; shot < shots.size(); ++shot) {
    if ((suspects_ >> (shots[shot].place + 1)) % 2 == 0) continue;
    take_shot(trial, *marks_, firings, stored_->scales, shots[shot]);
    const auto then = std::span(tiles_).subspan(std::min(kSums * shot, tiles_.size()));
    if (!has_moved(trial, *stored_, then, kSums * shots.size(), share, spread)) continue;
    const std::int64_t first = marks_->steps[shots[shot].place];
    const std::int64_t last = last_of_group(firings, first);
    found.difference = describe_moved_source(*stored_, first, last);
    found.may_be_to_come = last >= steps_done;
    return;
  }
  if (suspects_ % 2 == 0) return;
  stored_->by_amplitudes ? compare_amplitudes(trial, steps_done, found)
                         : compare_parts(subject, signature, steps_done, found);
}

// The parts are of the arrays with energy, which another energy function may count otherwise.
void StoredSourceMarks::compare_parts(const Subject& subject, const Signature& signature,
                                      std::int64_t steps_done, Comparison& found) const {
  const auto has_energy = [](std::uint8_t role) { return role == 0; };
  if (!signature.recipe ||
      !std::ranges::equal(signature.recipe->outputs, marks_->roles, {}, has_energy, has_energy))
    return;
  const auto& parts =
      (signature.as_stored ? signature.as_stored : signature.of_sweep).value().parts;
  const auto end = std::min({steps_done, stored_->projected_steps, std::ssize(parts)});
  std::vector<StepParts::Sums> then(sums_.size() / StepParts::kCount);
  StepParts::Sums peaks{};
  for (std::size_t i = 0; i < sums_.size(); ++i) {
    const std::size_t part = i % StepParts::kCount;
    then[i / StepParts::kCount][part] = sums_[i];
    peaks[part] = std::max(peaks[part], std::abs(sums_[i]));
  }
  std::int64_t n = then.empty() ? end : 0;
  const double strongest = std::max(marks_->strongest, drowned_by_the_sweep(subject) / kFloatShare);
  while (n < end && !parts[n].has_odd_part(then[n], peaks, strongest)) ++n;
  n = subject.comm->all_reduce(n, MPI_MIN);
  if (n < end) found.difference = describe_moved_source(*stored_, n, n);
}

// A shorter run may have no amplitudes for all the steps that the store has summed.
void StoredSourceMarks::compare_amplitudes(Trial& trial, std::int64_t steps_done,
                                           Comparison& found) const {
  const Subject& subject = trial.subject();
  if (subject.last_step < stored_->projected_steps) return;
  SourceSums now(*subject.comm, marks_->sources);
  trial.list_sources([&](std::int64_t n, std::span<const double> amplitudes) {
    if (n < stored_->projected_steps) now.add(n, amplitudes);
  });
  std::int64_t first = marks_->sources;
  for (std::int64_t i = 0; i < now.portion.count; ++i) {
    const std::int64_t source = now.portion.first + i;
    const std::uint8_t scale = stored_->scales.at(source);
    const auto most = [&](double size) { return kFloatShare * (unit_of_scale(scale) + size); };
    if (scale > 0 &&
        (differ(now.weighted[i].sum, sums_[2 * i], most(std::sqrt(now.weighted[i].squares))) ||
         differ(now.plain[i], sums_[2 * i + 1], most(now.plain[i]))))
      first = std::min(first, source);
  }
  first = subject.comm->all_reduce(first, MPI_MIN);
  if (first == marks_->sources) return;
  found.difference = fmt::format("its source {}, counted from 0, had other amplitudes", first);
  found.may_be_to_come = steps_done < stored_->projected_steps;
}

}  // namespace sbx::run
