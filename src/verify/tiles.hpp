// A sum for every 4,096 nodes of the state, so that one changed cell shows in a grid of any size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "record/findings.hpp"
#include "verify/portions.hpp"
#include "verify/step_parts.hpp"

namespace sbx::run {

/// Initial states and sources are often worked out in `float`, whatever the solver's type, and with
/// functions whose last digits depend on the CPU.
inline constexpr double kFloatShare = 1e-5;

/// A sum of values with random weights. Its round-off goes with the root of `squares`.
struct Projection {
  double sum = 0;
  double squares = 0;
  double squares_with_energy = 0;  ///< The part of `squares` in arrays that are known to have any.

  void add(double weight, double value) {
    sum += weight * value;
    squares += value * value;
  }
  static auto fields(auto& s) { return std::tie(s.sum, s.squares, s.squares_with_energy); }
};

/// What one source alone makes of a state at rest.
struct LoneSource {
  std::int64_t onset = 0;  ///< The step in which it first fires.
  Projection answer{};
  static auto fields(auto& s) { return std::tie(s.onset, s.answer); }
};

/// Two for each step.
struct StepProjections {
  std::vector<Projection> sources{};
  std::vector<Projection> answers{};
  /// The first of the sources that share their onset with another, in the order of the onsets.
  std::vector<LoneSource> lone_sources{};
  Firings firings{};
  std::vector<StepParts> parts{};  ///< Of `sources`, after a sweep. No stage keeps them.
  static auto fields(auto& s) { return std::tie(s.sources, s.answers, s.lone_sources, s.firings); }
};

/// Collective. Sums each of them over the ranks.
void sum_over_ranks(const comm::Communicator& comm, std::span<Projection> projections);

/// The tiles are the same on any number of ranks, and each rank holds an equal run of them.
class Tiles {
 public:
  /// Collective. Of the state over `amplitude`. Round-off is also expected from a step's input, in
  /// which the values of each array were of these `sizes`.
  Tiles(const comm::Communicator& comm, State& state, double amplitude,
        std::span<const double> sizes);

  void subtract(const Tiles& other);
  [[nodiscard]] std::int64_t total() const { return tiling_.portion().total; }
  [[nodiscard]] std::int64_t first() const { return tiling_.portion().first; }
  /// These two are this rank's.
  [[nodiscard]] const std::vector<Projection>& projections() const { return projections_; }
  [[nodiscard]] std::vector<double> sums() const;
  /// Collective. Of all tiles, with a weight for each array.
  [[nodiscard]] Projection projection(std::span<const double> weights) const;
  /// Collective. The arrays in which a tile differs from `sums` by more than `share` of its size.
  [[nodiscard]] std::vector<std::size_t> departures(std::span<const double> sums,
                                                    double share) const;
  /// Of this rank's tile at that `place`.
  [[nodiscard]] std::size_t array_at(std::size_t place) const;

 private:
  const comm::Communicator* comm_;
  Tiling tiling_;
  std::vector<Projection> projections_;
};

/// Whether they are further apart than `most`. Two that are not finite are alike.
bool differ(double a, double b, double most);
/// The first of `projections` that is not its `sums`, to `share` of the largest and `floor`.
std::optional<std::int64_t> first_departure(std::span<const Projection> projections,
                                            std::span<const double> sums, double floor = 0,
                                            double share = kFloatShare);

}  // namespace sbx::run
