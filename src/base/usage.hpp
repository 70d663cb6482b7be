// Whether a process works, as far as the kernel's counters tell. See journal/stuck-starts.md.
#pragma once

#include <cstdint>

namespace sbx::base {

/// A helper that moves less than this only watches or logs.
inline constexpr double kMostBytesOfMonitor_per_s = 1e7;

struct Usage {
  std::int64_t transfers = 0;  ///< The bytes of its page faults, reads and writes.
  std::int64_t user_ticks = 0;
  std::int64_t system_ticks = 0;

  [[nodiscard]] std::int64_t ticks() const { return user_ticks + system_ticks; }
  /// Fewer ticks of the processor's clock say too little about where the time goes.
  [[nodiscard]] bool can_be_judged() const { return ticks() >= 30; }
  /// While MPI polls through system calls, user time is 0.1 to 1.2 times system time.
  [[nodiscard]] bool is_in_user_mode() const { return user_ticks > 5 * system_ticks; }

  Usage operator-(const Usage& earlier) const {
    return {transfers - earlier.transfers, user_ticks - earlier.user_ticks,
            system_ticks - earlier.system_ticks};
  }
  bool operator==(const Usage&) const = default;
};

}  // namespace sbx::base
