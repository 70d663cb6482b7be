#include "spectral/fft/star/lottery.hpp"

#include <algorithm>
#include <limits>

#include "base/square.hpp"
#include "codec/block/dither.hpp"
#include "codec/strip/harm.hpp"

namespace sbx::spectral::star {
namespace {

using base::square;

/// The bound on the lottery's variance in a mode, over what the codec may add there. The bound is
/// loose: the strongest weak pair then gets up to about the codec's noise, and a leg 3% more in
/// all.
constexpr double kShareOfNoise = 3;

}  // namespace

template <class R>
Lottery::Lottery(const Symbols<R>& symbols, const std::array<Line<R>, 2>& lines, const Deal& deal,
                 std::array<bool, 2> crosses) {
  for (std::int64_t band = 0; band < symbols.strips().count(); ++band)
    phases_.push_back((deal.place(band) + deal.round(band) * Ticket::kOdds / 2) % Ticket::kOdds);
  // A drawn band also gets the round-off of both couplings `kOdds` times.
  const double round_off = square(std::numeric_limits<R>::epsilon());
  for (const int axis : {kX, kY}) {
    auto& [gains, left] = axes_.at(axis);
    gains.resize(symbols.inputs());
    // The inputs have the gain of the transform along z, which the hubs undo.
    for (const Term& term : symbols.terms())
      gains[term.in] += square(symbols.gains_of_modes(term).at(axis) / symbols.strips().nz);
    for (std::int64_t count = 0; crosses.at(axis); count += 2) {
      const double strength = lines.at(axis).strength_after(count);
      if (strength == 0) break;
      left.push_back(square(strength) + round_off);
    }
  }
}

Tickets Lottery::draw(int axis, std::span<const double> mean_squares, double noise_rms,
                      std::uint64_t key) const {
  const auto& [gains, left] = axes_.at(axis);
  const double bearable = kShareOfNoise * square(noise_rms) / (Ticket::kOdds - 1);
  const auto drawn = static_cast<std::int64_t>(codec::derive_key(key, axis) % Ticket::kOdds);
  const auto bands = std::ssize(phases_);
  Tickets tickets(bands);
  for (std::int64_t band = 0; band < bands; ++band) {
    double variance = 0;
    for (std::size_t input = 0; input < gains.size(); ++input)
      variance += gains[input] * mean_squares[input * bands + band];
    for (std::int64_t pairs = codec::strip::kUsualPairs; pairs < std::ssize(left); ++pairs) {
      if (!(variance * left[pairs] < bearable)) continue;
      tickets[band] = {2 * pairs, phases_[band] == drawn};
      break;
    }
  }
  return tickets;
}

template Lottery::Lottery(const Symbols<float>&, const std::array<Line<float>, 2>&, const Deal&,
                          std::array<bool, 2>);
template Lottery::Lottery(const Symbols<double>&, const std::array<Line<double>, 2>&, const Deal&,
                          std::array<bool, 2>);

}  // namespace sbx::spectral::star
