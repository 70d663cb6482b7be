// The planes at which the ranks' boxes meet. The noise of halos enters there.
#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace sbx::comm {
class Communicator;
}

namespace sbx::run {

class State;

struct Seam {
  std::uint8_t axis = 0;
  std::int64_t plane = 0;  ///< The first after the seam.
  double weight = 0;       ///< The error energy that entered there, over its share of the nodes.
  static auto fields(auto& s) { return std::tie(s.axis, s.plane, s.weight); }
};

/// Those of the state's largest array, in order, with the weights of a unit of energy. Collective.
std::vector<Seam> seams_of(const comm::Communicator& comm, State& state);

/// Scales the nodes of a noise that fills the grid, so that this `share` of its energy lies at the
/// `seams`. All arrays get the same factor at a node, so the ratios between them stay.
void gather_at_seams(State& state, std::span<const Seam> seams, double share);

}  // namespace sbx::run
