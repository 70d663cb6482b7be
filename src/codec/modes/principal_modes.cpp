#include "codec/modes/principal_modes.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numbers>

#include "base/assert.hpp"

namespace sbx::codec {
namespace {

using Vector = std::vector<double>;

constexpr double kEpsilon = std::numeric_limits<double>::epsilon();

double length(std::span<const double> a) { return std::sqrt(dot(a, a)); }

void add_scaled(std::span<double> sum, double factor, std::span<const double> term) {
  for (std::size_t i = 0; i < sum.size(); ++i) sum[i] += factor * term[i];
}

void normalise(Vector& vector) {
  const double norm = length(vector);
  for (double& value : vector) value /= norm;
}

void rotate(std::span<double> a, std::span<double> b, double cosine, double sine) {
  for (std::size_t i = 0; i < a.size(); ++i) {
    const double first = a[i];
    a[i] = cosine * first + sine * b[i];
    b[i] = cosine * b[i] - sine * first;
  }
}

/// Takes the modes out of `rest`, and adds how much it held of each to `shares`.
void project_out(const Modes& modes, Vector& rest, Vector& shares) {
  for (std::int64_t mode = 0; mode < modes.count(); ++mode) {
    const double share = dot(modes[mode], rest);
    add_scaled(rest, -share, modes[mode]);
    shares[mode] += share;
  }
}

/// Folds one more row into the triangular factor of a QR decomposition.
void absorb(std::vector<Vector>& triangle, Vector& row) {
  triangle.resize(row.size());
  for (std::size_t i = 0; i < row.size(); ++i) {
    triangle[i].resize(row.size());
    const double radius = std::sqrt(triangle[i][i] * triangle[i][i] + row[i] * row[i]);
    if (radius == 0) continue;
    rotate(std::span(triangle[i]).subspan(i), std::span(row).subspan(i), triangle[i][i] / radius,
           row[i] / radius);
  }
}

/// Jacobi's rotations, which leave even the weakest rows orthogonal to round-off.
void orthogonalise(std::vector<Vector>& rows) {
  constexpr int kMostSweeps = 60;
  bool turned = true;
  for (int sweep = 0; turned && sweep < kMostSweeps; ++sweep) {
    turned = false;
    for (auto a = rows.begin(); a != rows.end(); ++a) {
      for (auto b = a + 1; b != rows.end(); ++b) {
        const double overlap = dot(*a, *b);
        if (std::abs(overlap) <= 2 * kEpsilon * length(*a) * length(*b)) continue;
        const double cotangent = (dot(*a, *a) - dot(*b, *b)) / (2 * overlap);
        const double tangent = std::copysign(1.0, cotangent) /
                               (std::abs(cotangent) + std::sqrt(1 + cotangent * cotangent));
        const double cosine = 1 / std::sqrt(1 + tangent * tangent);
        rotate(*a, *b, cosine, cosine * tangent);
        turned = true;
      }
    }
  }
}

/// Both ends first, and then ever finer samples. Neighbouring columns are nearly parallel, so in
/// their own order they would add many directions that hold only round-off.
std::vector<std::int64_t> coarse_to_fine(std::int64_t count) {
  std::vector<std::int64_t> order(count);
  for (std::int64_t i = 0; i < count; ++i) order[i] = i;
  std::ranges::stable_sort(order, {}, [count](std::int64_t i) {
    const auto depth = static_cast<std::uint64_t>(std::min(i + 1, count - i));
    return static_cast<int>(std::bit_width(depth)) - std::countr_zero(depth);
  });
  return order;
}

/// Adds the unit vector that the modes cover least, made orthogonal to them.
void add_weak_mode(Modes& modes) {
  Vector covered(modes.size);
  for (std::int64_t at = 0; at < std::ssize(modes.vectors); ++at) {
    covered[at % modes.size] += modes.vectors[at] * modes.vectors[at];
  }
  Vector vector(modes.size);
  vector[std::ranges::min_element(covered) - covered.begin()] = 1;
  Vector shares(modes.count());
  for (int pass = 0; pass < 2; ++pass) project_out(modes, vector, shares);
  normalise(vector);
  modes.add(0, vector);
}

/// What value `i` of a vector's even or odd half weighs in its values `i` and `size - 1 - i`.
double fold_weight(std::int64_t i, std::int64_t size) {
  return 2 * i + 1 == size ? 0.5 : std::numbers::sqrt2 / 2;
}

Modes modes_of_half(const Columns& columns, int sign, double floor) {
  const auto size = columns.size;
  Vector whole(size);
  const auto fold = [&](std::int64_t column, std::span<double> half) {
    columns.fill(column, whole);
    for (std::int64_t i = 0; i < std::ssize(half); ++i) {
      half[i] = (whole[i] + sign * whole[size - 1 - i]) * fold_weight(i, size);
    }
  };
  return principal_modes({sign > 0 ? (size + 1) / 2 : size / 2, columns.count, fold}, floor);
}

}  // namespace

double dot(std::span<const double> a, std::span<const double> b) {
  // The order of the additions is fixed here, so any vector width gives the same sum.
  std::array<double, 8> sums{};
  std::size_t i = 0;
  for (; i + sums.size() <= a.size(); i += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) sums[lane] += a[i + lane] * b[i + lane];
  }
  double total = 0;
  for (; i < a.size(); ++i) total += a[i] * b[i];
  for (const double sum : sums) total += sum;
  return total;
}

void Modes::add(double strength, std::span<const double> vector) {
  SBX_ASSERT(std::ssize(vector) == size);
  strengths.push_back(strength);
  vectors.insert(vectors.end(), vector.begin(), vector.end());
}

Modes principal_modes(const Columns& columns, double floor) {
  // So little is left out of `span` that a matrix and its transpose are cut alike, to round-off.
  const double negligible = 1e-6 * floor;
  Modes span{columns.size};
  std::vector<Vector> triangle;
  Vector column(columns.size);
  for (const auto index : coarse_to_fine(columns.count)) {
    columns.fill(index, column);
    const double least = std::max(negligible, 4 * kEpsilon * length(column));
    Vector shares(span.count());
    project_out(span, column, shares);
    if (length(column) > least) project_out(span, column, shares);
    if (length(column) > least && span.count() < columns.size) {
      shares.push_back(length(column));
      normalise(column);
      span.add(0, column);
    }
    absorb(triangle, shares);
  }

  orthogonalise(triangle);
  std::ranges::stable_sort(triangle, std::greater{}, length);
  Modes modes{columns.size};
  for (const Vector& row : triangle) {
    if (!(length(row) > floor)) break;
    std::ranges::fill(column, 0);
    for (std::int64_t i = 0; i < span.count(); ++i) add_scaled(column, row[i], span[i]);
    normalise(column);
    modes.add(length(row), column);
  }
  return modes;
}

Modes mirrored_modes(const Columns& columns, double floor, std::int64_t least) {
  const auto size = columns.size;
  SBX_ASSERT(least <= size);
  std::array halves{modes_of_half(columns, 1, floor), modes_of_half(columns, -1, floor)};
  const auto count = std::max({2 * halves[0].count() - 1, 2 * halves[1].count(), least});
  Modes modes{size};
  for (std::int64_t mode = 0; mode < count; ++mode) {
    Modes& half = halves.at(mode % 2);
    if (half.count() == mode / 2) add_weak_mode(half);
    Vector whole(size);
    for (std::int64_t i = 0; i < half.size; ++i) {
      const double value = half[mode / 2][i] * fold_weight(i, size);
      whole[i] += value;
      whole[size - 1 - i] += mode % 2 == 0 ? value : -value;
    }
    modes.add(half.strengths[mode / 2], whole);
  }
  return modes;
}

}  // namespace sbx::codec
