// The part of a point source's field that the grid lacks at a receiver. It is made of waves too
// short to travel, so it is a power series in `(omega / c)^2`, whose first term holds in any
// medium. With `1 / (k^2 - x) = integral of exp(-(k^2 - x) t) dt`, term `n` is the `n`th moment of
// the true heat kernel less the grid's, and both are products over the axes.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "physics/tails.hpp"
#include "problem.hpp"

namespace wave {

/// Whether the two are so close that the true field counts as infinite.
bool coincide(const Problem& problem, const Point& a, const Point& b);

class NearFieldSeries {
 public:
  static constexpr std::size_t kTerms = 5;
  using Terms = std::array<double, kTerms>;

  explicit NearFieldSeries(const Problem& problem);

  /// Whether a receiver is near a source, or near a line through it. Others lack nothing.
  [[nodiscard]] bool reaches(const Point& source, const Point& receiver) const;
  /// The factors of `omega^(2 n)`, for a source whose field is `1 / (4 pi r)`. Speeds are in m/s.
  /// It is quickest for one source after another.
  Terms between(const Source& source, double source_speed, const Point& receiver,
                double receiver_speed);

 private:
  static constexpr std::size_t kTimes = 32;
  /// A value at each of `times_m2_`.
  using Heat = std::array<double, kTimes>;

  /// What reaches a receiver along one axis.
  struct Factors {
    Heat exact{};
    Heat stencil{};
    Heat tail{};                              ///< From the forces of tails.hpp on this axis.
    std::array<Heat, kStencilWidth> nodes{};  ///< From each node around the source.
  };
  /// Between two nodes: the grid's kernel, and that after the far coupling.
  struct Kernels {
    Heat plain{};
    Heat far{};
  };
  struct Axis {
    std::vector<Kernels> modes;
    std::unordered_map<std::int64_t, Kernels> by_distance;
    std::unordered_map<double, StencilRow> weights_by_shift;
    double source_cells = NAN;
    std::map<double, Factors> by_receiver_cells;
  };

  const Kernels& kernels(int axis, std::int64_t distance);
  [[nodiscard]] Heat exact_kernel(int axis, double cells) const;
  const StencilRow& weights_of(int axis, const Point& point);
  const Factors& factors(int axis, const Point& source, const Point& receiver);
  Heat from_tails(const Source& source, double speed, const std::array<const Factors*, 3>& along);

  const Problem& problem_;
  double cell_m_;
  Heat times_m2_{};
  std::array<Axis, 3> axes_;
  const Source* source_of_sections_ = nullptr;
  std::array<TailSection, 3> sections_{};
};

/// The widest spacing of an axis that has waves.
double widest_cell_m(const Problem& problem);

}  // namespace wave
