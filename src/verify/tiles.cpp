#include "verify/tiles.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::run {

void sum_over_ranks(const comm::Communicator& comm, std::span<Projection> projections) {
  const std::span numbers(reinterpret_cast<double*>(projections.data()),
                          projections.size_bytes() / sizeof(double));
  comm.start_all_reduce(numbers, MPI_SUM).wait();
}

bool differ(double a, double b, double most) {
  return std::isfinite(a) != std::isfinite(b) || std::abs(a - b) > most;
}

std::optional<std::int64_t> first_departure(std::span<const Projection> projections,
                                            std::span<const double> sums, double floor,
                                            double share) {
  double squares = 0;
  for (const Projection& projection : projections) squares = std::fmax(squares, projection.squares);
  for (std::size_t i = 0; i < projections.size(); ++i) {
    if (differ(projections[i].sum, sums[i], share * std::sqrt(squares) + floor)) return i;
  }
  return {};
}

Tiles::Tiles(const comm::Communicator& comm, State& state, double amplitude,
             std::span<const double> sizes)
    : comm_(&comm), tiling_(comm, state) {
  const auto varies = [&](std::size_t array) { return !state[array].constant; };
  const auto add = [=](double value, double weight) {
    value /= amplitude;
    return std::array{weight * value, value * value};
  };
  std::vector<Projection> wholes(state.size());
  for (const auto [sum, squares] : tiling_.sum<2>(varies, add)) {
    wholes[array_at(projections_.size())].squares += squares;
    projections_.push_back({sum, squares});
  }

  // A transform spreads the round-off of loud tiles over the quiet ones.
  sum_over_ranks(comm, wholes);
  for (std::size_t i = 0; i < projections_.size(); ++i) {
    const std::size_t array = array_at(i);
    const auto nodes = static_cast<double>(volume(state[array].grid));
    projections_[i].squares += std::min<double>(Tiling::kNodes, nodes) *
                               (wholes[array].squares / nodes + sizes[array] * sizes[array] / 3);
  }
}

void Tiles::subtract(const Tiles& other) {
  std::ranges::transform(projections_, other.projections_, projections_.begin(),
                         [](const Projection& a, const Projection& b) {
                           return Projection{a.sum - b.sum, a.squares + b.squares};
                         });
}

std::vector<double> Tiles::sums() const {
  std::vector<double> sums(projections_.size());
  std::ranges::transform(projections_, sums.begin(), &Projection::sum);
  return sums;
}

Projection Tiles::projection(std::span<const double> weights) const {
  Projection all;
  for (std::size_t i = 0; i < projections_.size(); ++i) {
    const double weight = weights[array_at(i)];
    if (weight == 0) continue;
    all.sum += weight * projections_[i].sum;
    all.squares += weight * weight * projections_[i].squares;
  }
  sum_over_ranks(*comm_, std::span(&all, 1));
  return all;
}

std::vector<std::size_t> Tiles::departures(std::span<const double> sums, double share) const {
  std::vector<int> flags(tiling_.arrays());
  for (std::size_t i = 0; i < projections_.size(); ++i) {
    if (differ(projections_[i].sum, sums[i], share * std::sqrt(projections_[i].squares)))
      flags[array_at(i)] = 1;
  }
  comm_->start_all_reduce(std::span(flags), MPI_MAX).wait();
  std::vector<std::size_t> arrays;
  for (std::size_t array = 0; array < flags.size(); ++array) {
    if (flags[array] != 0) arrays.push_back(array);
  }
  return arrays;
}

std::size_t Tiles::array_at(std::size_t place) const {
  return tiling_.array_of(first() + static_cast<std::int64_t>(place));
}

}  // namespace sbx::run
