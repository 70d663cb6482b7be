#include "store/format/geometry.hpp"

#include <algorithm>
#include <cmath>
#include <string_view>

#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

/// SEG-Y has 32 bits for a coordinate, and as many for the distance between two.
constexpr double kFurthest_m = 5e8;

struct Triple {
  Geometry::Vector along{};
  static auto fields(auto& s) { return std::tie(s.along[0], s.along[1], s.along[2]); }
};

struct StoredGeometry {
  std::uint8_t version = 1;
  Index3 grid{};
  Triple spacing_m{};
  Triple origin_m{};
  std::string axes{};
  double dt_s = 0;
  std::vector<Triple> receivers_m{};
  std::optional<Triple> source_m{};

  static auto fields(auto& s) {
    return std::tie(s.version, s.grid, s.spacing_m, s.origin_m, s.axes, s.dt_s, s.receivers_m,
                    s.source_m);
  }
};

bool is_position(const Geometry::Vector& metres) {
  return std::ranges::all_of(metres, [](double each) { return std::abs(each) < kFurthest_m; });
}

}  // namespace

std::string complaint_of(const Geometry& geometry) {
  const auto is_length = [](double metres) { return metres > 0 && std::isfinite(metres); };
  const bool has_mesh = geometry.grid != Index3{} || geometry.spacing_m != Geometry::Vector{} ||
                        geometry.origin_m != Geometry::Vector{};
  if (has_mesh &&
      (std::ranges::min(geometry.grid) <= 0 || !std::ranges::all_of(geometry.spacing_m, is_length)))
    return "give the grid and the spacing together, each with three numbers over 0";
  if (!std::ranges::is_permutation(geometry.axes, std::string_view("xyz")))
    return "the axes must be x, y and z in some order, such as \"zyx\"";
  if (!(geometry.dt_s >= 0 && std::isfinite(geometry.dt_s)))
    return "the time step must be finite and over 0";
  if (!is_position(geometry.origin_m) || !std::ranges::all_of(geometry.receivers_m, is_position) ||
      (geometry.source_m && !is_position(*geometry.source_m)))
    return "each coordinate of the origin, the receivers and the source must be within 5e8 m of 0";
  return "";
}

Buffer pack_geometry(const Geometry& geometry) {
  const auto& [grid, spacing_m, origin_m, axes, dt_s, receivers_m, source_m] = geometry;
  StoredGeometry stored{1, grid, {spacing_m}, {origin_m}, axes, dt_s};
  for (const auto& position : receivers_m) stored.receivers_m.push_back({position});
  if (source_m) stored.source_m = {*source_m};
  return to_bytes(stored);
}

Geometry unpack_geometry(std::span<const std::byte> bytes) {
  const auto [version, grid, spacing_m, origin_m, axes, dt_s, receivers_m, source_m] =
      from_bytes<StoredGeometry>(bytes, "geometry");
  Geometry geometry{grid, spacing_m.along, origin_m.along, axes, dt_s};
  for (const Triple& position : receivers_m) geometry.receivers_m.push_back(position.along);
  if (source_m) geometry.source_m = source_m->along;
  if (version != 1 || !complaint_of(geometry).empty())
    throw Error(Exit::halted, "the stored geometry is malformed");
  return geometry;
}

}  // namespace sbx::checkpoint
