// Where a run's round-off has been made. That goes with the field's values, so on a large grid a
// few nodes may have nearly all of it. See journal/where-round-off-is-loud.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "sbx/box.hpp"

namespace sbx::comm {
class Communicator;
}

namespace sbx::run {

class State;

/// No node has made more of the round-off than the least of its three planes' entries. That is
/// tight around a loud place, and the same on any boxes. On a long axis, planes share an entry.
struct RoundOffMap {
  double energy = 0;  ///< Of all the round-off, in the units of `Solver::energy`.
  std::array<std::vector<float>, 3> shares{};  ///< Of that energy. Empty if it is 0.
  static auto fields(auto& s) { return std::tie(s.energy, s.shares[0], s.shares[1], s.shares[2]); }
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
  /// Collective.
  [[nodiscard]] RoundOffMap map(std::int64_t pass, const comm::Communicator& comm,
                                State& state) const;

 private:
  std::int64_t pass_ = 0;
  std::int64_t steps_done_ = 0;
  RoundOffMap earlier_;
  /// This rank's in this start, as energies.
  double energy_ = 0;
  std::array<std::vector<double>, 3> planes_;
};

/// The nodes of a map that stand far above its mean. Even noise stands for the others' round-off.
class LoudPlaces {
 public:
  /// Together they count as at most `most_share` of the round-off, since the map is only a bound.
  LoudPlaces(const RoundOffMap& map, State& state, double most_share);

  [[nodiscard]] bool empty() const { return !(scale_ > 0); }
  /// The round-off that such a node has made, over the mean of all nodes. 0 for any other.
  [[nodiscard]] double loudness(const Index3& node) const;
  [[nodiscard]] const Index3& grid() const { return grid_; }
  /// Multiplies the energy at each node by `even` plus its loudness.
  void shape(State& state, double even) const;
  /// With what would reach the nodes around them, falling as the square of the distance, and with
  /// no cap on their share.
  [[nodiscard]] LoudPlaces with_surroundings() const;

 private:
  [[nodiscard]] double excess_at(int axis, std::int64_t plane) const;

  Index3 grid_{};
  std::array<std::vector<double>, 3> excess_;  ///< Of the map's entries.
  double scale_ = 0;
};

}  // namespace sbx::run
