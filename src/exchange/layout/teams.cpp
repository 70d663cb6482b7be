#include "exchange/layout/teams.hpp"

#include <algorithm>

namespace sbx::exchange {

Teams::Teams(std::span<const int> machines) : team_(machines.size()) {
  std::vector<std::vector<int>> ranks_of(std::ranges::max(machines) + 1);
  for (int rank = 0; rank < std::ssize(machines); ++rank) ranks_of[machines[rank]].push_back(rank);
  for (const auto& ranks : ranks_of) {
    const std::size_t first = members_.size();
    const std::size_t teams = (ranks.size() + kMostRanks - 1) / kMostRanks;
    members_.resize(first + teams);
    for (std::size_t i = 0; i < ranks.size(); ++i) {
      team_[ranks[i]] = first + i * teams / ranks.size();
      members_[team_[ranks[i]]].push_back(ranks[i]);
    }
  }
}

// The sum of the digits spreads teams at any stride, such as a column of pencils, over all members.
// It is the same from both ends, so both ways use one connection and share its acknowledgements.
int Teams::gateway(std::size_t team, std::size_t other) const {
  const std::vector<int>& members = members_[team];
  const std::size_t base = std::max<std::size_t>(members.size(), 2);
  std::size_t digits = 0;
  for (std::size_t rest = team ^ other; rest > 0; rest /= base) digits += rest % base;
  return members[digits % members.size()];
}

int Teams::next(int at, int receiver) const {
  if (together(at, receiver)) return receiver;
  const int own = gateway(team_[at], team_[receiver]);
  return at == own ? gateway(team_[receiver], team_[at]) : own;
}

}  // namespace sbx::exchange
