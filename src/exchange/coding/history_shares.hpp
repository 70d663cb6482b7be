// Moves memory to the histories in which it saves the most bits. Two ranks both hold the history of
// every chunk between them, and both know its price. So they share out that memory alike, with no
// message, and neither holds more than before. See journal/memory-by-price.md.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "codec/coder.hpp"
#include "exchange/coding/by_numbers.hpp"

namespace sbx::exchange {

class HistoryShares {
 public:
  /// The chunk's memory, over an even share.
  [[nodiscard]] double of(std::size_t plan, const codec::Site& site) const;
  /// At both ends, for each payload that travels. See `codec::Encoder::memory_price`.
  void note_price(std::size_t plan, const codec::Site& site, std::optional<int> price);
  /// Call it on all ranks after the same steps.
  void revise();

 private:
  struct Chunk {
    double values = 0;
    double share = 1;
    std::optional<int> price;  ///< The last since `revise`.
  };
  /// By the lesser and the greater of its ranks, its plan, its use, its sender and its number.
  using Chunks = ByNumbers<6, Chunk>;

  static Chunks::key_type key_of(std::size_t plan, const codec::Site& site);
  /// Those between one pair of ranks, which both ends must give in the same order.
  static void share_out(std::span<Chunks::value_type* const> chunks);

  Chunks chunks_;
};

}  // namespace sbx::exchange
