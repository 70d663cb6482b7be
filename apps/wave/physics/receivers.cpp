#include "physics/receivers.hpp"

#include <algorithm>
#include <map>
#include <tuple>
#include <unordered_map>
#include <utility>

namespace wave {
namespace {

/// Unlike +0, it changes no term, so a receiver on a node has that node's bits.
constexpr double kEmptySum = -0.0;

bool holds(const Box& box, int axis, std::int64_t node) {
  return node >= box.origin[axis] && node < box.origin[axis] + box.extent[axis];
}

}  // namespace

/// Two ranks meet the columns that pass between them in the same order, and so number them alike.
class Receivers::Planner {
 public:
  Planner(Receivers& plan, const Problem& problem, std::span<const Box> all)
      : plan_(plan), problem_(problem), home_(all[plan.team_.rank()]) {
    for (int rank = 0; rank < std::ssize(all); ++rank) {
      if (!is_within_reach(problem.grid, home_, all[rank])) continue;
      if (rank == plan.team_.rank()) self_ = boxes_.size();
      boxes_.push_back(all[rank]);
      plan.peers_.push_back({rank});
    }
    plan.columns_.resize(boxes_.size());
  }

  void add(std::int64_t number) {
    const Point& point = problem_.receivers[number];
    if (!is_within_reach(problem_.grid, {point.node, {1, 1, 1}}, home_)) return;
    const auto has_point = [&](const Box& box) { return offset_in(box, point.node) >= 0; };
    const std::uint32_t owner = std::ranges::find_if(boxes_, has_point) - boxes_.begin();
    const Stencil stencil{taps(problem_, point, 0), taps(problem_, point, 1),
                          taps(problem_, point, 2)};
    if (owner != self_) return add_part(point, stencil, self_, owner);
    const auto before = plan_.terms_.size();
    for (std::uint32_t from = 0; from < boxes_.size(); ++from)
      add_part(point, stencil, from, self_);
    std::ranges::stable_sort(terms_, {}, &std::pair<std::int64_t, Term>::first);
    for (const auto& [line, term] : std::exchange(terms_, {})) plan_.terms_.push_back(term);
    plan_.numbers_.push_back(number);
    plan_.term_counts_.push_back(plan_.terms_.size() - before);
  }

 private:
  using Stencil = std::array<std::vector<Tap>, 3>;
  /// The columns at one depth that one rank gives another.
  struct Layer {
    std::size_t depth = 0;
    std::unordered_map<std::int64_t, std::uint32_t> column_of_line{};
  };

  void add_part(const Point& point, Stencil stencil, std::uint32_t from, std::uint32_t to) {
    const Box& box = boxes_[from];
    for (int axis = 0; axis < 3; ++axis) {
      std::erase_if(stencil[axis], [&](const Tap& tap) { return !holds(box, axis, tap.node); });
      if (stencil[axis].empty()) return;
    }
    const auto [found, is_new_depth] =
        layers_.try_emplace({from, to, point.node[2], point.shift[2]}, Layer{plan_.depths_.size()});
    Layer& layer = found->second;
    if (is_new_depth && from == self_) {
      for (Tap& tap : plan_.depths_.emplace_back(stencil[2])) tap.node -= box.origin[2];
    }
    auto& values = to == self_ ? plan_.peers_[from].in : plan_.peers_[to].out;
    for (const Tap& x : stencil[0]) {
      for (const Tap& y : stencil[1]) {
        const auto line = x.node * problem_.grid[1] + y.node;
        const auto [column, is_new] = layer.column_of_line.try_emplace(line, values.size());
        if (is_new) values.push_back(0);
        if (is_new && from == self_) {
          plan_.columns_[to].push_back(
              {offset_in(box, {x.node, y.node, box.origin[2]}), layer.depth});
        }
        if (to == self_) terms_.push_back({line, {from, column->second, x.weight * y.weight}});
      }
    }
  }

  Receivers& plan_;
  const Problem& problem_;
  Box home_;
  std::vector<Box> boxes_;  ///< Of the peers.
  std::uint32_t self_ = 0;
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::int64_t, double>, Layer> layers_;
  std::vector<std::pair<std::int64_t, Term>> terms_;  ///< Of one receiver, with their lines.
};

Receivers::Receivers(const Team& team, const Problem& problem, std::span<const Box> boxes)
    : team_(team) {
  Planner planner(*this, problem, boxes);
  for (std::int64_t number = 0; number < std::ssize(problem.receivers); ++number)
    planner.add(number);
}

template <class T>
void Receivers::sample(std::span<const T> u, std::span<double> samples) {
  for (std::size_t peer = 0; peer < peers_.size(); ++peer) {
    auto& [rank, out, in] = peers_[peer];
    auto& sums = rank == team_.rank() ? in : out;
    std::ranges::transform(columns_[peer], sums.begin(), [&](const Column& column) {
      double sum = kEmptySum;
      for (const Tap& tap : depths_[column.depth]) sum += tap.weight * u[column.offset + tap.node];
      return sum;
    });
  }
  team_.swap_with(peers_);
  auto term = terms_.begin();
  std::ranges::transform(term_counts_, samples.begin(), [&](std::size_t count) {
    double sum = kEmptySum;
    for (; count > 0; --count, ++term) sum += term->weight * peers_[term->peer].in[term->column];
    return static_cast<T>(sum);  // sbx then keeps it in as few bytes.
  });
}

template void Receivers::sample(std::span<const float>, std::span<double>);
template void Receivers::sample(std::span<const double>, std::span<double>);

}  // namespace wave
