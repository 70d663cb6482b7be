#include "pulse/life_watch.hpp"

#include <fstream>
#include <string>
#include <utility>

#include "base/life.hpp"

namespace sbx::pulse {

LifeWatch::LifeWatch(std::chrono::duration<double> period, std::function<void()> tell)
    : looks_in_period_(static_cast<std::int64_t>(period / kBetweenLooksForLife)),
      tell_(period.count() > 0 ? std::move(tell) : nullptr) {}

bool LifeWatch::has_read() {
  // Far more than this call's own read.
  constexpr std::int64_t kLeastBytes = 2048;
  std::string name;
  std::int64_t bytes = 0;
  std::ifstream("/proc/self/io") >> name >> bytes;
  return bytes - std::exchange(bytes_read_, bytes) >= kLeastBytes;
}

// The supervisor sees the steps on its own host, so they need no word.
void LifeWatch::look(Page& page, bool is_seen) {
  // A launcher counts the reads on its own host, and would take those of `has_read` for work.
  if (look_for_life([&] { return !is_seen && has_read(); })) {
    ++page.own_beats;
    ++page.beats;
  }
  const bool has_moved = std::exchange(beats_, page.beats) != page.beats;
  if (std::exchange(step_, page.step) != page.step) quiet_looks_ = 0;
  if (quiet_looks_++ < looks_in_period_ || !has_moved || is_seen || !tell_) return;
  quiet_looks_ = 1;
  tell_();
}

}  // namespace sbx::pulse
