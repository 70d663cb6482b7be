// Machines as unequal as those of a real cluster, where 128 took 77, 161 and 409 ms a step.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>

#include "seating/fit.hpp"

namespace sbx::seating {

constexpr double kMedian_s = 0.161;
constexpr double kSpread = 0.33;

inline double chance(std::mt19937& random, double spread) {
  return std::exp(spread * std::normal_distribution()(random));
}

inline std::vector<Cost> unequal_machines(std::mt19937& random, int count,
                                          double spread = kSpread) {
  std::vector<Cost> costs(count);
  for (Cost& cost : costs) cost = {kMedian_s * chance(random, spread), 0.25};
  return costs;
}

inline Cuts even_cuts(int rows, int columns, std::int64_t side) {
  Cuts cuts{.least = {2, 2}, .place = std::vector<int>(std::size_t{1} * rows * columns)};
  std::iota(cuts.place.begin(), cuts.place.end(), 0);
  for (const auto& [axis, lines] : {std::pair{0, rows}, std::pair{1, columns}}) {
    for (int line = 0; line < lines; ++line)
      cuts.thickness.at(axis).push_back(side * (line + 1) / lines - side * line / lines);
  }
  return cuts;
}

}  // namespace sbx::seating
