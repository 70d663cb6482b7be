#include "run/problem_summary.hpp"

#include <algorithm>
#include <cmath>

#include "record/nodes.hpp"

namespace sbx::run {
namespace {

constexpr double kLastDigits = 1e-4;
/// The bounds hold in other norms than these sums take.
constexpr double kErrorsOfSlack = 10;
/// Of the loudest array. Another may be a residual, which is all round-off.
constexpr double kFloorShare = 0.1;

using Sums = decltype(ProblemSummary::sums);

/// A row counts by its direction and the logarithm of its norm, so all changes are relative.
void add_rows(const Sketch& sketch, Sums& sums, double floor = 0) {
  for (std::size_t row = 0; row < sketch.arrays(); ++row) {
    const double norm = sketch.norm(row) + floor;
    if (!std::isnormal(norm)) continue;
    sums[row % sums.size()] += std::log(norm);
    for (std::size_t place = row; const double sum : sketch.sums(row))
      sums[place++ % sums.size()] += sum / norm;
  }
}

/// A small array may be all noise, so the rows are taken as one.
void add_roughly(const Sketch& sketch, double error, ProblemSummary& summary) {
  std::vector<double> all(Sketch::kSums);
  for (std::size_t row = 0; row < sketch.arrays(); ++row) {
    if (!std::isnormal(sketch.norm(row))) continue;
    for (std::size_t place = row; const double sum : sketch.sums(row))
      all[place++ % all.size()] += sum;
  }
  Sums sums{};
  add_rows(Sketch(std::move(all)), sums);
  for (const double sum : sums) summary.rough.push_back({sum, kErrorsOfSlack * error});
}

Sketch sketch_of_traces(const std::vector<double>& squares) {
  std::vector<double> sums(Sketch::kSums);
  for (std::size_t i = 0; i < squares.size(); ++i)
    sums[i % sums.size()] += weight_of(scramble(i + 1)) * std::sqrt(squares[i]);
  return Sketch(std::move(sums));
}

}  // namespace

void add_samples(std::int64_t step, std::span<const std::int64_t> receivers,
                 std::span<const double> samples, std::vector<double>& sums) {
  if (step == 1 || sums.empty()) sums.assign(Sketch::kSums, 0);
  const auto n = static_cast<std::uint64_t>(step);
  for (std::size_t i = 0; i < receivers.size(); ++i)
    sums[n % sums.size()] +=
        weight_of(scramble(scramble(n) + static_cast<std::uint64_t>(receivers[i]))) * samples[i];
}

ProblemSummary summary_of(const Identity& identity, const Yield& yield, State& state) {
  ProblemSummary summary{.digest = yield.digest + yield.trace_squares.size(),
                         .boxes = yield.provenance.boxes};
  for (const InputDigest& input : yield.provenance.inputs)
    summary.inputs = scramble(summary.inputs + input.digest);
  if (const auto& outline = identity.outline) {
    summary.digest += scramble(outline->kind) + outline->units;
    add_rows(outline->sketch, summary.sums);
    if (identity.readings && identity.readings->samples)
      add_rows(*identity.readings->samples, summary.sums);
    return summary;
  }
  const auto add = [&](const Sketch& sketch, double error) {
    double loudest = 0;
    for (std::size_t row = 0; row < sketch.arrays(); ++row) {
      if (std::isnormal(sketch.norm(row))) loudest = std::max(loudest, sketch.norm(row));
    }
    add_rows(sketch, summary.sums, kFloorShare * loudest);
    add_roughly(sketch, error, summary);
  };
  add(state.sketch(), yield.state_error);
  if (!yield.trace_squares.empty()) add(sketch_of_traces(yield.trace_squares), yield.trace_error);
  if (!yield.trace_sums.empty()) add(Sketch(yield.trace_sums), yield.trace_error);
  return summary;
}

bool is_same_problem(const ProblemSummary& one, const ProblemSummary& other) {
  using Rough = ProblemSummary::Rough;
  const auto has_slack = [](const Rough& sum) { return sum.slack > 0; };
  const bool is_lossy =
      std::ranges::any_of(one.rough, has_slack) || std::ranges::any_of(other.rough, has_slack);
  if (one.digest != other.digest || (one.boxes == other.boxes && one.inputs != other.inputs))
    return false;
  if (is_lossy) {
    return std::ranges::equal(one.rough, other.rough, [](const Rough& a, const Rough& b) {
      return std::abs(a.value - b.value) <= kLastDigits + a.slack + b.slack;
    });
  }
  return std::ranges::equal(one.sums, other.sums,
                            [](double a, double b) { return std::abs(a - b) <= kLastDigits; });
}

}  // namespace sbx::run
