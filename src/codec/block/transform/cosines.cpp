#include "codec/block/transform/cosines.hpp"

#include <algorithm>
#include <bit>
#include <climits>
#include <cmath>

#include "base/assert.hpp"
#include "codec/modes/taps.hpp"

namespace sbx::codec {
namespace {

int odd_part(int n) { return n >> std::countr_zero(static_cast<unsigned>(n)); }

// A pass pays for its loads, stores and twiddles, for its butterfly, and for what spills from the
// registers.
int pass_cost(int radix) {
  const int butterfly = 2 * std::countr_zero(static_cast<unsigned>(radix)) + odd_part(radix) - 1;
  return 8 + butterfly + std::min(radix * radix / 24, 6);
}

struct Choice {
  int radix = 1;
  int cost = 0;
};

Choice cheapest(int length) {
  Choice best{1, length == 1 ? 0 : INT_MAX};
  for (int radix = length; radix > 1; --radix) {
    if (length % radix != 0 || (radix % 2 == 0 && radix > kLargestUnrolledRadix)) continue;
    const int cost = pass_cost(radix) + cheapest(length / radix).cost;
    if (cost < best.cost) best = {radix, cost};
  }
  return best;
}

void add_root(std::vector<double>& constants, int turns, int whole) {
  const auto root = unit_root(turns, whole);
  constants.insert(constants.end(), {root.real(), root.imag()});
}

std::vector<double> rotations(std::span<const double> weights, bool inverse) {
  const auto n = static_cast<int>(weights.size());
  const auto scale = [&](int k, double norm) {
    return (inverse ? 1 / weights[k] : weights[k]) / std::sqrt(norm);
  };
  std::vector<double> constants{std::sqrt(0.5), scale(0, n), scale(n / 2, n)};
  for (int k = 1; 2 * k < n; ++k) {
    const auto low = unit_root(k, 4 * n) * scale(k, 2 * n);
    const auto high = unit_root(k, 4 * n) * scale(n - k, 2 * n);
    constants.insert(constants.end(), {low.real(), low.imag(), high.real(), high.imag()});
  }
  return constants;
}

Cosines::Pass plan_pass(int length, int part, std::vector<double>& constants) {
  const int radix = cheapest(part).radix;
  const int step = part / radix;
  Cosines::Pass pass{radix, step, static_cast<int>(constants.size()), 0, {}};
  for (int j = 0; j < odd_part(radix); ++j) add_root(constants, j, odd_part(radix));
  pass.first_twiddle = static_cast<int>(constants.size());
  for (int j = 1; j < step; ++j) {
    for (int p = 1; p < radix; ++p) add_root(constants, j * p, part);
  }
  for (int start = 0; start < length; start += part) {
    for (int j = 0; j < step; ++j) {
      for (int q = 0; q < radix; ++q) pass.places.push_back(start + j + q * step);
    }
  }
  return pass;
}

}  // namespace

int Cosines::cost(int length) { return cheapest(length).cost; }

Cosines::Cosines(std::span<const double> weights)
    : length(static_cast<int>(weights.size())),
      forward(rotations(weights, false)),
      inverse(rotations(weights, true)) {
  SBX_ASSERT(length > 1 && length <= kLongestLine);
  for (int part = length; part > 1; part = passes.back().twiddled) {
    passes.push_back(plan_pass(length, part, forward));
  }
  inverse.insert(inverse.end(), forward.begin() + std::ssize(inverse), forward.end());

  std::vector<int> wavenumber_at(length);
  for (int k = 0; k < length; ++k) {
    int place = 0;
    int digits = k;
    for (const Pass& pass : passes) {
      place += digits % pass.radix * pass.twiddled;
      digits /= pass.radix;
    }
    place_of.push_back(place);
    wavenumber_at[place] = k;
  }
  const auto point = [n = length](int m) { return 2 * m < n ? 2 * m : 2 * (n - m) - 1; };
  for (const int place : passes.front().places) points_in.push_back(point(place));
  for (const int place : passes.back().places) points_out.push_back(point(wavenumber_at[place]));
}

}  // namespace sbx::codec
