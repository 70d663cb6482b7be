#include "codec/block/groups/spacings.hpp"

#include <algorithm>
#include <cmath>

#include "codec/block/groups/quantiser.hpp"
#include "codec/block/lattice.hpp"

namespace sbx::codec {
namespace {

// Between the finest and the coarsest lattice of a block, and between two steps.
constexpr double kWidestRatio = 0x1p16;
constexpr double kLargestChange = 1024;

Spacing at_most(double size) {
  return static_cast<Spacing>(std::bit_cast<std::uint64_t>(size) >> 47);
}

}  // namespace

// The kept bits of an error are shaped. The rest is independent of them, and stays white.
double harm_left(const Noise& noise) {
  const double of_taps = std::sqrt(noise.harm) + 2 * kTapUnit;
  const double harm = of_taps * of_taps + 1.0 / (1 << 2 * kErrorBits);
  return noise.harm > 0 && harm < 1 ? harm : 1;
}

double share_spent(const std::array<double, kShells>& squares, std::span<const Noise> noise) {
  double sum = 0;
  for (std::size_t shell = 0; shell < noise.size(); ++shell) {
    if (squares[shell] > 0) sum += squares[shell] / noise[shell].rms / noise[shell].rms;
  }
  return sum;
}

Spacings::Spacings(std::span<const Noise> noise, double cap, const Tiling& tiling) {
  const auto plain = [&](std::size_t shell) {
    return std::min(noise[shell].rms / std::sqrt(kRoundingVariance), cap);
  };
  double coarsest = INFINITY;
  for (std::size_t shell = 0; shell < noise.size(); ++shell) {
    if (tiling.values[shell] > 0) coarsest = std::min(coarsest, plain(shell) * kWidestRatio / 2);
  }
  for (std::size_t shell = 0; shell < noise.size(); ++shell) {
    if (tiling.values[shell] == 0) continue;
    const double shaped = plain(shell) / std::sqrt(harm_left(noise[shell]));
    spacings_[2 * shell] = at_most(std::min(plain(shell), coarsest));
    spacings_[2 * shell + 1] = at_most(std::min(shaped, coarsest));
  }
}

int Spacings::finest_shell() const {
  int finest = 0;
  for (int shell = 1; shell < kShells; ++shell) {
    if (of(shell, false) == Spacing::none) continue;
    if (of(finest, false) == Spacing::none || of(shell, false) < of(finest, false)) finest = shell;
  }
  return finest;
}

template <class T>
bool Spacings::suit(const Tiling& tiling) const {
  const double least = finest();
  for (std::size_t i = 0; i < spacings_.size(); ++i) {
    const double size = size_of(spacings_[i]);
    if (tiling.values[i / 2] > 0 && !(size >= least && size <= least * kWidestRatio)) return false;
  }
  return gain_for_spacing<T>(least).has_value();
}

template bool Spacings::suit<float>(const Tiling&) const;
template bool Spacings::suit<double>(const Tiling&) const;

bool Spacings::near(const Spacings& before) const {
  return std::ranges::equal(spacings_, before.spacings_, [](Spacing a, Spacing b) {
    return size_of(std::max(a, b)) <= kLargestChange * size_of(std::min(a, b));
  });
}

double Spacings::gain(std::uint64_t key) const {
  const double mantissa = 1 + static_cast<double>(key >> 41) * 0x1p-23;
  return std::ldexp(mantissa, -std::ilogb(finest()) - 1);
}

void Spacings::write(const Spacings& before, base::ByteWriter& out) const {
  std::uint64_t changed = 0;
  for (std::size_t i = 0; i < spacings_.size(); ++i) {
    if (spacings_[i] != before.spacings_[i]) changed |= 1ULL << i;
  }
  out.put_varint(changed);
  for (; changed != 0; changed &= changed - 1) out.put(spacings_[std::countr_zero(changed)]);
}

void Spacings::read_changes(base::ByteReader& in) {
  auto changed = in.get_varint();
  if (changed >> spacings_.size() != 0) in.fail("it has a lattice for a shell that does not exist");
  for (; changed != 0; changed &= changed - 1) {
    spacings_[std::countr_zero(changed)] = in.get<Spacing>();
  }
}

}  // namespace sbx::codec
