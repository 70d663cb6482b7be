#include "spectral/layout/pencils.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

namespace sbx::spectral {
namespace {

struct Costs {
  bool coded;  ///< Whether the codec is at work, so that thick blocks take fewer bytes a value.
  double message_bytes;
};

/// With equal groups, only pencils that are in line with each other exchange along x.
bool in_line(const Starts& starts) {
  const auto groups = static_cast<int>(starts.size()) - 1;
  return starts.back() % groups == 0 && starts == even_starts(starts.back(), groups);
}

Box slab_of(const Index3& grid, const Starts& starts, int group) {
  return cut({{}, grid}, 0, starts[group], starts[group + 1], starts.back());
}

Box home_of(const Index3& grid, const Starts& starts, int position) {
  const auto [group, member, members] = seat(starts, position);
  return cut(slab_of(grid, starts, group), 1, member, member + 1, members);
}

/// One rank's part in an exchange out and back.
struct Trip {
  double values;  ///< Each way.
  double peers;
  double remote;       ///< The share of the peers that lie on other machines.
  double per_machine;  ///< How many of them each of those machines has.
  double thickness;    ///< Of its blocks, along the exchanged axis.

  /// That go to other machines, each way.
  [[nodiscard]] double blocks() const { return peers * remote; }
};

/// The trips along x and y of the rank at `position`. In slabs the second has no values.
std::array<Trip, 2> trips_of(const Index3& grid, const Starts& groups, bool straddles,
                             const Starts& machines, int position) {
  const double ranks = groups.back();
  // With uneven groups, a pencil straddles one more row of pieces.
  const double straddled = straddles ? std::sqrt(ranks) : 0;
  const auto g = seat(groups, position);
  const auto m = seat(machines, position);
  const auto home = home_of(grid, groups, position).extent;
  const double values = (volume(home) + volume(grid) / ranks) / 2;
  const double members = g.members;
  const double near = std::max(g.members, m.members);
  const double shared =
      std::min(g.members - g.member, m.members - m.member) + std::min(g.member, m.member);
  return {Trip{values, ranks / members + straddled, 1 - near / ranks, near / members,
               static_cast<double>(home[0])},
          Trip{members > 1 ? values : 0, members, 1 - shared / members,
               static_cast<double>(m.members), static_cast<double>(home[1])}};
}

/// Whether the relay that joins a machine's blocks saves enough to change the best layout.
bool joined(const Trip& trip, const Starts& machines, const Costs& costs) {
  const double block_bytes = 4 * trip.values / trip.peers;
  const bool small = block_bytes <= 16e3 && trip.blocks() >= 12;
  const bool shrinks = costs.coded && block_bytes <= 256e3 && machines.size() > 16;
  return (small || shrinks) && block_bytes * trip.blocks() <= 2e6;
}

/// Times are in bytes that a rank's link would carry meanwhile.
double cost_of(const Trip& trip, const Starts& machines, const Costs& costs) {
  constexpr double kHeaderBytes = 512;
  constexpr double kCoderBytes = 1024;  // The codec's work on a block of any size.
  constexpr double kCopyBytes = 0.06;   // A value through shared memory.
  const double bits = costs.coded ? 3 + 9 / std::sqrt(std::max(trip.thickness, 1.0)) : 32;
  const double bytes = trip.values / trip.peers * bits / 8 + kHeaderBytes;
  // One rank sends a parcel, while all pay for their blocks. Among many ranks it weighs less.
  constexpr double kFewRanks = 4;
  const double sharers = trip.per_machine * std::max(machines[1] / kFewRanks, 1.0);
  const double message = costs.message_bytes / (joined(trip, machines, costs) ? sharers : 1);
  // In a raw step idle cores hide the messages behind the bytes. In a coded one they do so in part.
  const double block = costs.coded ? kCoderBytes + std::sqrt(bytes * bytes + message * message)
                                   : std::max(bytes, message);
  return 2 * (trip.blocks() * block + trip.values * kCopyBytes);
}

/// Estimates a step's time on the busiest machine.
double step_cost(const Index3& grid, const Starts& groups, const Starts& machines,
                 const Costs& costs) {
  constexpr double kComputeBytes = 0.08;
  const bool straddles = !in_line(groups);
  std::vector<double> cost(machines.size() - 1);
  for (int position = 0; position < groups.back(); ++position) {
    double mine = volume(home_of(grid, groups, position).extent) * kComputeBytes;
    for (const Trip& trip : trips_of(grid, groups, straddles, machines, position)) {
      mine += cost_of(trip, machines, costs);
    }
    const auto machine = seat(machines, position);
    cost[machine.group] += mine / machine.members;
  }
  return std::ranges::max(cost);
}

/// Equal groups of every size, and one group for each machine.
std::vector<Starts> candidates(const Starts& machines, Shape shape) {
  const int ranks = machines.back();
  if (shape == Shape::slabs || ranks == 1) return {even_starts(ranks, ranks)};
  std::vector<Starts> all{machines};
  for (int groups = ranks; groups >= 1; --groups) {
    // A prime rank count has only uneven pencils.
    if (ranks % groups == 0 || groups == std::lround(std::sqrt(ranks)))
      all.push_back(even_starts(ranks, groups));
  }
  if (shape == Shape::pencils) {
    std::erase_if(all, [&](const Starts& starts) {
      return std::ssize(starts) == ranks + 1 || (starts.size() == 2 && ranks > 2);
    });
  }
  return all;
}

}  // namespace

Division divide_into_pencils(const Index3& grid, const Starts& machines, bool coded,
                             const DecompositionOptions& options) {
  const Costs costs{coded, options.message_bytes};
  Starts groups;
  double least = HUGE_VAL;
  // Where blocks are so small that the codec cannot pay, `auto` goes raw and needs raw's layout.
  for (const auto& starts : candidates(machines, options.shape)) {
    double cost = step_cost(grid, starts, machines, {false, costs.message_bytes});
    if (coded) cost = std::min(cost, step_cost(grid, starts, machines, costs));
    if (cost < least) std::tie(least, groups) = std::tie(cost, starts);
  }

  const auto slabs = std::ssize(groups) - 1;
  Division division{.homes = {}, .parts = {slabs, 1, 1}};
  for (int position = 0; position < groups.back(); ++position) {
    division.homes.push_back(home_of(grid, groups, position));
    division.parts[1] = std::max<std::int64_t>(division.parts[1], seat(groups, position).members);
  }
  Load& load = division.load;
  for (const Trip& trip : trips_of(grid, groups, !in_line(groups), machines, 0)) {
    load.blocks += 2 * (trip.peers - 1);
    load.messages +=
        2 * trip.blocks() * (joined(trip, machines, costs) ? 1 / trip.per_machine : machines[1]);
    load.values += 2 * trip.values * trip.remote;
    if (trip.blocks() > 0) load.exchanges += 2;
  }
  return division;
}

}  // namespace sbx::spectral
