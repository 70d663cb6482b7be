#include "checkpoint/host/stop_request.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <mutex>
#include <set>
#include <utility>

#include "base/process.hpp"
#include "checkpoint/host/stop_relay.hpp"
#include "checkpoint/host/teams.hpp"
#include "pulse/job_notes.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

using Clock = std::chrono::steady_clock;

/// How long a signal that comes between runs waits for the next one.
constexpr std::time_t kGrace_s = 5;

struct Caught {
  int number = 0;
  struct sigaction previous {};
  bool is_mpis = false;  ///< Whether `previous` is. MPICH's calls the program's in turn.
  timer_t grace{};       ///< Sends the signal again.
};

// What the handler reads.
std::atomic<bool> requested = false;
std::atomic<int> runs = 0;
std::atomic<int> signals_heard = 0;
std::atomic<bool> has_teams = false;
/// With teams, a signal between runs ends the process only so long after the first.
std::atomic<double> patience_s = 0;
std::atomic<double> first_signal_s = 0;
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
double test_s = 0;
bool is_team = false;
double spare_from_start_s = HUGE_VAL;  ///< The wait for other teams ends so long after `started`.

std::set<std::filesystem::path>& stopped_folders() {
  static std::set<std::filesystem::path> folders;
  return folders;
}

/// The longest save of all the job's starts. A restart may not see one end before it must stop.
double longest_save_of_job_s() {
  constexpr std::string_view kNote = "save_s=";
  static double noted_s = [&] {
    double most_s = 0;
    for (const std::string& note : pulse::job_notes()) {
      if (note.starts_with(kNote)) most_s = std::max(most_s, std::atof(&note[kNote.size()]));
    }
    return most_s;
  }();
  if (longest_save_s > std::max(1.25 * noted_s, 1.0)) {
    noted_s = longest_save_s;
    pulse::leave_job_note(std::string(kNote) + std::to_string(std::lround(std::ceil(noted_s))));
  }
  return std::max(longest_save_s, noted_s);
}

void set_grace(const Caught& signal, std::time_t seconds) {
  const itimerspec once{.it_interval = {}, .it_value = {seconds, 0}};
  timer_settime(signal.grace, 0, &once, nullptr);
}

// A forked child inherits the handler, but no run.
void on_signal(int number, siginfo_t* info, void* /*context*/) {
  const Caught& signal = *std::ranges::find(caught, number, &Caught::number);
  const bool is_passed_on = signal.is_mpis && runs == 0;
  if (is_passed_on) signal.previous.sa_handler(number);
  const double now_s = std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
  const bool is_overdue = has_teams ? first_signal_s > 0 && now_s - first_signal_s > patience_s
                                    : info->si_code == SI_TIMER;
  if (getpid() != owner || (runs == 0 && is_overdue && !is_passed_on)) {
    std::signal(number, SIG_DFL);
    std::raise(number);
    return;
  }
  requested = true;
  ++signals_heard;
  if (first_signal_s == 0) first_signal_s = now_s;
  if (runs == 0 && !has_teams && !is_passed_on) set_grace(signal, kGrace_s);
}

bool belongs_to_mpi(const struct sigaction& action) {
  Dl_info handler{};
  Dl_info mpi{};
  return (action.sa_flags & SA_SIGINFO) == 0 &&
         dladdr(reinterpret_cast<void*>(action.sa_handler), &handler) != 0 &&
         dladdr(reinterpret_cast<void*>(PMPI_Init), &mpi) != 0 &&
         handler.dli_fbase == mpi.dli_fbase;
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
    if (found.sa_sigaction == on_signal) continue;
    signal.previous = found;
    signal.is_mpis = belongs_to_mpi(found);
  }
}

/// Only a program that had a use for a signal gets it back, unless it has taken it meanwhile.
void release_signals() {
  for (const Caught& signal : caught) {
    struct sigaction now {};
    sigaction(signal.number, nullptr, &now);
    if (now.sa_sigaction == on_signal && signal.previous.sa_handler != SIG_DFL && !signal.is_mpis) {
      sigaction(signal.number, &signal.previous, nullptr);
    }
  }
}

/// `sbx node` lets the other ranks stop after the death of one. A supervisor passes signals on by
/// itself, so only it can tell which is a further one.
void note_teams() {
  if (has_teams || pulse::is_under_node()) return;
  patience_s = pulse::job().empty() ? pulse::stop_patience_s() : HUGE_VAL;
  has_teams = true;
}

double age_s(std::optional<double> started_at_s) {
  using Seconds = std::chrono::duration<double>;
  const double own_s = Seconds(Clock::now() - started).count();
  const double now_s = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
  return started_at_s ? std::max(own_s, now_s - *started_at_s) : own_s;
}

double margin_s(double limit_s) { return std::min(limit_s / 10, 300.0); }

}  // namespace

StopRequest::StopRequest(std::filesystem::path folder, bool is_whole_job)
    : folder_(std::move(folder)) {
  const std::scoped_lock lock(mutex);
  is_team = !is_whole_job;
  if (is_team) note_teams();
  if (stopped_folders().contains(folder_)) {
    stopped_folders().clear();
    teams::forget_stop();
    stop_relay::forget();
    requested = false;
    first_signal_s = 0;
    spare_from_start_s = HUGE_VAL;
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
  const std::scoped_lock lock(mutex);
  // Time to wait for one save and make another, and some to spare.
  const double saving_s = agreeing_s + 2 * longest_save_of_job_s() + margin_s(limit_s);
  // A job that only tested would never get on.
  return age_s(started_at_s) + saving_s + std::min(test_s, limit_s / 3) >= limit_s;
}

bool StopRequest::time_is_over(double limit_s, std::optional<double> started_at_s) {
  const std::scoped_lock lock(mutex);
  return age_s(started_at_s) + margin_s(limit_s) + std::min(test_s, limit_s / 3) >= limit_s;
}

void StopRequest::note_test(double seconds) {
  const std::scoped_lock lock(mutex);
  test_s = seconds;
}

void StopRequest::note_save(double seconds) {
  const std::scoped_lock lock(mutex);
  longest_save_s = std::max(longest_save_s, seconds);
}

void StopRequest::note_agreed(double limit_s, std::optional<double> started_at_s) const {
  const std::scoped_lock lock(mutex);
  requested = true;
  stopped_folders().insert(folder_);
  if (limit_s <= 0) return;
  const double left_s = limit_s - margin_s(limit_s) / 2 - age_s(started_at_s);
  spare_from_start_s = std::min(spare_from_start_s, age_s({}) + left_s);
}

void StopRequest::listen_for_teams() {
  const std::scoped_lock lock(mutex);
  note_teams();
  if (runs > 0) return;
  catch_signals();
  release_signals();
}

bool StopRequest::stands_for_team() {
  const std::scoped_lock lock(mutex);
  return requested && is_team;
}

void StopRequest::count_signals() {
  const std::scoped_lock lock(mutex);
  // As a run that never ends, which also keeps the program from getting its own handlers back.
  ++runs;
  catch_signals();
}

int StopRequest::signals() { return signals_heard; }

double StopRequest::spare_s() {
  const std::scoped_lock lock(mutex);
  return spare_from_start_s - age_s({});
}

}  // namespace sbx::checkpoint
