#include "comm/tree.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace sbx::comm {
namespace {

/// A hop costs about as much as sending this many messages.
constexpr int kFlatUpTo = 16;
constexpr int kMostChildren = 32;

std::vector<int> flat(int count) { return std::vector<int>(count); }

std::vector<int> shallow(int count) {
  if (count <= 1 + kFlatUpTo) return flat(count);
  int width = 2;
  while (width < kMostChildren && 1 + width + width * width < count) ++width;
  std::vector<int> parents(count);
  for (int member = 1; member < count; ++member) parents[member] = (member - 1) / width;
  return parents;
}

/// In pre-order: a member's subtrees begin 1 and some power of two after it.
std::vector<int> binary(int count) {
  std::vector<int> parents(count);
  std::vector<std::pair<int, int>> subtrees{{0, count}};
  while (!subtrees.empty()) {
    const auto [first, end] = subtrees.back();
    subtrees.pop_back();
    // No neighbour on the launcher's ring is more than half of it away.
    const int reach = std::min(end - first - 1, count / 2);
    const int second = first + std::max(1, static_cast<int>(std::bit_floor<unsigned>(reach)));
    for (const auto& child : {std::pair{first + 1, second}, std::pair{second, end}}) {
      if (child.first == child.second) continue;
      parents[child.first] = first;
      subtrees.push_back(child);
    }
  }
  return parents;
}

}  // namespace

Tree Tree::wide(std::span<const int> machines, int rank) { return {machines, rank, shallow, flat}; }

int Tree::wide_depth(int machines) {
  const std::vector<int> parents = shallow(machines);
  int depth = 0;
  for (int machine = machines - 1; machine > 0; machine = parents[machine]) ++depth;
  return depth;
}

Tree Tree::narrow(std::span<const int> machines, int rank) {
  return {machines, rank, binary, binary};
}

Tree::Tree(std::span<const int> machines, int rank, Rule among_machines, Rule among_mates)
    : rank_(rank), parents_(machines.size()) {
  std::vector<std::vector<int>> ranks(std::ranges::max(machines) + 1);
  for (int each = 0; each < std::ssize(machines); ++each) ranks[machines[each]].push_back(each);
  const std::vector<int> above = among_machines(static_cast<int>(ranks.size()));
  for (std::size_t machine = 0; machine < ranks.size(); ++machine) {
    const std::vector<int>& mates = ranks[machine];
    const std::vector<int> within = among_mates(static_cast<int>(mates.size()));
    parents_[mates.front()] = ranks[above[machine]].front();
    for (std::size_t mate = 1; mate < mates.size(); ++mate)
      parents_[mates[mate]] = mates[within[mate]];
  }
  for (int each = 1; each < std::ssize(parents_); ++each) {
    if (parents_[each] == rank) children_.push_back(each);
  }
}

std::optional<int> Tree::toward(int goal) const {
  if (goal == rank_) return std::nullopt;
  while (goal != 0 && parents_[goal] != rank_) goal = parents_[goal];
  return goal != 0 ? goal : parents_[rank_];
}

}  // namespace sbx::comm
