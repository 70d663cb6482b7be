// The start of a stream, and how it cuts the piece into bricks and segments.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "codec/field/field_codec.hpp"
#include "codec/kernels/brick.hpp"

namespace sbx::codec::field {

/// Names a stream in messages.
inline constexpr std::string_view kStreamName = "field stream";

/// A brick's work buffer has at most this many values, so that 16 bits can index it.
inline constexpr int kLargestBuffer = 1 << 16;

inline BrickLayout layout_of(const Index3& extent) {
  return {{static_cast<int>(extent[0]), static_cast<int>(extent[1]), static_cast<int>(extent[2])}};
}

/// Bricks are transformed one at a time. A segment is a run of them that is coded, verified and,
/// if need be, tightened together. Their boxes are relative to the piece.
using Segment = std::vector<Box>;

enum class Method : std::uint8_t { exact, transform };

struct Header {
  FieldInfo info;
  Index3 brick{};  ///< The last brick along an axis takes what is left.
  std::int64_t bricks_per_segment = 0;
  /// `spacing^-2`, scaled to a largest of 1.
  std::array<float, 3> axis_weights{1, 1, 1};
  /// Whether the first channel's steps shrink with wavenumber, as a gradient norm wants.
  bool graded = false;
  bool is_dithered = false;  ///< Its bricks are rounded at random, with no bias.
  bool has_pins = false;     ///< It then has no segments of its own: see pins.hpp.

  [[nodiscard]] std::int64_t segment_count() const;
  [[nodiscard]] Segment segment(std::int64_t index) const;
};

/// A header with the bricks and segments that suit the box.
Header plan_header(const FieldInfo& info);

std::int64_t node_count(const Segment& segment);

/// Its size does not depend on the errors, so they can be filled in last.
void write_header(const Header& header, base::ByteWriter& out);
Header read_header(base::ByteReader& in);

}  // namespace sbx::codec::field
