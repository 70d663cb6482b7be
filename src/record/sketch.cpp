#include "record/sketch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/assert.hpp"

namespace sbx::run {

Sketch::Sketch(std::vector<double> sums) : sums_(std::move(sums)) {
  for (std::size_t array = 0; array * kSums < sums_.size(); ++array) sizes_.push_back(norm(array));
}

double Sketch::norm(std::size_t array) const {
  double norm = 0;
  for (const double sum : sums(array)) norm = std::hypot(norm, sum);
  return norm;
}

bool Sketch::is_zero() const { return std::ranges::count(sums_, 0) == std::ssize(sums_); }

double Sketch::misfit(std::size_t array) const {
  const double left = norm(array);
  if (!std::isfinite(left) || !std::isfinite(sizes_[array])) return HUGE_VAL;
  return left == 0 ? 0 : left / sizes_[array];
}

double Sketch::misfit() const {
  double most = 0;
  for (std::size_t array = 0; array < arrays(); ++array) most = std::max(most, misfit(array));
  return most;
}

void Sketch::add_term(std::size_t array, double norm) {
  sizes_[array] = std::hypot(sizes_[array], norm);
}

Sketch Sketch::reordered(std::span<const std::size_t> order) const {
  std::vector<double> sums;
  for (const std::size_t array : order)
    std::ranges::copy(this->sums(array), std::back_inserter(sums));
  return Sketch(std::move(sums));
}

Sketch operator+(Sketch a, const Sketch& b) {
  SBX_ASSERT(a.arrays() == b.arrays());
  std::ranges::transform(a.sums_, b.sums_, a.sums_.begin(), std::plus{});
  for (std::size_t array = 0; array < a.arrays(); ++array) a.add_term(array, b.sizes_[array]);
  return a;
}

Sketch operator*(double factor, Sketch a) {
  for (double& sum : a.sums_) sum *= factor;
  for (double& size : a.sizes_) size *= std::abs(factor);
  return a;
}

bool alike(const Sketch& a, const Sketch& b, double share) {
  if (a.arrays() != b.arrays()) return false;
  const Sketch difference = a - b;
  for (std::size_t array = 0; array < a.arrays(); ++array) {
    const bool neither_finite = !std::isfinite(a.norm(array)) && !std::isfinite(b.norm(array));
    if (difference.misfit(array) > share && !neither_finite) return false;
  }
  return true;
}

}  // namespace sbx::run
