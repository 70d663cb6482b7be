#include "launch/ranks/process_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "launch/os/process.hpp"
#include "launch/os/touched_pages.hpp"
#include "pulse/page.hpp"

namespace sbx::launch {
namespace {

constexpr Time kShortestPeriod{200};
constexpr Time kLongestPeriod{2000};
/// Fewer ticks of the processor's clock say too little about where the time goes.
constexpr std::int64_t kTicksToJudge = 30;
/// MPI polls through system calls. While it waits, user time is 0.1 to 1.2 times system time.
constexpr std::int64_t kLeastUserToSystem = 5;
/// A wait in MPI touches 20 to 70 pages, however long it lasts. See journal/work-in-the-kernel.md.
constexpr std::int64_t kLeastPagesOfWork = 192;
/// A helper that does less than this only watches or logs.
constexpr double kMostTicksOfMonitor_per_s = 10;
constexpr double kMostBytesOfMonitor_per_s = 1e7;
constexpr std::int64_t kPageBytes = 4096;

}  // namespace

ProcessWatch::ProcessWatch(const std::filesystem::path& pulse_folder, std::optional<int> ranks,
                           const RetryLimits& limits)
    : variable_(fmt::format("{}={}", pulse::kFolderVariable, pulse_folder.native())),
      ranks_(ranks),
      period_(std::clamp(limits.stall / 10, kShortestPeriod, kLongestPeriod)),
      look_period_(limits.stall / 4) {}

void ProcessWatch::add_to(PulseSample& sample, Time now) {
  if (sample.in_run) {
    looked_.reset();
    return processes_.clear();
  }
  if (now >= next_scan_) {
    if (next_scan_ > Time{0}) sample.moved |= scan(sample.arriving);
    if (sample.moved) looked_.reset();
    sample.moved = sample.moved || touches_memory(now);
    next_scan_ = now + period_;
  }
  const auto polls = [&](const auto& entry) {
    return entry.second.polls && std::ranges::count(sample.arriving, entry.first) == 0;
  };
  const auto waiting = std::ssize(sample.arriving) + std::ranges::count_if(processes_, polls);
  sample.waiting = waiting > 0;
  sample.asleep = !ranks_ || waiting < *ranks_;
}

bool ProcessWatch::scan(const std::vector<int>& arriving) {
  std::map<pid_t, Process> before = std::exchange(processes_, {});
  bool moved = false;
  std::vector<pid_t> moved_a_little;
  for (const pid_t pid : all_processes()) {
    if (std::ranges::count(arriving, pid) > 0 || !has_variable(pid, variable_)) continue;
    Process& process = processes_[pid] = before[pid];
    process.stat = stat_of(pid);
    const Usage then = process.last;
    if (!process.update(usage_of(pid, process.stat))) continue;
    const Usage& now = process.last;
    const auto ticks = static_cast<double>(now.user_ticks + now.system_ticks - then.user_ticks -
                                           then.system_ticks);
    const auto bytes = static_cast<double>(now.transfers - then.transfers);
    moved |= ticks > kMostTicksOfMonitor_per_s * seconds(period_) + 1 ||
             bytes > kMostBytesOfMonitor_per_s * seconds(period_);
    moved_a_little.push_back(pid);
  }
  return moved ||
         !std::ranges::all_of(moved_a_little, [this](pid_t pid) { return is_helper(pid); });
}

bool ProcessWatch::is_helper(pid_t pid) const {
  const auto parent = processes_.find(processes_.at(pid).stat.parent);
  return parent != processes_.end() &&
         ((parent->second.polls && parent->second.stat.runs) || is_helper(parent->first));
}

// No counter shows what a socket sends or what the kernel copies between two ranks, and by its
// ticks that looks like polling. The look is slow, so it has a thread.
bool ProcessWatch::touches_memory(Time now) {
  if (look_.valid()) {
    return look_.wait_for(Time{0}) == std::future_status::ready && look_.get() && looked_;
  }
  if (looked_ && now < *looked_ + look_period_) return false;
  // The first look only clears the marks that earlier work has left.
  const bool counts = std::exchange(looked_, now).has_value();
  look_ = std::async(std::launch::async, [counts, processes = processes_] {
    std::int64_t most = 0;
    for (const auto& entry : processes) most = std::max(most, take_touched_pages(entry.first));
    return counts && most >= kLeastPagesOfWork;
  });
  return false;
}

bool ProcessWatch::Process::update(const Usage& usage) {
  const bool transferred = usage.transfers != last.transfers;
  const bool slept = std::exchange(last, usage) == usage;
  const std::int64_t user = usage.user_ticks - judged.user_ticks;
  const std::int64_t system = usage.system_ticks - judged.system_ticks;
  if (!transferred && !slept && user + system < kTicksToJudge) return false;
  judged = usage;
  const bool worked = transferred || (!slept && user > kLeastUserToSystem * system);
  const bool polled = std::exchange(polls, !worked && !slept);
  // A wait counts from its beginning.
  return worked || (polls && !polled);
}

ProcessWatch::Usage ProcessWatch::usage_of(pid_t pid, const ProcessStat& stat) {
  Usage usage{stat.page_faults * kPageBytes, stat.user_ticks, stat.system_ticks};
  std::ifstream io(fmt::format("/proc/{}/io", pid));
  std::string name;
  // Calls that move nothing, `syscr` and `syscw`, are how some programs poll.
  for (std::int64_t count = 0; io >> name >> count;) {
    if (!name.starts_with("sysc")) usage.transfers += count;
  }
  return usage;
}

}  // namespace sbx::launch
