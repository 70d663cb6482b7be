// The left singular vectors of a matrix of low rank, which is never held whole.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <tuple>
#include <vector>

namespace sbx::codec {

/// Orthonormal vectors of `size` values, one after another.
struct Modes {
  std::int64_t size = 0;
  std::vector<double> strengths{};  ///< Their singular values.
  std::vector<double> vectors{};

  [[nodiscard]] std::int64_t count() const { return std::ssize(strengths); }
  std::span<const double> operator[](std::int64_t mode) const {
    return std::span(vectors).subspan(mode * size, size);
  }
  void add(double strength, std::span<const double> vector);
  static auto fields(auto& s) { return std::tie(s.size, s.strengths, s.vectors); }
};

/// A matrix, by a function that writes any one of its columns.
struct Columns {
  std::int64_t size = 0;  ///< Of each.
  std::int64_t count = 0;
  std::function<void(std::int64_t column, std::span<double> values)> fill;
};

/// The modes that are stronger than `floor`, strongest first. The time goes as the matrix's entries
/// times its rank.
Modes principal_modes(const Columns& columns, double floor);

/// The same among the vectors that are even or odd about the middle, which come in turn, from an
/// even one. Weaker modes fill the gaps, and make up a count of `least`, which is at most the size.
Modes mirrored_modes(const Columns& columns, double floor, std::int64_t least = 0);

double dot(std::span<const double> a, std::span<const double> b);

}  // namespace sbx::codec
