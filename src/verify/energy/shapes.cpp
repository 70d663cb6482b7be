#include "verify/energy/shapes.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sbx::run {
namespace {

/// A sound step's largest change is under so many times its second, and that of the step before.
constexpr double kStandsOut = 2;

/// The largest change of a value, and the second.
template <class T>
std::pair<double, double> largest_changes(std::span<T> now, const std::vector<T>& before) {
  double first = 0;
  double second = 0;
  for (std::size_t i = 0; i < now.size(); ++i) {
    if (!std::isfinite(before[i])) continue;
    const double change = std::isfinite(now[i]) ? std::abs(double{now[i]} - before[i]) : HUGE_VAL;
    second = std::max(second, std::min(first, change));
    first = std::max(first, change);
  }
  return {first, second};
}

}  // namespace

void StepShapes::note(std::int64_t steps_done, State& state) {
  arrays_.resize(state.size());
  Shape& shape = shapes_[steps_done] = Shape::plain;
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    Copy& copy = arrays_[array];
    if (const auto* before = std::get_if<std::vector<T>>(&copy.values);
        before != nullptr && !before->empty() && before->size() == values.size()) {
      const auto [first, second] = largest_changes(values, *before);
      const double usual = std::exchange(copy.largest_change, first);
      if (first > kStandsOut * std::max(second, usual)) {
        shape = Shape::lone;
      } else if (usual >= 0 && second > kStandsOut * usual && std::isfinite(second)) {
        shape = std::max(shape, Shape::broad);
      }
    }
    copy.values.emplace<std::vector<T>>(values.begin(), values.end());
  });
}

Shape StepShapes::around(std::int64_t step) const {
  Shape shape = Shape::plain;
  for (auto each = shapes_.lower_bound(step - 1); each != shapes_.upper_bound(step); ++each)
    shape = std::max(shape, each->second);
  return shape;
}

}  // namespace sbx::run
