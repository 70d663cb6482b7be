#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace sbx::spectral {

/// The cache lines of the next bundle, which the butterflies of this one fetch a few at a time.
/// Fetched in a burst, they would stall the core for about as long as the transforms take.
class Lookahead {
 public:
  using Lines = std::span<const std::byte* const>;

  /// Starts a bundle, whose transforms are taken to be as long as the last one's.
  void restart() {
    last_points_ = std::max<std::int64_t>(points_, 1);
    points_ = 0;
    size_ = taken_ = 0;
  }

  void add(const void* first, std::int64_t count, std::int64_t stride_bytes = 64) {
    if (size_ + count > std::ssize(lines_)) lines_.resize(size_ + count);
    const auto* line = static_cast<const std::byte*>(first);
    for (auto& entry : std::span(lines_).subspan(size_, count)) {
      entry = line;
      line += stride_bytes;
    }
    size_ += count;
  }

  /// The share of a pass over this many points.
  Lines take(std::int64_t points) {
    points_ += points;
    const auto first = taken_;
    taken_ = std::min(size_, size_ * points_ / last_points_);
    return std::span(lines_).subspan(first, taken_ - first);
  }

 private:
  std::vector<const std::byte*> lines_;
  std::int64_t size_ = 0;
  std::int64_t taken_ = 0;
  std::int64_t points_ = 0;
  std::int64_t last_points_ = 1;
};

}  // namespace sbx::spectral
