// Where a run's round-off has been made. That goes with the field's values, so on a large grid a
// few nodes may have nearly all of it. See journal/where-round-off-is-loud.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "sbx/box.hpp"

namespace sbx::comm {
class Communicator;
}

namespace sbx::run {

class State;
struct Part;

/// On a long axis, planes share an entry.
inline std::int64_t entries_for(std::int64_t planes) {
  return std::min<std::int64_t>(planes, 8192);
}

/// The entries for the planes of a grid.
template <class T>
struct ByPlane {
  Index3 grid{};
  std::array<std::vector<T>, 3> entries{};
  static auto fields(auto& s) { return std::tie(s.grid, s.entries[0], s.entries[1], s.entries[2]); }
};

/// No node has made more of the round-off than the least of its three planes' entries. That is
/// tight around a loud place, and the same on any boxes.
struct RoundOffMap {
  double energy = 0;  ///< Of all the round-off, in the units of `Solver::energy`.
  std::vector<ByPlane<float>> shares{};  ///< Of that energy, for each of the state's grids.

  static auto fields(auto& s) { return std::tie(s.energy, s.shares); }
};

/// Adds up a pass's map from its real states.
class RoundOffMapper {
 public:
  /// `pass` tells one pass from the next in all of these.
  void resume(std::int64_t pass, std::int64_t steps_done, RoundOffMap earlier);
  /// The present state stands for the steps since the last call. `weights` are
  /// `Findings::round_off`, and `energy` is this rank's round-off in a step by those.
  void add(std::int64_t pass, std::int64_t steps_done, State& state,
           std::span<const double> weights, double energy);
  /// Starts the reduction for the next `map`, which must follow before any `add`. Collective.
  void start_map(std::int64_t pass, const comm::Communicator& comm, State& state);
  /// Collective.
  [[nodiscard]] RoundOffMap map(std::int64_t pass, const comm::Communicator& comm, State& state);

 private:
  struct Totals;

  std::int64_t pass_ = 0;
  std::int64_t steps_done_ = 0;
  RoundOffMap earlier_;
  /// This rank's in this start, as energies.
  double energy_ = 0;
  std::vector<ByPlane<double>> planes_;
  std::shared_ptr<Totals> totals_;  ///< Of those two over all ranks, until the next `add`.
};

/// What a map has that white noise does not stand for: the nodes that are far above its mean, and
/// the axes along which the field is the same, and so rounds alike.
class LoudPlaces {
 public:
  /// The loud nodes count as at most `most_share` of the round-off. Planes whose entries differ by
  /// under the share `noise` count as the same, so with 0 none do.
  LoudPlaces(const RoundOffMap& map, double most_share, double noise = 0);

  [[nodiscard]] bool empty() const { return places_.empty(); }
  /// Multiplies the energy at each node by `even` plus its round-off over the mean of all nodes.
  /// That counts only at loud nodes, and on a grid that rounds alike.
  void shape(State& state, double even) const;
  /// Adds noise of `amplitude * sizes` in that shape, which is the same wherever the field is. With
  /// `spares_zeros`, a value of 0 gets none.
  void add_noise(State& state, std::span<const double> sizes, double amplitude, std::uint64_t seed,
                 bool spares_zeros) const;
  /// With what would reach the nodes around them, falling as the square of the distance.
  [[nodiscard]] LoudPlaces with_surroundings() const;

 private:
  struct OnGrid {
    ByPlane<double> loudness;
    std::array<bool, 3> is_same_along{};
  };

  [[nodiscard]] const OnGrid* find(const Part& part) const;

  std::vector<OnGrid> places_;
};

}  // namespace sbx::run
