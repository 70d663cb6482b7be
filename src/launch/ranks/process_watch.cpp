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
/// A wait in MPI touches 20 to 70 pages, however long it lasts. See journal/work-in-the-kernel.md.
constexpr std::int64_t kLeastPagesOfWork = 192;
/// A helper that does less than this only watches or logs.
constexpr double kMostTicksOfMonitor_per_s = 10;

bool awaits_launcher(pid_t pid) {
  const std::string socket = environment_of(pid)["PMI_FD"];
  return !socket.empty() && is_reading(pid, std::atoi(socket.c_str()));
}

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
  sample.launching = sample.position.runs == 0 && std::ranges::any_of(processes_, [](auto& entry) {
                       return entry.second.awaits_launcher;
                     });
  sample.waiting = waiting > 0 || sample.launching;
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
    const base::Usage usage = usage_of(pid);
    const base::Usage added = usage - process.last;
    process.awaits_launcher = added == base::Usage{} && awaits_launcher(pid);
    if (!process.update(usage)) continue;
    const auto ticks = static_cast<double>(added.ticks());
    const auto bytes = static_cast<double>(added.transfers);
    moved |= ticks > kMostTicksOfMonitor_per_s * seconds(period_) + 1 ||
             bytes > base::kMostBytesOfMonitor_per_s * seconds(period_);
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

bool ProcessWatch::Process::update(const base::Usage& usage) {
  const bool transferred = usage.transfers != last.transfers;
  const bool slept = std::exchange(last, usage) == usage;
  const base::Usage added = usage - judged;
  if (!transferred && !slept && !added.can_be_judged()) return false;
  judged = usage;
  const bool worked = transferred || (!slept && added.is_in_user_mode());
  const bool polled = std::exchange(polls, !worked && !slept);
  // A wait counts from its beginning.
  return worked || (polls && !polled);
}

}  // namespace sbx::launch
