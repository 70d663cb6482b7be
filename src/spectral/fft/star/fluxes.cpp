#include "spectral/fft/star/fluxes.hpp"

#include <numeric>

#include "codec/modes/taps.hpp"
#include "sbx/complex.hpp"

namespace sbx::spectral::star {
namespace {

/// Of a term on fields that vary only along `axis`.
std::vector<double> taps_along(const Term& term, int axis, std::array<std::int64_t, 2> grid) {
  const auto& formula = term.formula;
  const auto across = formula.factor(1 - axis, 0).value * formula.factor(kZ, 0).value *
                      static_cast<double>(grid[kX] * grid[kY]);
  std::vector<std::complex<double>> gains;
  for (std::int64_t k = 0; 2 * k <= grid.at(axis); ++k) {
    const auto factor = formula.factor(axis, k);
    gains.push_back(factor.value * across * formula.radial(factor.s));
  }
  return codec::taps_of(gains, grid.at(axis));
}

template <class R>
Plane<R> as_plane(std::vector<std::complex<R>>& values) {
  return {as_reals(std::span(values)).data(), {2, 2}};
}

}  // namespace

template <class R>
Fluxes<R>::Fluxes(const Symbols<R>& symbols, const Mesh& mesh, std::optional<Seat> seat,
                  Legs<R>& legs)
    : symbols_(&symbols), legs_(&legs) {
  const std::size_t leg = legs.size();
  legs.emplace_back().is_exact = true;
  if (!seat) return;
  const auto side = [&](int axis) {
    return mesh.cuts.at(axis).back().start + mesh.cuts.at(axis).back().size;
  };
  const Index3 extent{static_cast<std::int64_t>(symbols.outputs()), 1, 2};
  for (const int axis : {kX, kY}) {
    const auto& cuts = mesh.cuts.at(axis);
    const Range own = cuts[seat->at(axis)];
    block_.at(axis) = own.size;
    std::vector<std::vector<double>> taps;
    for (const Term& term : symbols.terms()) {
      if (cuts.size() > 1) taps.push_back(taps_along(term, axis, {side(kX), side(kY)}));
    }
    for (std::int64_t part = 0; part < std::ssize(cuts); ++part) {
      if (part == seat->at(axis)) continue;
      Dense weights(std::ssize(taps), own.size);
      for (std::int64_t term = 0; term < weights.rows(); ++term) {
        for (std::int64_t from = 0; from < own.size; ++from) {
          for (std::int64_t to = 0; to < cuts[part].size; ++to) {
            weights[term][from] +=
                codec::circulant(taps[term], cuts[part].start + to, own.start + from);
          }
        }
      }
      const auto [row, column] = moved(*seat, axis, part);
      const int rank = mesh.ranks[row * std::ssize(mesh.cuts[kY]) + column];
      peers_.push_back({axis, legs.add_sent(leg, rank, extent, Cargo::modes),
                        legs.add_received(leg, rank, extent, Cargo::modes), std::move(weights),
                        std::vector<std::complex<R>>(symbols.outputs())});
    }
  }
}

template <class R>
void Fluxes<R>::send(std::span<const Plane<R>> inputs) {
  using Sums = std::vector<std::complex<double>>;
  std::vector<std::array<Sums, 2>> of_planes;
  for (const Plane<R>& input : inputs.first(symbols_->inputs())) {
    auto& sums = of_planes.emplace_back(std::array{Sums(block_[kX]), Sums(block_[kY])});
    for (std::int64_t x = 0; x < block_[kX]; ++x) {
      for (std::int64_t y = 0; y < block_[kY]; ++y) {
        const auto value = symbols_->strips().at_zero(input.from(kX, x).from(kY, y).data);
        sums[kX][x] += value;
        sums[kY][y] += value;
      }
    }
  }
  for (Peer& peer : peers_) {
    Sums fluxes(peer.sent.size());
    for (std::int64_t row = 0; const Term& term : symbols_->terms()) {
      const Sums& sums = of_planes[term.in].at(peer.axis);
      fluxes[term.out] = std::inner_product(sums.begin(), sums.end(), peer.weights[row++].begin(),
                                            fluxes[term.out]);
    }
    for (std::size_t i = 0; i < fluxes.size(); ++i) peer.sent[i] = std::complex<R>(fluxes[i]);
    legs_->send_later(peer.out, as_plane(peer.sent));
  }
}

template <class R>
std::vector<std::complex<double>> Fluxes<R>::receive() {
  std::vector<std::complex<double>> gains(symbols_->outputs());
  std::vector<std::complex<R>> received(gains.size());
  for (const Peer& peer : peers_) {
    legs_->receive(peer.in, as_plane(received), 0);
    for (std::size_t i = 0; i < gains.size(); ++i)
      gains[i] += std::complex<double>(received[i]) - std::complex<double>(peer.sent[i]);
  }
  return gains;
}

template class Fluxes<float>;
template class Fluxes<double>;

}  // namespace sbx::spectral::star
