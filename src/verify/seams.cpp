#include "verify/seams.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "comm/communicator.hpp"
#include "verify/places.hpp"

namespace sbx::run {
namespace {

/// Most of a halo's noise goes to so many planes on either side of its seam.
constexpr std::int64_t kReach = 2;

/// The largest array that changes and is dense over a box, or null.
const Part* main_part(State& state) {
  const Part* largest = nullptr;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    if (part.constant || part.indices) continue;
    if (largest == nullptr || volume(part.grid) > volume(largest->grid)) largest = &part;
  }
  return largest;
}

double share_of_nodes(const Seam& seam, const Index3& grid) {
  return 2 * kReach / static_cast<double>(std::max<std::int64_t>(grid.at(seam.axis), 1));
}

}  // namespace

std::vector<Seam> seams_of(const comm::Communicator& comm, State& state) {
  const Part* part = main_part(state);
  const bool has_nodes = part != nullptr && volume(part->box.extent) > 0;
  const std::vector<Index3> origins = comm.all_gather(has_nodes ? part->box.origin : Index3{});
  std::vector<Seam> seams;
  for (std::uint8_t axis = 0; axis < 3; ++axis) {
    std::set<std::int64_t> planes;
    for (const Index3& origin : origins) planes.insert(origin[axis]);
    // Plane 0 counts on an axis that is split, since that may be periodic.
    if (planes.size() == 1) continue;
    for (const auto plane : planes) seams.push_back({axis, plane});
  }
  if (part == nullptr) return {};
  double share = 0;
  for (const Seam& seam : seams) share += share_of_nodes(seam, part->grid);
  for (Seam& seam : seams) seam.weight = 1 / share;
  return seams;
}

void gather_at_seams(State& state, std::span<const Seam> seams, double share) {
  const Part* largest = main_part(state);
  if (largest == nullptr) return;
  const Index3 grid = largest->grid;
  double total = 0;
  for (const Seam& seam : seams) total += seam.weight * share_of_nodes(seam, grid);
  if (!(total > 0)) return;

  std::map<std::pair<int, std::int64_t>, double> weights;
  for (const Seam& seam : seams) {
    const std::int64_t planes = grid.at(seam.axis);
    for (auto plane = seam.plane - kReach; plane < seam.plane + kReach; ++plane)
      weights[{seam.axis, (plane + kReach * planes) % planes}] += share * seam.weight / total;
  }
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const Part& part = state[array];
    if (part.indices) return;
    // An array may have several values at each node, side by side.
    const auto along = [&](int axis, std::int64_t plane) {
      const bool is_alike = std::abs(part.grid[axis] - grid[axis]) <= 1;
      const auto found =
          weights.find({axis, is_alike ? plane : plane * grid[axis] / part.grid[axis]});
      return found == weights.end() ? 0 : found->second;
    };
    for_each_place(values, part.box, along, [=](T& value, double x, double y, double z) {
      value *= static_cast<T>(std::sqrt(1 - share + x + y + z));
    });
  });
}

}  // namespace sbx::run
