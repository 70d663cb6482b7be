// A few sums that stand for a whole state, so that states are compared with no copy of either.
#pragma once

#include <cstddef>
#include <span>
#include <tuple>
#include <vector>

namespace sbx::run {

/// Each value of an array is added to one of its sums, with a sign. Both are picked by the value's
/// place in the grid, so a sketch is the same on any number of ranks. It is linear in the state,
/// and keeps an array's L2 norm to about an eighth.
class Sketch {
 public:
  static constexpr std::size_t kSums = 32;

  Sketch() = default;
  /// `kSums` for each array.
  explicit Sketch(std::vector<double> sums);

  [[nodiscard]] std::size_t arrays() const { return sizes_.size(); }
  [[nodiscard]] bool well_formed() const { return sums_.size() == kSums * arrays(); }
  [[nodiscard]] double norm(std::size_t array) const;
  /// The norm of the terms that were combined.
  [[nodiscard]] double size(std::size_t array) const { return sizes_[array]; }
  [[nodiscard]] std::span<const double> sums(std::size_t array) const {
    return std::span(sums_).subspan(array * kSums, kSums);
  }
  [[nodiscard]] bool is_zero() const;
  /// The norm against that of the terms that were combined, which their round-off goes with.
  /// It is infinite if a value was not finite.
  [[nodiscard]] double misfit(std::size_t array) const;
  /// The highest of all arrays.
  [[nodiscard]] double misfit() const;
  /// Counts a term of this norm that has left no trace in the sums, such as a step's input.
  void add_term(std::size_t array, double norm);

  /// Its array `i` is this one's `order[i]`.
  [[nodiscard]] Sketch reordered(std::span<const std::size_t> order) const;

  friend Sketch operator+(Sketch a, const Sketch& b);
  friend Sketch operator*(double factor, Sketch a);
  friend Sketch operator-(const Sketch& a, const Sketch& b) { return a + -1 * b; }
  /// Whether the two differ by at most `share`. Arrays that are not finite in both are alike.
  friend bool alike(const Sketch& a, const Sketch& b, double share);

  static auto fields(auto& s) { return std::tie(s.sums_, s.sizes_); }

 private:
  std::vector<double> sums_;
  std::vector<double> sizes_;
};

}  // namespace sbx::run
