#include "spectral/fft/star/levels.hpp"

#include <algorithm>
#include <cmath>

#include "base/square.hpp"
#include "run/access.hpp"

namespace sbx::spectral::star {
namespace {

using base::square;

/// Over evenly spaced wavenumbers of the grid. The symbol is smooth, so a few serve.
double mean_square_gain(const fft::Formula& formula, const Index3& grid) {
  constexpr std::int64_t kSamples = 24;
  std::array<std::vector<Factor>, 3> factors;
  for (int axis = 0; axis < 3; ++axis) {
    const auto count = std::min(grid[axis], kSamples);
    for (std::int64_t i = 0; i < count; ++i)
      factors.at(axis).push_back(formula.factor(axis, (2 * i + 1) * grid[axis] / (2 * count)));
  }
  double sum = 0;
  double count = 0;
  for (const Factor& x : factors[kX]) {
    for (const Factor& y : factors[kY]) {
      for (const Factor& z : factors[kZ]) {
        const auto [value, s] = x * y * z;
        sum += std::norm(value) * square(formula.radial(s));
        ++count;
      }
    }
  }
  return square(static_cast<double>(volume(grid))) * sum / count;
}

/// White noise in a block reaches each projected mode times its strength.
template <class R>
double mean_square_strength(const Line<R>& line, std::span<const Range> blocks) {
  double sum = 0;
  for (const Range& block : blocks) {
    for (const double strength : line.basis(block.size).modes().strengths) sum += square(strength);
  }
  return sum / static_cast<double>(line.modes());
}

/// The most that an error in a projected mode adds to a term's result: for the modes of lines along
/// x and y, and for corners. It is 0 where the term has none. Modes come times the strengths that
/// their convolutions have in any term, which for a corner may be far less than its weight.
template <class R>
std::array<double, 3> gains_of_modes(const Symbols<R>& symbols, const Term& term) {
  std::array<std::vector<double>, 2> strengths;
  std::array<double, 3> gains{};
  for (const int axis : {kX, kY}) {
    for (std::int64_t profile = 0; const auto& place : term.convolutions.at(axis)) {
      const double strength = place ? symbols.convolutions(axis)[*place].strength : HUGE_VAL;
      strengths.at(axis).push_back(strength);
      gains.at(axis) =
          std::max(gains.at(axis), term.separation.strength(axis, profile++) / strength);
    }
  }
  for (std::int64_t x = 0; x < std::ssize(strengths[kX]); ++x) {
    for (std::int64_t y = 0; y < std::ssize(strengths[kY]); ++y) {
      gains[2] = std::max(
          gains[2], term.separation.strength_of_pair(x, y) / strengths[kX][x] / strengths[kY][y]);
    }
  }
  for (double& gain : gains) gain *= term.separation.largest_gain();
  return gains;
}

}  // namespace

template <class R>
Levels::Levels(const Symbols<R>& symbols, const std::array<Line<R>, 2>& lines, const Mesh& mesh,
               const Routing& routing, const Wiring<R>& wiring, const Index3& grid) {
  const auto add = [this](std::size_t leg, Share share) {
    variances_.resize(std::max(variances_.size(), leg + 1));
    if (std::isfinite(share.of_mean_square)) variances_[leg].push_back(share);
  };
  // The modes that get noise, for each value of a field: along x and y, and in corners.
  std::array<double, 3> density{0, 0, 1};
  for (const int axis : {kX, kY}) {
    const double modes = static_cast<double>(lines.at(axis).modes()) / grid[axis];
    // Hubs share the lines only about evenly.
    const double crossing = routing.crossing(mesh, axis);
    density.at(axis) = crossing > 0 ? modes * std::max(crossing, 0.5) : 0;
    density[2] *= modes;
  }

  // For each input: the variance in the modes of lines, and in corners.
  std::vector<std::array<double, 2>> of_inputs(symbols.inputs(), {HUGE_VAL, HUGE_VAL});
  for (const Term& term : symbols.terms()) {
    const double half = square(run::kRoundOffNoise) * mean_square_gain(term.formula, grid) / 2;
    const auto gains = gains_of_modes(symbols, term);
    double modes = 0;
    for (std::size_t kind = 0; kind < gains.size(); ++kind)
      modes += gains.at(kind) > 0 ? density.at(kind) : 0;
    for (std::size_t kind = 0; kind < gains.size(); ++kind) {
      double& variance = of_inputs[term.in].at(kind / 2);
      if (modes * gains.at(kind) > 0)
        variance = std::min(variance, half / modes / square(gains.at(kind)));
    }
    // The outputs lack the gain of the transform back along z.
    const auto [legs, returned] = wiring.returns_of(term.out, density);
    for (const std::size_t leg : legs)
      add(leg, {term.in, returned > 0 ? half / returned / square(grid[kZ]) : 0});
  }
  for (std::size_t input = 0; input < symbols.inputs(); ++input) {
    const auto [of_lines, of_corners] = of_inputs[input];
    if (const auto leg = wiring.corner_leg_of(input)) add(*leg, {input, of_corners});
    for (const auto& [leg, whole_axis] : wiring.legs_of(input)) {
      const double harm =
          whole_axis ? mean_square_strength(lines.at(*whole_axis), mesh.cuts.at(*whole_axis)) : 1;
      add(leg, {input, of_lines / harm});
    }
  }
}

double Levels::of_leg(std::size_t leg, std::span<const double> mean_squares) const {
  double variance = 0;
  if (leg >= variances_.size()) return 0;
  for (const auto& [input, share] : variances_[leg]) variance += share * mean_squares[input];
  return std::sqrt(variance);
}

template Levels::Levels(const Symbols<float>&, const std::array<Line<float>, 2>&, const Mesh&,
                        const Routing&, const Wiring<float>&, const Index3&);
template Levels::Levels(const Symbols<double>&, const std::array<Line<double>, 2>&, const Mesh&,
                        const Routing&, const Wiring<double>&, const Index3&);

}  // namespace sbx::spectral::star
