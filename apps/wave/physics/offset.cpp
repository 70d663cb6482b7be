#include "physics/offset.hpp"

#include <algorithm>
#include <cmath>

namespace wave {
namespace {

/// In so few steps the mean drifts less than round-off moves the other modes.
constexpr std::int64_t kStepsBetween = 128;

/// The sum of `value(i) / c2_dt2[i]` over the grid. Its bits depend only on where z is cut.
template <class T, class Value>
double weighted_sum(const Team& team, const sbx::WavePair<T>& state, Value value) {
  const auto length = std::max<std::int64_t>(state.box.extent[2], 1);
  std::vector<double> lines(state.u.size() / length);
  for (std::int64_t line = 0; line < std::ssize(lines); ++line) {
    double sum = 0;
    for (auto i = line * length; i < (line + 1) * length; ++i) sum += value(i) / state.c2_dt2[i];
    lines[line] = sum;
  }
  return team.repeatable_sum(lines);
}

}  // namespace

template <class T>
Offset<T>::Offset(const Team& team, const Problem& problem, const sbx::WavePair<T>& state)
    : team_(team), problem_(problem), state_(state), pushes_(problem.sources.size()) {}

template <class T>
void Offset<T>::hold(std::int64_t steps_done) {
  if (problem_.sponge.absorbs() || steps_done % kStepsBetween != 0) return;
  if (weight_ == 0) weight_ = weighted_sum(team_, state_, [](std::int64_t) { return 1.0; });
  const double sum =
      weighted_sum(team_, state_, [&](std::int64_t i) -> double { return state_.u[i]; });
  // A drift too small to change a value stays, and is taken out once it has grown.
  const auto drift = static_cast<T>((sum - true_sum(steps_done)) / weight_);
  if (!std::isfinite(drift)) return;
  for (T& u : state_.u) u -= drift;
  for (T& u : state_.u_previous) u -= drift;
}

template <class T>
double Offset<T>::true_sum(std::int64_t steps_done) {
  const double dt_s = problem_.dt_s;
  std::vector<double> totals;
  for (std::size_t i = 0; i < pushes_.size(); ++i) {
    const Source& source = problem_.sources[i];
    const auto at = offset_in(state_.box, source.node);
    if (at < 0) continue;
    Push& push = pushes_[i];
    if (push.steps > steps_done) push = {};
    const double scale = dt_s * dt_s / problem_.cell_volume() / state_.c2_dt2[at];
    for (; push.steps < steps_done; ++push.steps) {
      push.rate += scale * source.at(push.steps * dt_s);
      push.total += push.rate;
    }
    totals.push_back(push.total);
  }
  return team_.repeatable_sum(totals);
}

template class Offset<float>;
template class Offset<double>;

}  // namespace wave
