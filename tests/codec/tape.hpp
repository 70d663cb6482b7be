// Recorded payloads of one block: the golden file's format, and the fuzzer's input.
#pragma once

#include "base/bytes.hpp"
#include "link.hpp"

namespace sbx::codec {

inline constexpr Index3 kTapeExtent{20, 5, 14};

/// The taps are a stencil's, so that they do not depend on the C library.
template <class T>
Geometry tape_geometry() {
  if constexpr (std::is_same_v<T, float>) return {kTapeExtent, {}, Geometry::Place()};
  return {kTapeExtent, {Axis{.taps = {-2, 1, 0, 0, 0, 1}}, spectral_axis(kTapeExtent[1]), Axis()}};
}

/// Each step has a payload of `float` values, then one of `double`. Calls `visit(step, values)`
/// with each one decoded.
template <class Visit>
void play_tape(std::span<const std::byte> tape, const Visit& visit) {
  Link<float> floats(tape_geometry<float>());
  Link<double> doubles(tape_geometry<double>());
  base::ByteReader in(tape, "tape");
  const auto play = [&]<class T>(Link<T>& link) {
    link.decoder.decode(in.get_bytes(in.get_varint()), {++link.step, link.seed},
                        dense_view<T>(link.delivered, kTapeExtent));
    visit(link.step, link.delivered);
  };
  while (!in.rest().empty()) {
    play(floats);
    play(doubles);
  }
}

}  // namespace sbx::codec
