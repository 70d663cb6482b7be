#include "launch/ranks/process_watch.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/private_path.hpp"
#include "launch/os/mpi_segments.hpp"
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
/// In so many scans in a row, a rank that hangs has at most a tick each.
constexpr int kScansOfIdleRank = 3;

/// A rank's forked child has its mappings too.
bool shares_memory_with_ranks(pid_t pid, pid_t parent) {
  return segments_of(pid).size() > 1 && segments_of(parent).empty();
}

bool awaits_launcher(pid_t pid) {
  const std::string socket = environment_of(pid)["PMI_FD"];
  return !socket.empty() && is_reading(pid, std::atoi(socket.c_str()));
}

}  // namespace

ProcessWatch::ProcessWatch(const std::filesystem::path& pulse_folder, std::optional<int> ranks,
                           const RetryLimits& limits)
    : variable_(fmt::format("{}={}", pulse::kFolderVariable, pulse_folder.native())),
      request_file_(pulse_folder / pulse::kShowWaitsFile),
      ranks_(ranks),
      period_(std::clamp(limits.stall / 10, kShortestPeriod, kLongestPeriod)),
      look_period_(limits.stall / 4) {}

void ProcessWatch::add_to(PulseSample& sample, Time now) {
  if (sample.in_run) {
    looked_.reset();
    ask_to_show_waits(false);
    return processes_.clear();
  }
  if (now >= next_scan_) {
    if (next_scan_ > Time{0}) sample.moved |= scan(sample);
    ask_to_show_waits(
        std::ranges::any_of(processes_, [](auto& entry) { return entry.second.is_idle_rank; }));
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

bool ProcessWatch::scan(const PulseSample& sample) {
  std::map<pid_t, Process> before = std::exchange(processes_, {});
  bool moved = false;
  std::vector<pid_t> moved_a_little;
  for (const pid_t pid : all_processes()) {
    if (std::ranges::count(sample.arriving, pid) > 0 || !has_variable(pid, variable_)) continue;
    Process& process = processes_[pid] = before[pid];
    process.stat = stat_of(pid);
    const base::Usage usage = usage_of(pid);
    const base::Usage added = usage - process.last;
    process.awaits_launcher = added == base::Usage{} && awaits_launcher(pid);
    process.idle_scans = added.transfers == 0 && added.ticks() <= 1 ? process.idle_scans + 1 : 0;
    if (process.idle_scans <= kScansOfIdleRank) {
      process.is_idle_rank = process.idle_scans == kScansOfIdleRank &&
                             shares_memory_with_ranks(pid, process.stat.parent);
    }
    if (!process.update(usage, std::ranges::count(sample.napping, pid) > 0)) continue;
    const auto ticks = static_cast<double>(added.ticks());
    const auto bytes = static_cast<double>(added.transfers);
    moved |= ticks > kMostTicksOfMonitor_per_s * seconds(period_) + 1 ||
             bytes > base::kMostBytesOfMonitor_per_s * seconds(period_);
    moved_a_little.push_back(pid);
  }
  return moved ||
         !std::ranges::all_of(moved_a_little, [this](pid_t pid) { return is_helper(pid); });
}

void ProcessWatch::ask_to_show_waits(bool asks) {
  if (std::exchange(has_asked_, asks) == asks) return;
  const base::PrivatePath file(request_file_);
  asks ? mknod(file.c_str(), S_IFREG | S_IRUSR, 0) : unlink(file.c_str());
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
  look_ = std::async(std::launch::async, [this, counts, processes = processes_] {
    std::int64_t most = 0;
    Segments segments;
    for (const auto& entry : processes) {
      most = std::max(most, take_touched_pages(entry.first));
      segments.merge(segments_of(entry.first));
    }
    const std::uint64_t messages = digest_of(segments);
    const bool have_passed = std::exchange(messages_, messages) != messages;
    return counts && (most >= kLeastPagesOfWork || have_passed);
  });
  return false;
}

bool ProcessWatch::Process::update(const base::Usage& usage, bool naps) {
  const bool transferred = usage.transfers != last.transfers;
  // Naps take so few ticks that they would pass for sleep and new waits in turn.
  const bool slept = std::exchange(last, usage) == usage && !naps;
  const base::Usage added = usage - judged;
  if (!transferred && !slept && !added.can_be_judged()) {
    return naps && !std::exchange(polls, true);
  }
  judged = usage;
  const bool worked = transferred || (!slept && added.is_in_user_mode());
  const bool polled = std::exchange(polls, !worked && !slept);
  // A wait counts from its beginning.
  return worked || (polls && !polled);
}

}  // namespace sbx::launch
