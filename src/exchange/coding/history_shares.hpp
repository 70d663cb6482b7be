// Moves memory to the histories in which it saves the most bits. Two ranks both hold the history of
// every chunk between them, and both know its price. So they share out that memory alike, with no
// message, and neither holds more than before. See journal/memory-by-price.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "codec/coder.hpp"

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
  using Ranks = std::pair<int, int>;
  using Key = std::tuple<std::size_t, std::size_t, int, std::int64_t>;

  static Key key_of(std::size_t plan, const codec::Site& site) {
    return {plan, site.use, site.sender, site.chunk};
  }

  std::map<Ranks, std::map<Key, Chunk>> pairs_;
};

}  // namespace sbx::exchange
