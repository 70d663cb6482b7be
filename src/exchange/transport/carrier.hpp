// A way to take some of a plan's chunks to other ranks.
#pragma once

#include <cstdint>
#include <vector>

namespace sbx::exchange {

class Carrier {
 public:
  /// Which released chunks may leave.
  enum class Order : std::uint8_t {
    timetable,  ///< None before an earlier one, so that each machine sends to a different one.
    any,        ///< No more are about to be released.
  };

  Carrier() = default;
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  virtual ~Carrier() = default;

  virtual void begin() = 0;
  // Each takes a short turn, and returns whether it found anything to do.
  /// Packs, sends and accepts: the work that other ranks and the link may be waiting for.
  virtual bool forward(Order order) = 0;
  /// Puts chunks that have come into the client's array.
  virtual bool deliver() = 0;
  virtual void end() {}

  [[nodiscard]] virtual bool done() const = 0;
  virtual void list_awaited(std::vector<int>& peers) const = 0;
};

}  // namespace sbx::exchange
