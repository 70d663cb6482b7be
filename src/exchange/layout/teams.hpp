// The way that a relayed frame takes. A team is a machine's ranks, or some of them if they are
// many. All frames between two teams pass through one rank of each, its gateway to the other. Every
// rank is the gateway to its share of the other teams.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace sbx::exchange {

class Teams {
 public:
  /// With more, a job of few machines would have too few gateways to fill a fast link.
  static constexpr std::size_t kMostRanks = 8;

  /// `machines` has the number of each rank's.
  explicit Teams(std::span<const int> machines);

  /// The ranks of `rank`'s team, itself among them.
  [[nodiscard]] const std::vector<int>& of(int rank) const { return members_[team_[rank]]; }
  [[nodiscard]] bool together(int one, int other) const { return team_[one] == team_[other]; }
  /// Where a frame for `receiver` goes from the rank that it is `at`.
  [[nodiscard]] int next(int at, int receiver) const;

 private:
  [[nodiscard]] int gateway(std::size_t team, std::size_t other) const;

  std::vector<std::size_t> team_;  ///< Of each rank.
  std::vector<std::vector<int>> members_;
};

}  // namespace sbx::exchange
