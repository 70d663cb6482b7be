// Where the FFT hands the core to the exchanges.
#pragma once

#include <cstdint>

#include "base/stopwatch.hpp"
#include "comm/threads.hpp"
#include "comm/wait.hpp"

namespace sbx::spectral::fft {

class Waits {
 public:
  template <class Exchange>
  void timed(const Exchange& exchange) {
    const base::Stopwatch watch;
    const comm::Threads::Holding holding;
    exchange();
    if (!comm::Threads::is_helper()) seconds_ += watch.seconds();
  }

  /// Counts the points of bundles that were worked on, and keeps the links busy meanwhile.
  void after(std::int64_t points) {
    if (comm::Threads::is_helper()) return;
    points_ += points;
    if (points_ < kPointsBetweenPauses) return;
    points_ = 0;
    timed(comm::progress);
  }

  [[nodiscard]] double seconds() const { return seconds_; }

 private:
  static constexpr std::int64_t kPointsBetweenPauses = 4096;  ///< About 50 microseconds.
  std::int64_t points_ = 0;
  double seconds_ = 0;
};

}  // namespace sbx::spectral::fft
