#include "physics/tail_lines.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace wave {
namespace {

/// The sections along one axis. They depend on a source's place in its cell, and not on the cell.
class Sections {
 public:
  const TailSection& of(const Problem& problem, const Source& source, double speed_m_per_s,
                        int axis) {
    constexpr std::size_t kMostKept = 4096;
    if (kept_.size() == kMostKept) kept_.clear();
    const auto& shift = source.point.shift;
    const auto [found, is_new] = kept_.try_emplace(
        {shift[(axis + 1) % 3], shift[(axis + 2) % 3], source.peak_hz, speed_m_per_s});
    if (is_new) found->second = tail_section(problem, source, speed_m_per_s, axis);
    return found->second;
  }

 private:
  std::map<std::array<double, 4>, TailSection> kept_;
};

}  // namespace

TailLines::TailLines(const Problem& problem, const Box& box, std::span<const double> c2_dt2,
                     double least_force)
    : box_(box), has_image_(problem.free_surface) {
  // It is far over the product of a stencil's weights, a coupling and a section's weight.
  constexpr double kMostGain = 1e3;
  const double least_speed_squared = std::ranges::min(c2_dt2) / (problem.dt_s * problem.dt_s);
  silent_wavelet_ = least_force * problem.cell_volume() * least_speed_squared /
                    (kMostGain * static_cast<double>(c2_dt2.size()));
  crossings_[0].resize(box.extent[1]);
  crossings_[1].resize(box.extent[0]);
  columns_.resize(box.extent[0] * box.extent[1]);
  for (int axis = 0; axis < 3; ++axis) {
    const auto period = problem.period(axis);
    const auto far = far_coupling(period);
    for (auto d = -period; d < period; ++d) coupling_[axis].push_back(far[std::abs(d) % period]);
    // By all that a section depends on.
    std::map<std::array<double, 3>, std::size_t> profile_of;
    Sections sections;
    for (std::size_t number = 0; number < problem.sources.size(); ++number) {
      const Source& source = problem.sources[number];
      if (!tail_reaches(problem, source.point, box, axis)) continue;
      const double speed = std::sqrt(c2_dt2[number]) / problem.dt_s;
      const auto [found, is_new] =
          profile_of.try_emplace({source.point.cells((axis + 1) % 3),
                                  source.point.cells((axis + 2) % 3), source.peak_hz / speed});
      if (is_new) {
        found->second =
            add_section(problem, source.point, sections.of(problem, source, speed, axis), axis);
      }
      const double scale = 1 / (problem.cell_volume() * speed * speed);
      for (const auto& [node, weight] : taps(problem, source.point, axis))
        origins_[axis].push_back({number, found->second, {node, scale * weight}});
    }
  }
}

std::size_t TailLines::add_section(const Problem& problem, const Point& point,
                                   const TailSection& section, int axis) {
  const auto profile = profiles_.size();
  profiles_.resize(profile + box_.extent[axis]);
  for_each_tail_line(problem, point, section, box_, axis, [&](Index3 node, double weight) {
    for (int each = 0; each < 3; ++each) node[each] -= box_.origin[each];
    const Crossing crossing{profile, node[2], weight};
    if (axis == 2) {
      columns_[node[0] * box_.extent[1] + node[1]].push_back(crossing);
    } else {
      crossings_[axis][node[1 - axis]].push_back(crossing);
    }
  });
  return profile;
}

void TailLines::fire(std::span<const double> wavelets) {
  // Not by this box's sources alone, since a force of 0 can change the sign of a zero.
  const auto is_silent = [this](double wavelet) { return std::abs(wavelet) <= silent_wavelet_; };
  is_firing_ = !profiles_.empty() && !std::ranges::all_of(wavelets, is_silent);
  if (!is_firing_) return;
  std::ranges::fill(profiles_, 0);
  for (int axis = 0; axis < 3; ++axis) {
    const double* from_node_0 = &coupling_[axis][coupling_[axis].size() / 2 + box_.origin[axis]];
    const auto add = [&](std::size_t profile, std::int64_t node, double weight) {
      for (std::int64_t i = 0; i < box_.extent[axis]; ++i)
        profiles_[profile + i] += weight * from_node_0[i - node];
    };
    for (const auto& [source, profile, tap] : origins_[axis]) {
      const double weight = tap.weight * wavelets[source];
      if (weight == 0) continue;
      add(profile, tap.node, weight);
      if (axis == 2 && has_image_) add(profile, -tap.node, -weight);
    }
  }
}

}  // namespace wave
