// Reads a segment of the transform method. The encoder verifies its work with this same code.
#pragma once

#include <span>

#include "codec/field/channel.hpp"
#include "codec/field/source.hpp"

namespace sbx::codec::field {

/// What the encoder adds to a brick once it has seen how the coefficients decode.
struct Patch {
  struct Nudge {
    std::uint16_t at;  ///< In the work buffer. Ascending, with repeats.
    bool down;
  };
  std::array<double, 2> offsets{};  ///< One for each channel. They carry the sums.
  double nudge = 0;                 ///< Moves values of the first channel into a pointwise bound.
  std::vector<Nudge> nudges;

  void write(int channels, base::ByteWriter& out) const;
  static Patch read(int channels, const BrickLayout& layout, base::ByteReader& in);
};

/// The memory that coding needs, shared by all segments of a stream.
struct Workspace {
  explicit Workspace(const Header& header)
      : shapes(header), coder(buffer_size(header)), decoded(make_buffers(header)) {}

  Shapes shapes;
  ChannelCoder coder;
  Buffers decoded;
};

/// Whether a channel's steps follow the wavenumber.
inline bool is_graded(const Header& header, int channel) { return header.graded && channel == 0; }

class SegmentDecoder {
 public:
  /// Reads the plans and the coefficients from `in`, which is left at the patches.
  SegmentDecoder(const Header& header, Workspace& work, base::ByteReader& in);

  /// Puts the next brick's channels into `work.decoded`, if they are `wanted`.
  void read_channels(const Shape& shape, bool wanted = true);

  /// Turns those channels into the arrays' final values.
  void apply(const Shape& shape, const Patch& patch);

  /// Checks that the bricks used up the stream.
  void finish() const;

 private:
  const Header* header_;
  Workspace* work_;
  base::ByteReader plans_;
  RansDecoder coefficients_;
};

/// Where a decoder's values go: arrays that are dense over `box`, which is relative to the piece.
struct Destination {
  Box box;
  std::array<Output, 2> arrays;
};

/// `inner` in the coordinates of `outer`.
Box within(const Box& inner, const Box& outer);

void decode_transformed(const Header& header, const Segment& segment, base::ByteReader& in,
                        Workspace& work, const Destination& to);

}  // namespace sbx::codec::field
