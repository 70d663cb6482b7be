#include "verify/local_bends.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/square.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

/// By this much a bend must stand out from the other tiles, and from its own round-off.
constexpr double kOverRoundOff = 8;
constexpr std::size_t kSums = 4;

double sign_of(std::span<const Rung> rungs, const Rung& rung) {
  return &rung == &rungs.back() ? -1 : 1;
}

}  // namespace

// Among fewer tiles none could stand out that far, and a sketch is as good.
LocalBends::LocalBends(Trial& trial, const Identity& identity, bool has_source)
    : trial_(&trial),
      identity_(&identity),
      tiling_(*trial.subject().comm, trial.state()),
      is_large_(static_cast<double>(tiling_.portion().total) > base::square(kOverRoundOff)),
      source_(tiling_.portion().count) {
  if (is_large_ && has_source) source_ = sketch_tiles(1);
}

std::vector<TileSketch> LocalBends::sketch_tiles(double amplitude) const {
  const auto varies = [this](std::size_t array) { return !trial_->state()[array].constant; };
  return tiling_.sum<kSums + 1>(varies, [unit = 1 / amplitude](double value, double weight) {
    value *= unit;
    const auto bits = std::bit_cast<std::uint64_t>(weight);
    const auto term = [=](int shift) {
      return std::copysign(1.0, std::bit_cast<double>(bits << shift)) * value;
    };
    return TileSketch{term(0), term(13), term(14), term(15), value * value};
  });
}

void LocalBends::measure(Rung& rung) const {
  if (!is_large_) return;
  auto& tiles = rung.tiles.emplace(sketch_tiles(rung.amplitude));
  for (std::size_t i = 0; i < tiles.size(); ++i) {
    for (std::size_t k = 0; k < kSums; ++k) tiles[i].at(k) -= source_[i].at(k) / rung.amplitude;
  }
}

// A source may be far louder than the probe, and then takes only the round-off of a few operations.
bool LocalBends::has_odd_tile(std::span<const Rung> rungs) const {
  const Subject& subject = trial_->subject();
  std::array<double, 2> moments{};
  double highest = 0;
  for (std::int64_t i = 0; i < std::ssize(source_); ++i) {
    const double size = identity_->sizes[tiling_.array_of(tiling_.portion().first + i)];
    TileSketch sum{};
    for (const Rung& rung : rungs) {
      const TileSketch& tile = rung.tiles.value()[i];
      for (std::size_t k = 0; k < kSums; ++k) sum.at(k) += sign_of(rungs, rung) * tile.at(k);
      const double of_source = source_[i][kSums] / base::square(rung.amplitude);
      sum[kSums] += std::max(tile[kSums] - of_source, 0.0) + of_source / 64 +
                    Tiling::kNodes * size * size / 3;
    }
    const double residual =
        std::sqrt(std::inner_product(sum.begin(), sum.end() - 1, sum.begin(), 0.0) / kSums);
    const double most = round_off_share(subject.precision) * std::sqrt(sum[kSums]);
    if (!std::isnormal(most) || !std::isfinite(residual)) continue;
    highest = std::max(highest, residual / most);
    moments = {moments[0] + base::square(residual / most), moments[1] + 1};
  }
  subject.comm->start_all_reduce(std::span<double>(moments), MPI_SUM).wait();
  return subject.comm->any(highest > 1 &&
                           highest > kOverRoundOff * std::sqrt(moments[0] / moments[1]));
}

std::vector<double> LocalBends::norms_of_tiles() const {
  std::vector<double> norms;
  for (const TileSketch& tile : sketch_tiles(1)) norms.push_back(std::sqrt(tile[kSums]));
  return norms;
}

// An `advance` fires no source here. Any other's round-off may lie wherever it has reached, and is
// the same at both factors.
std::vector<double> LocalBends::take_residual(std::span<const Rung> rungs, double factor) const {
  const Subject& subject = trial_->subject();
  State& state = trial_->state();
  const auto step = [&] {
    const std::int64_t n = identity_->typical_step;
    subject.solver->advance ? trial_->advance(std::vector<double>(trial_->sources(n).size()))
                            : trial_->step(n);
  };
  double of_source = 0;
  for (const Rung& rung : rungs) of_source -= sign_of(rungs, rung) / (factor * rung.amplitude);
  trial_->from_rest(step);
  state.scale(of_source);
  std::vector<double> most = norms_of_tiles();
  const double loudest =
      subject.comm->all_reduce(most.empty() ? 0 : std::ranges::max(most), MPI_MAX);
  for (double& norm : most) norm = norm > 0 ? loudest : 0;
  for (const Rung& rung : rungs) {
    const StateCopy sum = trial_->copy_state();
    trial_->load_rest();
    for (const auto seed : rung.seeds)
      trial_->add_probe(identity_->sizes, factor * rung.amplitude, seed);
    step();
    state.scale(sign_of(rungs, rung) / (factor * rung.amplitude));
    const Tiles tiles(*subject.comm, state, 1, identity_->sizes);
    for (std::size_t i = 0; i < most.size(); ++i)
      most[i] = std::hypot(most[i], std::sqrt(tiles.projections()[i].squares));
    sum.add_to_state(1);
  }
  for (double& norm : most) norm *= round_off_share(subject.precision);
  return most;
}

// Probes of nearly the same size have the same bend, and other round-off.
bool LocalBends::finds_one(std::span<const Rung> rungs,
                           const std::function<bool(std::size_t)>& matters) const {
  constexpr double kNearly = 1.000707;
  const auto has_tiles = [](const Rung& rung) { return rung.tiles.has_value(); };
  if (!has_tiles(rungs.back()) || (std::ranges::all_of(rungs, has_tiles) && !has_odd_tile(rungs)))
    return false;
  const std::vector<double> most = take_residual(rungs, 1);
  const std::vector<double> bends = norms_of_tiles();
  {
    const StateCopy first = trial_->copy_state();
    std::ignore = take_residual(rungs, kNearly);
    first.add_to_state(-1);
  }
  const std::vector<double> round_off = norms_of_tiles();
  std::vector<int> is_bent(tiling_.arrays());
  for (std::int64_t i = 0; i < std::ssize(bends); ++i) {
    if (bends[i] > most[i] && bends[i] > kOverRoundOff * round_off[i])
      is_bent[tiling_.array_of(tiling_.portion().first + i)] = 1;
  }
  trial_->subject().comm->start_all_reduce(std::span(is_bent), MPI_MAX).wait();
  for (std::size_t array = 0; array < is_bent.size(); ++array) {
    if (is_bent[array] != 0 && matters(array)) return true;
  }
  return false;
}

}  // namespace sbx::run
