// In a quiet band most edge modes are far under the noise, so the codec would send them only by
// chance. The lottery takes that chance before they are computed. See
// journal/weak-modes-by-lottery.md.
//
// With `C` for a line's couplings and `S` for those among its strong modes, a band gets `S`, and
// once in `kOdds` uses `S + kOdds (C - S)`. That is `C` on average, so it adds noise and no bias.
// The hubs measure `C - S` when it is drawn, and that noise is charged to the legs back.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "spectral/fft/star/deal.hpp"
#include "spectral/fft/star/symbols.hpp"

namespace sbx::spectral::star {

/// What the lines of one band get along one axis, in one use.
struct Ticket {
  static constexpr int kOdds = 8;

  /// Whether only the strong modes are computed.
  [[nodiscard]] bool is_short() const { return strong_modes > 0 && !is_drawn; }

  std::int64_t strong_modes = 0;  ///< Of a block. 0: all, with no lottery.
  bool is_drawn = false;
};

/// By band.
using Tickets = std::vector<Ticket>;

class Lottery {
 public:
  /// Noise has a price only along the axes on which it `crosses` a codec.
  template <class R>
  Lottery(const Symbols<R>& symbols, const std::array<Line<R>, 2>& lines, const Deal& deal,
          std::array<bool, 2> crosses);

  /// `mean_squares` are those of each input's bands in the loudest block, and `noise_rms` is the
  /// least that a leg back may add. Give the same on every rank. Where ranks still round a tie
  /// differently, a mode that only some count as strong is left out for that use.
  [[nodiscard]] Tickets draw(int axis, std::span<const double> mean_squares, double noise_rms,
                             std::uint64_t key) const;

 private:
  struct Axis {
    std::vector<double> gains;  ///< By input: the square of what its modes add to the outputs.
    /// By the number of strong pairs: the square of the strongest mode that is left.
    std::vector<double> left;
  };

  /// By band. All of one phase are drawn together, so each hub has about as many in every use.
  std::vector<std::int64_t> phases_;
  std::array<Axis, 2> axes_;
};

}  // namespace sbx::spectral::star
