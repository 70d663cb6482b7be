#include "pulse/own_work.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/process.hpp"
#include "base/usage.hpp"

namespace sbx::pulse {
namespace {

/// To read /proc would itself pass for work, with a supervisor that can see this process after all.
base::Usage own_usage() {
  constexpr std::int64_t kBlockBytes = 512;
  const auto ticks = [](timeval time) { return time.tv_sec * 100 + time.tv_usec / 10'000; };
  rusage own{};
  getrusage(RUSAGE_SELF, &own);
  return {(own.ru_minflt + own.ru_majflt) * getpagesize() +
              (own.ru_inblock + own.ru_oublock) * kBlockBytes,
          ticks(own.ru_utime), ticks(own.ru_stime)};
}

}  // namespace

void watch_own_work(std::chrono::duration<double> period, std::function<void()> tell) {
  base::start_detached([period, tell = std::move(tell)] {
    base::Usage last = own_usage();
    for (base::Usage judged = last;;) {
      std::this_thread::sleep_for(period);
      const base::Usage now = own_usage();
      const auto bytes = static_cast<double>((now - std::exchange(last, now)).transfers);
      bool has_worked = bytes > base::kMostBytesOfMonitor_per_s * period.count();
      if ((now - judged).can_be_judged())
        has_worked |= (now - std::exchange(judged, now)).is_in_user_mode();
      if (has_worked) tell();
    }
  });
}

}  // namespace sbx::pulse
