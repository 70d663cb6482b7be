// Codes one rank's piece of a checkpointed array. The format is in docs/formats/field.md.
//
// Every squared norm here is a sum over pieces: the pieces' `error`s add up to at least the whole
// error's squared norm, seams included, and their `floor`s to at most the whole state's. So ranks
// add up their `survey`s, share out the error allowed, and then `encode` alone.
// All functions are thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "codec/field/pin_set.hpp"
#include "sbx/box.hpp"
#include "sbx/state.hpp"

namespace sbx::codec {

struct Survey {
  /// False if any value is NaN or infinite.
  bool finite = true;
  /// A lower bound on the piece's part of the energy, or of the squared norm that a field names.
  double floor = 0;
  double kinetic_energy = 0;  ///< Of a wave pair.
};

template <class T>
Survey survey(const WavePair<T>& pair);
template <class T>
Survey survey(const Field<T>& field);

/// The error energy that cannot move `energy` by over 0.1%: |dE| <= 2 sqrt(E e) + e.
constexpr double error_that_keeps(double energy) { return 4.99e-4 * 4.99e-4 * energy; }

/// A piece's share of what the whole grid's error may be. Equal noise at each node is cheapest.
constexpr double share_of(double allowed, const Box& box, const Index3& grid) {
  return allowed * (static_cast<double>(volume(box.extent)) / static_cast<double>(volume(grid)));
}

/// The errors are measured by decoding `bytes`, and hold on every CPU.
struct EncodedField {
  std::vector<std::byte> bytes;
  double error = 0;      ///< An upper bound on the error's energy or squared norm.
  double max_error = 0;  ///< An upper bound on each value's absolute error.
};

/// Returns a verified stream with `error <= allowed`, tightened or lossless where it has to be.
/// An `allowed` of 0 is lossless. Values that are not finite are kept bit for bit.
/// Keeps the sum of `u` and the momentum, `sum((u - u_previous) / c^2)`, to round-off.
template <class T>
EncodedField encode_field(const WavePair<T>& pair, double allowed);

/// Pinned places at which some fields are equal, or nearly so. Each of their streams holds one
/// field's values there, rounded, and its own exact differences from those. So all get one error.
struct Ties {
  const Pins* places = nullptr;
  std::vector<double> values;  ///< Of that field, before they were rounded.
  EncodedField rounded;
};

/// Aims at an error with this variance. There are none if the places are too scattered to gain.
template <class T>
std::optional<Ties> encode_ties(const Field<T>& leader, const Pins& places, double variance);

/// `allowed` applies to `Norm::l2`, `gradient` and `energy`, as a squared norm. For the first two
/// the whole grid's is `bound^2` times the sum of the floors. The other norms need only `bound`.
/// `pins` is for `l2` and `energy`. Those values are kept bit for bit, but then no sum is, unless
/// its weights are 0 there. The error of `ties` is not part of the result's `error`.
template <class T>
EncodedField encode_field(const Field<T>& field, double allowed, const Pins& pins = {},
                          const Ties* ties = nullptr);

/// What a stream says about itself.
struct FieldInfo {
  int value_bytes = 0;  ///< 4 or 8.
  int arrays = 0;       ///< 2 for a `WavePair`, 1 for a `Field`.
  Box box{};
  double error = 0;
  double max_error = 0;
};

/// These two throw `Exit::halted` on a malformed stream. They do not detect every changed bit:
/// the piece's checksum does that.
FieldInfo inspect_field(std::span<const std::byte> bytes);

/// Writes the values that lie in `box`, over which the arrays are dense, and leaves the rest.
/// For a `WavePair`, `first` is `u` and `second` is `u_previous`.
template <class T>
void decode_field(std::span<const std::byte> bytes, const Box& box, std::span<T> first,
                  std::span<T> second = {});

/// Any other bytes, losslessly. `unpack_bytes` throws `Exit::halted` on a malformed stream.
std::vector<std::byte> pack_bytes(std::span<const std::byte> bytes);
std::vector<std::byte> unpack_bytes(std::span<const std::byte> packed);

}  // namespace sbx::codec
