#include "verify/energy/shapes.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace sbx::run {
namespace {

/// A sound step's largest change is under so many times its second, and that of the step before.
constexpr double kStandsOut = 2;

/// A run reads its energy far more often.
constexpr std::size_t kMostShapes = 4096;

/// The largest change of a value, the second, and the index of the first. With nothing `before`,
/// they were all 0.
template <class T>
auto largest_changes(std::span<T> now, const std::vector<T>& before) {
  double first = 0;
  double second = 0;
  std::size_t index = 0;
  for (std::size_t i = 0; i < now.size(); ++i) {
    const double was = before.empty() ? 0 : before[i];
    const double change = std::abs(now[i] - was);
    if (change <= second || !std::isfinite(was)) continue;
    const double size = std::isfinite(change) ? change : HUGE_VAL;
    if (size > first) index = i;
    second = std::min(first, size);
    first = std::max(first, size);
  }
  return std::tuple(first, second, index);
}

}  // namespace

void StepShapes::note(std::int64_t steps_done, State& state, bool keeps_copy) {
  if (std::exchange(has_copies_, keeps_copy) != keeps_copy) pause();
  arrays_.resize(state.size());
  Shape shape = Shape::plain;
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    Copy& copy = arrays_[array];
    if (!std::holds_alternative<std::vector<T>>(copy.values)) copy.values = std::vector<T>();
    auto& before = std::get<std::vector<T>>(copy.values);
    if (!keeps_copy || before.size() == values.size()) {
      const auto [first, second, index] = largest_changes(values, before);
      const double usual = std::exchange(copy.largest_change, first);
      if (first > kStandsOut * std::max(second, usual)) {
        shape = Shape::lone;
        if (keeps_copy) {
          lone_values_.push_back({steps_done, index * state.size() + array, before[index],
                                  values[index], mended_value<T>(values, before, index)});
        }
      } else if (usual >= 0 && second > kStandsOut * usual && std::isfinite(second)) {
        shape = std::max(shape, Shape::broad);
      }
    }
    if (keeps_copy) before.assign(values.begin(), values.end());
  });
  if (shape != Shape::plain) shapes_[steps_done] = shape;
  if (shapes_.size() > kMostShapes) shapes_.erase(shapes_.begin());
  if (lone_values_.size() > kMostShapes) lone_values_.erase(lone_values_.begin());
}

LoneValue StepShapes::lone_value(std::int64_t first_step, std::int64_t last_step) const {
  const auto likeness = [](const LoneValue& lone) {
    return std::pair(lone.mended != 0, std::fmin(std::abs(lone.after - lone.before), HUGE_VAL));
  };
  LoneValue best;
  for (const LoneValue& lone : lone_values_) {
    if (lone.step >= first_step && lone.step <= last_step && likeness(lone) > likeness(best))
      best = lone;
  }
  return best;
}

Shape StepShapes::among(std::int64_t first_step, std::int64_t last_step) const {
  Shape shape = Shape::plain;
  for (auto each = shapes_.lower_bound(first_step); each != shapes_.upper_bound(last_step); ++each)
    shape = std::max(shape, each->second);
  return shape;
}

}  // namespace sbx::run
