// Reads and writes of any length, in parts that a slow disk ends well within the launcher's stall
// timeout. Each part is a sign of life. The names are exported for sbx-wave, as in base/life.hpp.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "sbx/export.h"

namespace sbx {

/// The launcher's stall timeout, in seconds.
inline constexpr const char* kStallTimeoutVariable = "SBX_PULSE_TIMEOUT_S";

/// Returns how many bytes it has read, which are fewer only at the file's end, or -1 with `errno`.
SBX_EXPORT std::int64_t read_at(int file, std::int64_t offset, std::span<std::byte> bytes);

/// Writes one file, and syncs it in *stretches*, so that no later sync has much to do. The first is
/// short, and each is sized by the time of the last. A call that fails returns false with `errno`.
class SBX_EXPORT PacedWriter {
 public:
  PacedWriter();

  [[nodiscard]] bool write(int file, std::int64_t offset, std::span<const std::byte> bytes);
  /// Never repeat one that has failed: Linux marks the pages clean, so the second would lie.
  [[nodiscard]] bool sync(int file);

  /// For a write by another call: its most bytes, and how many it has written, and how slowly.
  [[nodiscard]] std::int64_t room() const { return stretch_bytes_ - unsynced_bytes_; }
  [[nodiscard]] bool note_written(int file, std::int64_t bytes, double seconds = 0);

 private:
  std::int64_t stretch_bytes_;
  std::int64_t unsynced_bytes_ = 0;
  double spent_s_ = 0;  ///< On those.
};

}  // namespace sbx
