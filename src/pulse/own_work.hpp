#pragma once

#include <chrono>
#include <functional>

namespace sbx::pulse {

/// A supervisor sees only its own host's processes. So on any other, a rank has a thread that calls
/// `tell` after each period in which the process has computed, read or written.
void watch_own_work(std::chrono::duration<double> period, std::function<void()> tell);

}  // namespace sbx::pulse
