#include "checkpoint/host/host.hpp"

#include <chrono>
#include <cstdio>

#include "checkpoint/host/thaw_watch.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

template <class Clock>
double seconds() {
  return std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
}

}  // namespace

double Host::now_s() const { return seconds<std::chrono::steady_clock>(); }
double Host::unix_time_s() const { return seconds<std::chrono::system_clock>(); }
std::uint64_t Host::random() { return std::uniform_int_distribution<std::uint64_t>()(entropy_); }

void Host::send(int rank, Buffer message, Traffic traffic) {
  transport_.send(rank, std::move(message), traffic);
}

void Host::submit(Place place, std::function<void(FileSystem&)> job) {
  auto& disk = disks_[static_cast<std::size_t>(place)];
  if (!disk) disk.emplace();
  if (place != Place::archive) return disk->submit(std::move(job));
  if (!thaw_watch_) thaw_watch_ = std::make_shared<ThawWatch>(archive_);
  disk->submit([watch = thaw_watch_, work = std::move(job)](FileSystem& files) {
    watch->run([&] { work(files); });
  });
}

void Host::say(const std::string& text) { std::fprintf(stderr, "sbx: %s\n", text.c_str()); }
void Host::working() { pulse::disk_working(); }
void Host::missing_machines() { pulse::missing_machines(); }
void Host::kept_work() { pulse::kept_work(); }
void Host::unfit(const std::string& why) { pulse::unfit(why); }

}  // namespace sbx::checkpoint
