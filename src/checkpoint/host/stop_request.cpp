#include "checkpoint/host/stop_request.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <ctime>
#include <mutex>
#include <set>
#include <utility>

#include "base/process.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

using Clock = std::chrono::steady_clock;

/// How long a signal that comes between runs waits for the next one.
constexpr std::time_t kGrace_s = 5;

struct Caught {
  int number = 0;
  struct sigaction previous {};
  timer_t grace{};  ///< Sends the signal again.
};

// What the handler reads.
std::atomic<bool> requested = false;
std::atomic<int> runs = 0;
std::atomic<int> grace_s = kGrace_s;
std::atomic<pid_t> owner = 0;
std::array<Caught, 2> caught{{{SIGTERM}, {SIGUSR1}}};

/// Python loads the library only when it is first used.
Clock::time_point start_of_process() {
  const std::chrono::duration<double> age(base::age_of_process_s());
  return Clock::now() - std::chrono::duration_cast<Clock::duration>(age);
}

std::mutex mutex;
Clock::time_point started = start_of_process();
double longest_save_s = 0;
bool stopped_in_part = false;
Clock::time_point must_end = Clock::time_point::max();

std::set<std::filesystem::path>& stopped_folders() {
  static std::set<std::filesystem::path> folders;
  return folders;
}

void set_grace(const Caught& signal, std::time_t seconds) {
  const itimerspec once{.it_interval = {}, .it_value = {seconds, 0}};
  timer_settime(signal.grace, 0, &once, nullptr);
}

// A forked child inherits the handler, but no run.
void on_signal(int number, siginfo_t* info, void* /*context*/) {
  if (getpid() != owner || (runs == 0 && info->si_code == SI_TIMER)) {
    std::signal(number, SIG_DFL);
    std::raise(number);
    return;
  }
  requested = true;
  if (runs == 0) set_grace(*std::ranges::find(caught, number, &Caught::number), grace_s);
}

void catch_signals() {
  const bool has_timers = owner.exchange(getpid()) == getpid();
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  for (Caught& signal : caught) {
    sigevent again{};
    again.sigev_notify = SIGEV_SIGNAL;
    again.sigev_signo = signal.number;
    if (!has_timers) timer_create(CLOCK_MONOTONIC, &again, &signal.grace);
    set_grace(signal, 0);
    struct sigaction found {};
    sigaction(signal.number, &action, &found);
    if (found.sa_sigaction != on_signal) signal.previous = found;
  }
}

/// Only a program that had a use for a signal gets it back, unless it has taken it meanwhile.
void release_signals() {
  for (const Caught& signal : caught) {
    struct sigaction now {};
    sigaction(signal.number, nullptr, &now);
    if (now.sa_sigaction == on_signal && signal.previous.sa_handler != SIG_DFL) {
      sigaction(signal.number, &signal.previous, nullptr);
    }
  }
}

}  // namespace

StopRequest::StopRequest(std::filesystem::path folder, bool is_whole_job)
    : folder_(std::move(folder)), is_whole_job_(is_whole_job) {
  // mpirun signals all ranks, and the death of one would end the runs that are still stopping.
  if (!is_whole_job && pulse::job().empty()) grace_s = 2 * kPeersWait_s;
  const std::scoped_lock lock(mutex);
  if (stopped_folders().contains(folder_)) {
    stopped_folders().clear();
    requested = stopped_in_part = false;
    must_end = Clock::time_point::max();
    started = Clock::now();
  }
  if (runs++ == 0) catch_signals();
}

StopRequest::~StopRequest() {
  const std::scoped_lock lock(mutex);
  if (--runs == 0) release_signals();
}

bool StopRequest::stands() { return requested; }

bool StopRequest::time_is_up(double limit_s, std::optional<double> started_at_s,
                             double agreeing_s) {
  using Seconds = std::chrono::duration<double>;
  const std::scoped_lock lock(mutex);
  double age_s = Seconds(Clock::now() - started).count();
  if (started_at_s) {
    const double now_s = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
    age_s = std::max(age_s, now_s - *started_at_s);
  }
  // Time to wait for one save and make another, and some to spare.
  const double margin_s = std::min(limit_s / 10, 300.0);
  const bool is_up = age_s + agreeing_s + 2 * longest_save_s + margin_s >= limit_s;
  if (is_up) {
    const Seconds left(limit_s - margin_s / 2 - age_s);
    must_end = Clock::now() + std::chrono::duration_cast<Clock::duration>(left);
  }
  return is_up;
}

void StopRequest::note_save(double seconds) {
  const std::scoped_lock lock(mutex);
  longest_save_s = std::max(longest_save_s, seconds);
}

void StopRequest::note_agreed() const {
  const std::scoped_lock lock(mutex);
  requested = true;
  stopped_in_part |= !is_whole_job_;
  stopped_folders().insert(folder_);
}

bool StopRequest::may_have_peers() {
  const std::scoped_lock lock(mutex);
  return stopped_in_part;
}

double StopRequest::spare_s() {
  const std::scoped_lock lock(mutex);
  return std::chrono::duration<double>(must_end - Clock::now()).count();
}

}  // namespace sbx::checkpoint
