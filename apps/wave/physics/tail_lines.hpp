// The forces of tails.hpp for many sources. A list of their nodes would outgrow the field, so they
// stay a product: a profile along an axis, times a section across it. See journal/many-sources.md.
#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "physics/stencil.hpp"
#include "physics/tails.hpp"
#include "problem.hpp"

namespace wave {

class TailLines {
 public:
  /// No forces.
  TailLines() = default;
  /// `c2_dt2` is at each source's nearest node. A force under `least_force` rounds to 0.
  TailLines(const Problem& problem, const Box& box, std::span<const double> c2_dt2,
            double least_force);

  /// Sets the forces of a step, given each source's wavelet.
  void fire(std::span<const double> wavelets);

  /// Calls `visit(offset, force)` for the forces on `count` nodes from `first`, which must be whole
  /// lines along z. A node's forces come in the same order on any boxes. Returns the sum of the
  /// forces times the box's `field`.
  template <class T, class Visit>
  double work(std::int64_t first, std::int64_t count, const T* field, Visit visit) const {
    if (!is_firing_) return 0;
    const auto depth = box_.extent[2];
    double total = 0;
    for (auto line = first / depth; line < (first + count) / depth; ++line) {
      const auto start = line * depth;
      const std::array place{line / box_.extent[1], line % box_.extent[1]};
      for (int axis = 0; axis < 2; ++axis) {
        const double* profiles = profiles_.data() + place[axis];
        double sum = 0;
        for (const auto [profile, z, weight] : crossings_[axis][place[1 - axis]]) {
          const double force = weight * profiles[profile];
          visit(start + z, force);
          sum += field[start + z] * force;
        }
        total += sum;
      }
      for (const Crossing& column : columns_[line]) {
        const double* profile = profiles_.data() + column.profile;
        const double weight = column.weight;
        for (std::int64_t z = 0; z < depth; ++z) visit(start + z, weight * profile[z]);
        total += weight * std::transform_reduce(profile, profile + depth, field + start, 0.0);
      }
    }
    return total;
  }

 private:
  /// One node of a source's stencil along an axis. Sources in a row share their section, and so add
  /// to one profile.
  struct Origin {
    std::size_t source;
    std::size_t profile;  ///< Where that begins in `profiles_`.
    Tap tap;
  };
  /// One node of a section.
  struct Crossing {
    std::size_t profile;
    std::int64_t z;  ///< In the box.
    double weight;
  };

  /// Returns where the new section's profile begins.
  std::size_t add_section(const Problem& problem, const Point& point, const TailSection& section,
                          int axis);

  Box box_{};
  bool has_image_ = false;  ///< Beyond a free surface.
  /// Wavelets up to this size give only forces that round to 0. A Ricker wavelet falls under it
  /// long before it is 0 in `double`.
  double silent_wavelet_ = 0;
  bool is_firing_ = false;
  /// By axis: the far coupling, for distances from minus to plus one period.
  std::array<std::vector<double>, 3> coupling_;
  std::array<std::vector<Origin>, 3> origins_;
  std::vector<double> profiles_;
  /// The lines along x by their y, and those along y by their x.
  std::array<std::vector<std::vector<Crossing>>, 2> crossings_;
  /// The lines along z, by their number in the box.
  std::vector<std::vector<Crossing>> columns_;
};

}  // namespace wave
