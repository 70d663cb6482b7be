// Which wavenumbers a rank holds depends on the ranks and their machines. So a spectrum that is
// protected as a box can come back only to the layout that it was saved from.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <variant>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

/// A rank's part in an FFT.
struct SpectrumLayout {
  std::uint64_t digest = 0;        ///< Of every rank's wavenumbers.
  std::int64_t size = 0;           ///< Of this rank's spectrum, in complex values.
  Index3 extent{};                 ///< The same by axis.
  std::array<bool, 3> is_split{};  ///< Whether the ranks share out that axis's wavenumbers.
  Index3 grid{};                   ///< Of the fields in space.
  Box box{};
};

/// Whether an array over `box` could be some of these spectra, as far as this rank can tell.
bool has_size_of(const SpectrumLayout& layout, const Box& box);
/// The same for some of their modes: it is not over the FFT's grid, and is split only as they are.
bool fits_some_modes(const SpectrumLayout& layout, const Item& item, const Box& box);
/// Whether it is split along an axis in another way than the FFT's fields in space.
bool departs_from_space(const SpectrumLayout& layout, const Item& item, const Box& box);

using Reals = std::variant<std::span<const float>, std::span<const double>>;

/// The arrays of one call of an FFT, as pairs of reals.
struct Transform {
  Reals spectrum;
  Reals field;
  bool is_forward = false;
};

/// Whether `derived` is a part of `values` times a factor for each pair, in a way that cannot be
/// chance: the factors are all of one size, or all real or imaginary, while the values vary.
bool is_derived_from(const Reals& derived, const Reals& values);

}  // namespace sbx::checkpoint
