// The spacings of a block's lattices in one step: for each shell, without shaping and with it.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "codec/block/transform/tiling.hpp"
#include "codec/coder.hpp"

namespace sbx::codec {

/// The exponent of a `double` and the top five bits of its mantissa. They sort as spacings do.
enum class Spacing : std::uint16_t { none };

constexpr double size_of(Spacing spacing) {
  return std::bit_cast<double>(static_cast<std::uint64_t>(spacing) << 47);
}

/// What shaping leaves of a noise's harm, with the rounding of its taps and errors.
double harm_left(const Noise& noise);

/// Each shell's sum of squares, over the variance that it may get, added up.
double share_spent(const std::array<double, kShells>& squares, std::span<const Noise> noise);

class Spacings {
 public:
  Spacings() = default;
  /// The coarsest that keep to the noise, and to `cap` unless shaped. Empty shells get none.
  Spacings(std::span<const Noise> noise, double cap, const Tiling& tiling);

  [[nodiscard]] Spacing of(int shell, bool shaped) const {
    return spacings_[2 * shell + (shaped ? 1 : 0)];
  }
  [[nodiscard]] int finest_shell() const;
  [[nodiscard]] double finest() const { return size_of(of(finest_shell(), false)); }

  /// Whether values of type `T` can be put on each of the tiling's lattices.
  template <class T>
  [[nodiscard]] bool suit(const Tiling& tiling) const;
  /// Whether a history on those lattices is of use on these.
  [[nodiscard]] bool near(const Spacings& before) const;

  /// What the values are multiplied by, to be transformed: about one over the finest spacing. It
  /// is drawn anew in each step, so that even a field that stands still is rounded differently.
  [[nodiscard]] double gain(std::uint64_t key) const;

  /// Only the changes travel.
  void write(const Spacings& before, base::ByteWriter& out) const;
  void read_changes(base::ByteReader& in);

 private:
  std::array<Spacing, 2 * kShells> spacings_{};
};

}  // namespace sbx::codec
