// The reverse of `TileEncoder`.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "codec/block/groups/history.hpp"

namespace sbx::codec {

template <class T>
class TileDecoder {
 public:
  explicit TileDecoder(const Tiling& tiling) : tiling_(tiling) {}

  void decode(base::ByteReader& in, std::uint64_t step, std::uint64_t key, View<T> block);

  /// Frees the history.
  void forget();

 private:
  struct Job;

  template <class W>
  void decode_tile(std::size_t index, bool revised, View<T> values, Job& job);

  const Tiling& tiling_;
  std::vector<TileHistory> tiles_;
  std::optional<std::uint64_t> next_step_;
  Spacings spacings_;
};

/// Adds what rounding with no shaping would, with this rms in each shell.
template <class T>
void add_rounding_noise(const Tiling& tiling, std::span<const double> rms, std::uint64_t key,
                        View<T> block);

}  // namespace sbx::codec
