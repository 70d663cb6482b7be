// Codes one rank's piece of several frames of a series. The format is in docs/formats/series.md.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sbx/state.hpp"

namespace sbx::codec {

namespace field {
class ClipEncoder;
class ClipDecoder;
}  // namespace field

/// Under `Norm::l2` frames are coded together, and wait in memory for that. Any other is coded
/// alone.
class FramesEncoder {
 public:
  /// The frames that wait take `memory_bytes` at most, and one frame more.
  explicit FramesEncoder(std::int64_t memory_bytes);
  FramesEncoder(const FramesEncoder&) = delete;
  FramesEncoder& operator=(const FramesEncoder&) = delete;
  ~FramesEncoder();

  /// `allowed` is as for `encode_field`. Every frame has the same type, grid and box.
  template <class T>
  void add(const Field<T>& frame, double allowed);
  /// Of the frames that no longer wait.
  [[nodiscard]] std::int64_t coded_bytes() const { return std::ssize(bytes_); }
  /// Gives the stream of all frames since the last call. It is empty if the box is.
  std::vector<std::byte> finish();

 private:
  void close_clip();

  std::int64_t memory_bytes_;
  std::unique_ptr<field::ClipEncoder> clip_;
  std::vector<std::byte> bytes_;
};

/// Throws `Exit::halted` on a malformed stream. Neighbouring frames are cheap in either order.
class FramesDecoder {
 public:
  FramesDecoder(std::span<const std::byte> bytes, const Index3& grid);
  FramesDecoder(FramesDecoder&&) noexcept;
  FramesDecoder& operator=(FramesDecoder&&) noexcept;
  ~FramesDecoder();

  /// Writes the values that lie in `box`, over which `values` is dense, and leaves the rest.
  template <class T>
  void decode(std::int64_t frame, const Box& box, std::span<T> values);
  /// The largest error that any frame declares for a real, apart from those in clips.
  [[nodiscard]] double max_error() const;

 private:
  struct Entry {
    std::int64_t first_frame = 0;
    int clip_frames = 0;  ///< 0 for a field stream.
    std::span<const std::byte> bytes;
  };

  std::vector<std::byte> bytes_;
  Index3 grid_;
  std::vector<Entry> entries_;
  std::int64_t frames_ = 0;
  const Entry* open_ = nullptr;
  std::unique_ptr<field::ClipDecoder> clip_;
};

}  // namespace sbx::codec
