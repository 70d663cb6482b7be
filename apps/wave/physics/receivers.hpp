// A receiver between nodes may read the boxes of several ranks. Each of those sums its own nodes
// along z, and sends such columns to the rank of the nearest node. Receivers at one depth share
// their columns, and the bits depend only on where z is cut.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "physics/stencil.hpp"
#include "problem.hpp"
#include "team.hpp"

namespace wave {

class Receivers {
 public:
  /// `boxes` has each rank's. It calls no MPI.
  Receivers(const Team& team, const Problem& problem, std::span<const Box> boxes);

  /// Those on this rank.
  [[nodiscard]] const std::vector<std::int64_t>& numbers() const { return numbers_; }
  /// Collective, but only ranks that share a receiver wait for each other.
  template <class T>
  void sample(std::span<const T> u, std::span<double> samples);

 private:
  class Planner;

  struct Column {
    std::int64_t offset = 0;  ///< Of its line in the box.
    std::size_t depth = 0;    ///< In `depths_`.
  };
  /// A column's part in a sample.
  struct Term {
    std::uint32_t peer = 0;
    std::uint32_t column = 0;
    double weight = 0;
  };

  const Team& team_;
  std::vector<std::int64_t> numbers_;
  std::vector<Term> terms_;
  std::vector<std::size_t> term_counts_;  ///< For each of `numbers_`.
  std::vector<std::vector<Tap>> depths_;  ///< Stencils along z, by offsets in a line of the box.
  std::vector<Team::Swap> peers_;         ///< The ranks within reach, and this one.
  std::vector<std::vector<Column>> columns_;  ///< What each peer reads here.
};

}  // namespace wave
