// Holds each result's mean with no sum over the ranks. See journal/mean-by-fluxes.md.
//
// Summed over a block, a result is the symbol at 0 times the input's sum, plus the *flux* from each
// other block, less the flux to it. Both blocks take a flux from the one that it comes from, so all
// fluxes cancel exactly, however they were rounded.
#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "spectral/fft/star/deal.hpp"
#include "spectral/fft/star/legs.hpp"
#include "spectral/fft/star/symbols.hpp"

namespace sbx::spectral::star {

/// It knows only the fluxes within a row or a column. Those are all, if the operator has no corners
/// or the blocks are slabs.
template <class R>
class Fluxes {
 public:
  /// Adds its leg, which is exact.
  Fluxes(const Symbols<R>& symbols, const Mesh& mesh, std::optional<Seat> seat, Legs<R>& legs);

  /// From the first band of each input, before its cosines are taken.
  void send(std::span<const Plane<R>> inputs);
  /// By output: what the block gains in all.
  std::vector<std::complex<double>> receive();

 private:
  struct Peer {
    int axis;
    Piece out;
    Piece in;
    Dense weights;  ///< A row for each term, of the flux from each plane across `axis`.
    std::vector<std::complex<R>> sent;
  };

  const Symbols<R>* symbols_;
  Legs<R>* legs_;
  std::array<std::int64_t, 2> block_{};
  std::vector<Peer> peers_;
};

}  // namespace sbx::spectral::star
