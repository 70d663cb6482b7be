// A clip is a run of frames that are transformed along time as well as space. A wave then fills
// only the thin cone of coefficients whose frequency fits their wavenumber. The transforms are
// orthonormal, so each frame's L2 error is known without decoding. See docs/formats/series.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/field/lapping.hpp"
#include "codec/field/rows.hpp"
#include "codec/field/segment_decoder.hpp"

namespace sbx::codec::field {

inline constexpr int kMostClipFrames = 48;

/// One row of a brick in every frame of a clip.
struct Tile {
  bool along_time = false;  ///< Whether the rows are modes in time, or else the frames' own.
  std::uint64_t rows = 0;   ///< A bit for each row that is not all zeros.
};

/// The brick in a work buffer.
inline View<float> view_of(const BrickLayout& layout, float* buffer) {
  const auto [planes, rows, columns] = layout.extent;
  return {buffer, {planes, rows, columns}, {layout.plane_stride(), layout.row_stride(), 1}};
}

inline void copy_row(const float* from, std::int64_t count, float* to) {
  std::copy_n(from, count, to);
}

/// Calls `copy(from, count, to)` for each row of two views of one extent.
template <class From, class To, class Copy>
void each_row(View<From> from, View<To> to, const Copy& copy) {
  for (std::int64_t i = 0; i < to.extent[0]; ++i) {
    for (std::int64_t j = 0; j < to.extent[1]; ++j)
      copy(from.row(i, j), to.extent[2], to.row(i, j));
  }
}

class ClipEncoder {
 public:
  explicit ClipEncoder(const FieldInfo& piece);

  /// Takes a frame whose squared error may be `allowed`. It declines one that needs a step of its
  /// own, and an empty clip declines one that float32 cannot transform finely enough.
  bool add(const Input& input, double allowed);
  [[nodiscard]] int frames() const { return static_cast<int>(frames_.size()); }
  /// The memory that the frames take.
  [[nodiscard]] std::int64_t held_bytes() const { return held_bytes_; }
  /// Codes the frames, and starts a new clip.
  std::vector<std::byte> finish();

 private:
  /// Its numbers are in units of `unit_`.
  struct Frame {
    /// For each brick, the sorted coefficients, less the rows at the end that are far below a step.
    std::vector<std::vector<float>> bricks;
    double allowed = 0;
    double dropped = 0;  ///< The squares of those rows.
    double squares = 0;
  };
  struct Attempt;

  std::optional<Frame> analyse(const Input& input, double unit);
  void encode_brick(std::size_t brick, Attempt& attempt) const;
  Tile encode_tile(Attempt& attempt) const;

  Header header_;
  Lapping lapping_;
  Shapes shapes_;
  std::vector<float> folded_;  ///< A whole frame.
  AlignedVector<float> space_;
  AlignedVector<float> spectrum_;
  std::vector<Frame> frames_;
  double unit_ = 0;  ///< The step that the first frame would have alone.
  std::int64_t held_bytes_ = 0;
};

/// Throws `Exit::halted` on a malformed stream, which must outlive it.
class ClipDecoder {
 public:
  ClipDecoder(std::span<const std::byte> bytes, int frames);

  [[nodiscard]] const FieldInfo& info() const { return header_.info; }
  /// The segments that it reads stay decoded, so other frames then cost only the transforms.
  void decode(int frame, const Destination& to);

 private:
  struct Brick {
    std::vector<Tile> tiles;
    std::vector<float> rows;
  };

  std::vector<Brick> read_segment(const Segment& segment, std::span<const std::byte> bytes) const;
  void synthesise(const Box& box, const Brick& brick, int frame, View<float> to);

  base::ByteReader in_;
  Header header_;
  int frames_;
  double step_;
  Lapping lapping_;
  Shapes shapes_;
  std::vector<float> folded_;  ///< The bricks that a box depends on.
  AlignedVector<float> space_;
  AlignedVector<float> spectrum_;
  std::vector<std::span<const std::byte>> segments_;
  std::vector<std::vector<Brick>> decoded_;
};

}  // namespace sbx::codec::field
