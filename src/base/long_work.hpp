// Work that may take minutes, in the layers that know nothing of a launcher.
#pragma once

#include <atomic>

namespace sbx::base {

/// A run points this at its sign of life.
inline std::atomic<void (*)()> on_long_work = nullptr;

/// Call it for each small part of such work, lest the rank be taken for stuck.
inline void note_long_work() {
  if (const auto show = on_long_work.load(std::memory_order_relaxed)) show();
}

}  // namespace sbx::base
