// Seeded delays of this rank and of its messages, by way of MPI's profiling interface.
#pragma once

#include <cstdint>

namespace sbx::test {

/// While one exists, the rank pauses at random within MPI calls, and its sends leave late. A send's
/// buffer is read only when it leaves. Make no blocking MPI call meanwhile, as none would leave.
class Delays {
 public:
  explicit Delays(std::uint64_t seed);
  Delays(const Delays&) = delete;
  Delays& operator=(const Delays&) = delete;
  ~Delays();

  /// Now and then, pauses for long enough that the other ranks get as far as they can.
  static void dawdle();
};

}  // namespace sbx::test
