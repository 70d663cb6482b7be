// Barriers among some ranks of a machine. A rank sleeps in them, so its core is free for its mates.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "comm/window.hpp"

namespace sbx::comm {

/// They are numbered, and order all access to shared memory. A rank may arrive at one and not wait,
/// as long as it cannot come to it again before all have arrived.
class Barriers {
 public:
  /// See `Window::make`. `comm` must outlive them.
  static std::optional<Barriers> make(const Communicator& comm, std::span<const int> mates,
                                      std::size_t count, bool shares_cores);

  void arrive(std::size_t barrier) noexcept;
  /// Until all mates have arrived there as often as this rank. Background work goes on, slowly.
  void wait(std::size_t barrier);

 private:
  Barriers(const Communicator& comm, std::span<const int> mates, bool shares_cores, Window window);

  /// The arrivals of each mate, and then of all. They wrap around.
  [[nodiscard]] std::span<std::uint32_t> counts(std::size_t barrier) const;

  const Communicator* comm_;
  std::vector<int> mates_;
  std::size_t own_;
  bool shares_cores_;
  Window window_;
  std::vector<std::chrono::nanoseconds> last_waits_;  ///< By barrier.
};

}  // namespace sbx::comm
