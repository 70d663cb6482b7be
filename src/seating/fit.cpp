#include "seating/fit.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "seating/surcharge.hpp"

namespace sbx::seating {
namespace {

/// A line has some 20 edge modes however short it is.
constexpr double kLeastPlanes = 24;
constexpr double kThinnest = 0.4;
/// Of the lines that are filled one after the other, and of those across them. The largest block
/// sets the memory, and the time of a step that waits for its links.
constexpr std::array kThickest{1.19, 1.09};
/// Of the work that shrinks, the share that follows the length of each side, and not the area.
constexpr double kSideShare = 0.125;

/// Times vary from step to step, so those just under the longest count too.
double penalty(double time) {
  const double cube = time * time * time;
  return (cube * cube) * (cube * cube);
}

/// Of a block whose sides are `x` and `y` times the even ones.
double work_share(double x, double y) {
  return (1 - 2 * kSideShare) * x * y + kSideShare * (x + y);
}

double time_of(const Cost& cost, double share) {
  return cost.seconds * (cost.fixed_share + (1 - cost.fixed_share) * share);
}

/// Each machine's side along `axis`, over the even one.
std::vector<double> sides(const Cuts& cuts, int axis) {
  const double even = cuts.even(axis);
  std::vector<double> all(cuts.place.size());
  for (int m = 0; m < std::ssize(all); ++m)
    all[m] = static_cast<double>(cuts.thickness.at(axis)[cuts.line(m, axis)]) / even;
  return all;
}

std::vector<double> work_shares(const Cuts& cuts, std::size_t machines) {
  std::vector<double> shares(machines, 1);
  if (!cuts.place.empty())
    std::ranges::transform(sides(cuts, 0), sides(cuts, 1), shares.begin(), work_share);
  return shares;
}

/// The choice of one entry of each list whose indices add up to `total`, at the least sum.
std::vector<std::int64_t> cheapest_choice(const std::vector<std::vector<double>>& lists,
                                          std::int64_t total) {
  std::vector<double> best(total + 1, HUGE_VAL);
  best[0] = 0;
  std::vector last(lists.size(), std::vector<std::int64_t>(total + 1));
  const std::int64_t most = std::ssize(lists[0]) - 1;
  for (std::int64_t list = 0; list < std::ssize(lists); ++list) {
    const auto least_sum = std::max<std::int64_t>(total - most * (std::ssize(lists) - 1 - list), 0);
    for (std::int64_t sum = std::min(total, most * (list + 1)); sum >= least_sum; --sum) {
      best[sum] += lists[list][0];
      for (std::int64_t i = 1; i <= std::min(most, sum); ++i) {
        if (best[sum - i] + lists[list][i] >= best[sum]) continue;
        best[sum] = best[sum - i] + lists[list][i];
        last[list][sum] = i;
      }
    }
  }
  std::vector<std::int64_t> choice(lists.size());
  for (auto list = lists.size(); list-- > 0;) total -= choice[list] = last[list][total];
  return choice;
}

/// Leaves the other axis as it is.
void fit_axis(Cuts& cuts, int axis, double thickest, std::span<const Cost> costs) {
  auto& thickness = cuts.thickness.at(axis);
  const double even = cuts.even(axis);
  const auto thinnest = std::min(std::max(kLeastPlanes, kThinnest * even), even);
  const auto least = std::max(cuts.least.at(axis), static_cast<std::int64_t>(thinnest));
  const auto most = static_cast<std::int64_t>(std::max(thickest * even, std::ceil(even)));
  const auto spare_planes = cuts.length(axis) - least * std::ssize(thickness);
  if (thickness.size() == 1 || spare_planes < 0) return;

  const auto across = sides(cuts, 1 - axis);
  const double unit_s = median(seconds_of(costs));
  std::vector penalties(thickness.size(), std::vector<double>(most - least + 1));
  for (auto planes = least; planes <= most; ++planes) {
    const double side = surcharge(planes) * static_cast<double>(planes) / even;
    for (int m = 0; m < std::ssize(costs); ++m) {
      penalties[cuts.line(m, axis)][planes - least] +=
          penalty(time_of(costs[m], work_share(side, across[m])) / unit_s);
    }
  }
  thickness = cheapest_choice(penalties, spare_planes);
  for (auto& planes : thickness) planes += least;
}

Cuts fit_by_lines_of(int axis, Cuts cuts, std::span<const Cost> costs) {
  std::vector<int> order(costs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](int m) { return costs[m].seconds; });
  const auto rows = static_cast<int>(cuts.thickness[0].size());
  const auto columns = static_cast<int>(cuts.thickness[1].size());
  for (int at = 0; at < rows * columns; ++at)
    cuts.place[order[at]] = axis == 0 ? at : at % rows * columns + at / rows;
  for (int round = 0; round < 2; ++round) {
    fit_axis(cuts, axis, kThickest[0], costs);
    fit_axis(cuts, 1 - axis, kThickest[1], costs);
  }
  return cuts;
}

}  // namespace

double median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

std::vector<double> seconds_of(std::span<const Cost> costs) {
  std::vector<double> seconds(costs.size());
  std::ranges::transform(costs, seconds.begin(), &Cost::seconds);
  return seconds;
}

std::vector<double> times_on(const Cuts& cuts, std::span<const Cost> costs) {
  std::vector<double> times = work_shares(cuts, costs.size());
  std::ranges::transform(costs, times, times.begin(), time_of);
  return times;
}

std::vector<Cost> even_costs(const Cuts& cuts, std::span<const Cost> measured) {
  std::vector<Cost> costs;
  for (const double share : work_shares(cuts, measured.size())) {
    const auto [seconds, fixed] = measured[costs.size()];
    const double growth = fixed + (1 - fixed) / share;
    costs.push_back({seconds * growth, fixed / growth});
  }
  return costs;
}

double longest(const Cuts& cuts, std::span<const Cost> costs) {
  return std::ranges::max(times_on(cuts, costs));
}

Cuts fit(const Cuts& cuts, std::span<const Cost> costs) {
  Cuts by_rows = fit_by_lines_of(0, cuts, costs);
  Cuts by_columns = fit_by_lines_of(1, cuts, costs);
  return longest(by_rows, costs) <= longest(by_columns, costs) ? by_rows : by_columns;
}

bool has_leeway(const Cuts& cuts) {
  return std::ranges::any_of(std::array{0, 1}, [&](int axis) {
    return cuts.thickness.at(axis).size() > 1 && cuts.even(axis) >= 1.25 * kLeastPlanes;
  });
}

}  // namespace sbx::seating
