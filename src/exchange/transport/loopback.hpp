// An exchange that goes nowhere: the rank receives the values that it sends, in their order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "exchange/coding/framer.hpp"

namespace sbx::exchange {

/// Adds values that this rank would have sent to the mode's echo.
void note_sent(LocalMode& mode, std::span<const std::byte> bytes, int value_bytes);
/// Adds them as they are when a local exchange gets to them.
void note_read(LocalMode& mode, std::span<const std::byte> bytes, int value_bytes);

/// See `Exchanger::locally`. It lives for one exchange.
class Loopback {
 public:
  Loopback(LocalMode& mode, Framer& framer, const std::byte* from, std::byte* to);

  /// Adds newly released blocks to the echo. Later, their answers may have landed on them.
  void note_released();
  /// Fills a received block, from the sent ones that have been released.
  void fill(std::size_t received_block);
  /// Fills the rest.
  void finish();

 private:
  void fill(const Chunk& target);
  /// Appends the next released chunk that has not been sent. Returns false if there is none.
  bool send_one();
  /// For a rank that receives more than it has sent so far.
  void repeat_one();
  std::span<const std::byte> append(const Chunk& chunk);

  LocalMode* mode_;
  Framer* framer_;
  const std::byte* from_;
  std::byte* to_;
  std::vector<std::size_t> unsent_;  ///< Slots, the next one last.
  std::vector<std::size_t> unnoted_;
  std::vector<std::size_t> sent_;
  std::size_t repeats_ = 0;
  Buffer queue_;  ///< Sent, and not yet received.
};

}  // namespace sbx::exchange
