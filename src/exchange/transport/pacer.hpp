// Paces a rank's sends between machines by what it receives, with no acknowledgements: those would
// queue behind the data. A rank may be one window ahead of the chunks due to it by the timetable.
//
// It cannot deadlock. Take the earliest moment with a chunk not wholly sent, and of its senders the
// one that has sent the fewest bytes. That rank has all earlier chunks, and at least as many bytes
// of any unfinished one of that moment, so it is not ahead at all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "exchange/layout/schedule.hpp"

namespace sbx::exchange {

/// What has come from other machines in this exchange.
struct Intake {
  std::int64_t values = 0;         ///< Of whole chunks.
  std::int64_t partial_bytes = 0;  ///< Of the others.
};

/// The next piece of a chunk's message.
struct Fragment {
  std::size_t appointment = 0;  ///< Its position in the timetable.
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
};

class Pacer {
 public:
  Pacer() = default;
  Pacer(std::span<const Appointment> sent, std::span<const Appointment> received);

  /// `bytes_per_value` says how large the missing chunks are likely to be.
  [[nodiscard]] bool allows(const Fragment& fragment, const Intake& intake,
                            double bytes_per_value) const;
  /// Fits the window to the speed of the exchange that has just ended.
  void learn(std::int64_t bytes_sent, double seconds, double latency_s);

 private:
  /// The values due to this rank, as of one of its own chunks.
  struct Due {
    std::int64_t earlier = 0;
    std::int64_t meanwhile = 0;
  };

  static constexpr double kLeastWindowBytes = 96 << 10;

  std::vector<Due> due_;
  double window_bytes_ = kLeastWindowBytes;
};

}  // namespace sbx::exchange
