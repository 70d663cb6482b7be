// Transforms, rounds, predicts and entropy-codes a block, a tile at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "codec/block/groups/group_encoder.hpp"
#include "codec/block/report.hpp"
#include "codec/block/transform/tile_transform.hpp"

namespace sbx::codec {

template <class T>
class TileEncoder {
 public:
  explicit TileEncoder(const Tiling& tiling) : tiling_(tiling) {}

  /// Gives nothing if it cannot meet the order.
  std::optional<Report> encode(View<const T> block, std::uint64_t step, std::uint64_t key,
                               const Order& order, base::ByteWriter& out);

  /// Frees the history. The next step starts afresh.
  void forget();
  [[nodiscard]] int memory_price() const { return allocation_.price(); }

 private:
  struct TileState {
    TileHistory history;
    std::vector<GroupNotes> notes;
    int wait = 0;  ///< The steps until all groups are due.
    int age = 0;   ///< The steps since the history began.
    bool precise = false;
  };

  struct Job;

  bool encode_tiles(View<const T> block, const Order& order, Job& job);
  /// Unless `delivered` is null, it gets what the receiver will.
  template <class W>
  bool encode_tile(std::size_t index, View<const T> values, View<T> delivered, Job& job);
  template <class W>
  bool encode_groups(std::size_t index, double boost, bool deliver, W* strips, Job& job);
  void drop_history(std::size_t index);

  const Tiling& tiling_;
  std::vector<TileState> tiles_;
  std::optional<std::uint64_t> next_step_;
  Spacings spacings_;
  Allocation allocation_;
};

}  // namespace sbx::codec
