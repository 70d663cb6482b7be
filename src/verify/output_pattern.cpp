#include "verify/output_pattern.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "verify/local_steps.hpp"

namespace sbx::run {
namespace {

constexpr const char* kField = "sbx.identity.outputs";
constexpr const char* kSumsField = "sbx.identity.output_sums";

/// What a step has left in an array. From `first_kind` on, steps with one code left the same bits.
enum Code : std::uint8_t { nothing, faint, something, first_kind };
constexpr std::size_t kCodes = 256;
/// Under this share of the loudest step's norm, a value may underflow on other ranks.
constexpr double kFaint = 1e-3;
constexpr double kHarmless = 1e-3;
/// With fewer, two steps may leave the same bits by chance.
constexpr std::uint64_t kLeastValues = 4;

/// For each of the `outputs` and each step. `order` counts the values that are not 0.
std::vector<std::vector<Swept>> sweep(const LocalSteps& steps,
                                      std::span<const std::uint32_t> outputs, double amplitude,
                                      const LocalSteps::Step& load) {
  Trial& trial = steps.trial();
  const std::size_t count = outputs.size();
  std::optional<std::size_t> taken;
  const auto all = steps.take_each(trial.subject().last_step * count, [&](std::size_t i) {
    if (std::exchange(taken, i / count) != i / count) {
      load();
      steps.locally(amplitude, [&] { trial.step(static_cast<std::int64_t>(i / count)); });
    }
    const std::size_t array = outputs[i % count];
    return trial.state().visit(array, [&](auto values) {
      const auto set = std::ranges::count_if(values, [](auto value) { return value != 0; });
      return Swept{base::checksum(std::as_bytes(values), trial.subject().comm->rank()),
                   static_cast<std::uint64_t>(set), steps.projection(array, amplitude)};
    });
  });
  std::vector<std::vector<Swept>> rows(count);
  for (std::size_t i = 0; i < all.size(); ++i) rows[i % count].push_back(all[i]);
  return rows;
}

/// The array was filled with these squares, if they drown what a step may add to it. The commonest
/// kinds get a code of their own.
std::vector<std::uint8_t> encode(std::span<const Swept> row, double filled) {
  const double floor = std::pow(kFaint, 4) * filled;
  double most = filled;
  for (const Swept& step : row) {
    if (std::isfinite(step.projection.squares)) most = std::max(most, step.projection.squares);
  }
  std::vector<std::uint8_t> codes(row.size());
  std::map<std::uint64_t, std::vector<std::size_t>> by_digest;
  for (std::size_t n = 0; n < row.size(); ++n) {
    const double squares = row[n].projection.squares;
    if (squares <= floor) continue;
    codes[n] = std::isfinite(squares) && squares >= kFaint * kFaint * most ? something : faint;
    if (codes[n] == something && row[n].order >= kLeastValues)
      by_digest[row[n].digest].push_back(n);
  }
  std::vector<std::vector<std::size_t>> kinds;
  for (auto& [digest, members] : by_digest) {
    if (members.size() > 1) kinds.push_back(std::move(members));
  }
  std::ranges::sort(kinds, std::greater(),
                    [](const auto& kind) { return std::pair(kind.size(), ~kind.front()); });
  for (std::size_t kind = 0; kind < std::min(kinds.size(), kCodes - first_kind); ++kind) {
    for (const std::size_t n : kinds[kind]) codes[n] = static_cast<std::uint8_t>(first_kind + kind);
  }
  return codes;
}

/// The first of `then` that the present steps contradict, or their number.
std::size_t first_contradiction(std::span<const std::uint8_t> then,
                                std::span<const std::uint8_t> now,
                                std::span<const Projection> projections) {
  std::array<const Projection*, kCodes> first_of_kind{};
  for (std::size_t n = 0; n < then.size(); ++n) {
    if (std::min(then[n], now[n]) == nothing && std::max(then[n], now[n]) >= something) return n;
    if (then[n] < first_kind) continue;
    const Projection*& first = first_of_kind.at(then[n]);
    if (first == nullptr) first = &projections[n];
    if (differ(first->sum, projections[n].sum, kHarmless * std::sqrt(first->squares))) return n;
  }
  return then.size();
}

double norm_of(const Projection& step) { return std::sqrt(step.squares); }

const Projection& loudest_of(std::span<const Projection> steps) {
  return *std::ranges::max_element(steps, {}, &Projection::squares);
}

/// Whether each step has left a multiple of the same values.
bool are_multiples(std::span<const Projection> steps) {
  const Projection& loudest = loudest_of(steps);
  return std::ranges::all_of(steps, [&](const Projection& step) {
    return std::abs(std::abs(step.sum) * norm_of(loudest) -
                    std::abs(loudest.sum) * norm_of(step)) <= kFloatShare * loudest.squares;
  });
}

/// The first step that has another weight than it had, or their number. The sums depend on the
/// local copies, so either those are shown to be the same, or they only scale all steps alike.
std::size_t first_other_weight(std::span<const Projection> then, std::span<const Projection> now,
                               bool has_moved, bool has_many) {
  const auto is_finite = [](const Projection& step) { return std::isfinite(step.squares); };
  if (then.empty() || !std::ranges::all_of(then, is_finite) || !std::ranges::all_of(now, is_finite))
    return then.size();
  const double most = norm_of(loudest_of(then));
  const double present_most = norm_of(loudest_of(now));
  bool has_same_copies = false;
  for (std::size_t n = 0; n < then.size() && !has_moved; ++n) {
    const double apart =
        std::abs(then[n].sum - now[n].sum) + std::abs(norm_of(then[n]) - norm_of(now[n]));
    has_same_copies |= apart < kFloatShare * norm_of(then[n]);
  }
  if (!has_same_copies &&
      !(has_many && present_most > 0 && are_multiples(then) && are_multiples(now)))
    return then.size();
  const double factor = has_same_copies ? 1 : most / present_most;
  for (std::size_t n = 0; n < then.size(); ++n) {
    if (differ(norm_of(then[n]), factor * norm_of(now[n]), kHarmless * most) ||
        (has_same_copies && differ(then[n].sum, now[n].sum, 10 * kHarmless * most)))
      return n;
  }
  return then.size();
}

}  // namespace

// A linear step bears a probe that drowns its sources. In any other, a threshold may be passed on
// some boxes or by some probes, and not by others.
OutputPattern::OutputPattern(const LocalSteps& steps, const Identity& identity,
                             std::vector<std::uint32_t> outputs, double amplitude) {
  Trial& trial = steps.trial();
  const Subject& subject = trial.subject();
  is_linear_ = identity.source_step.has_value();
  const auto layout = subject.comm->all_reduce(trial.state().layout(), MPI_BXOR);
  shape_ = {std::move(outputs), subject.last_step,
            base::checksum(std::as_bytes(std::span(&amplitude, 1)), layout), true};
  std::vector<double> others = identity.sizes;
  std::vector<double> own(others.size());
  for (const auto array : shape_.arrays) std::swap(own[array], others[array]);

  for (const bool fills_outputs : {false, true}) {
    const double size = fills_outputs && is_linear_ ? steps.loud() : amplitude;
    const auto rows = sweep(steps, shape_.arrays, size, [&] {
      identity.amplitude > 0 ? trial.load_rest() : subject.initial->put_back();
      trial.add_probe(fills_outputs ? own : others, size);
    });
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const auto nodes = static_cast<double>(volume(trial.state()[shape_.arrays[i]].grid));
      std::ranges::copy(encode(rows[i], fills_outputs && is_linear_ ? nodes : 0),
                        std::back_inserter(codes_));
      std::ranges::transform(rows[i], std::back_inserter(projections_), &Swept::projection);
      has_many_.push_back(std::ranges::all_of(rows[i], [](const Swept& step) {
        return step.order == 0 || step.order >= kLeastValues;
      }));
    }
  }
  // The ranks' totals may differ in their last digits.
  subject.comm->broadcast(codes_, 0);
  subject.comm->broadcast(projections_, 0);
}

OutputPattern::OutputPattern(const Subject& subject, PatternShape shape)
    : shape_(std::move(shape)) {
  const auto total = static_cast<std::int64_t>(rows()) * shape_.steps;
  if (total == 0) return;
  std::vector<double> values(subject.comm->rank() == 0 ? total : 0);
  subject.checkpointer->recall(kept_row(kField, values, 0, total));
  codes_.assign(values.begin(), values.end());
  subject.comm->broadcast(codes_, 0);
  if (!shape_.has_sums) return;
  values.resize(2 * values.size());
  subject.checkpointer->recall(kept_row(kSumsField, values, 0, 2 * total));
  for (std::size_t i = 0; i < values.size(); i += 2)
    projections_.push_back({values[i], values[i + 1]});
  subject.comm->broadcast(projections_, 0);
}

bool OutputPattern::is_kept_as(const OutputPattern& stored) const {
  return shape_ == stored.shape_ && codes_ == stored.codes_ &&
         std::ranges::equal(std::as_bytes(std::span(projections_)),
                            std::as_bytes(std::span(stored.projections_)));
}

PatternShape OutputPattern::keep(const Subject& subject) const {
  if (codes_.empty()) return {};
  std::vector<double> values;
  if (subject.comm->rank() == 0) values.assign(codes_.begin(), codes_.end());
  subject.checkpointer->keep(kept_row(kField, values, 0, std::ssize(codes_)));
  values.clear();
  for (const Projection& one : projections_) {
    if (subject.comm->rank() == 0) values.insert(values.end(), {one.sum, one.squares});
  }
  subject.checkpointer->keep(kept_row(kSumsField, values, 0, 2 * std::ssize(codes_)));
  return shape_;
}

std::vector<std::size_t> OutputPattern::written() const {
  std::vector<std::size_t> counts(shape_.steps);
  for (std::size_t i = 0; i < codes_.size() / 2; ++i)
    counts[i % counts.size()] += codes_[i] != nothing ? 1 : 0;
  return counts;
}

std::string OutputPattern::departure(const OutputPattern& stored, const Subject& subject,
                                     std::int64_t steps_done) const {
  const bool has_moved = shape_.layout != stored.shape_.layout;
  if (shape_.arrays != stored.shape_.arrays || (has_moved && !is_linear_)) return "";
  const auto is_blank = [](auto codes) { return std::ranges::max(codes) == nothing; };
  const auto steps =
      static_cast<std::size_t>(std::min({steps_done, shape_.steps, stored.shape_.steps}));
  for (std::size_t number = 0; number < rows(); ++number) {
    // On some boxes, local copies may put only zeros where the step reads what it records.
    if (has_moved && (is_blank(stored.row(stored.codes_, number)) || is_blank(row(codes_, number))))
      continue;
    auto own = first_contradiction(stored.row(stored.codes_, number).first(steps),
                                   row(codes_, number), row(projections_, number));
    if (stored.shape_.has_sums) {
      own = first_other_weight(stored.row(stored.projections_, number).first(own),
                               row(projections_, number).first(own), has_moved, has_many_[number]);
    }
    const auto n = subject.comm->all_reduce<std::uint64_t>(own, MPI_MIN);
    if (n == steps) continue;
    return fmt::format(
        "its step {} treated {} otherwise, as with another window or weight, other snapshots or "
        "another "
        "step that clears a sum",
        n, (*subject.state)[shape_.arrays[number % shape_.arrays.size()]].item);
  }
  return "";
}

}  // namespace sbx::run
