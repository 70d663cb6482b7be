#include "base/life.hpp"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <set>

#include "base/clients_exchange.hpp"

namespace sbx {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr std::int64_t kLooksOfLongCall = 3;
/// One of 40 ranks on a core gets more between two looks. A thread that sleeps on a disk gets less.
constexpr std::chrono::nanoseconds kLeastComputing = kBetweenLooksForLife / 50;

/// A *stretch* is a thread's own work, between two waits or callbacks.
struct Stretch {
  std::atomic<std::int64_t> number = 0;  ///< 0 between two.
  std::atomic<std::int64_t> long_from = 0;
  clockid_t cpu_clock{};
  Stretch* of_next_thread = nullptr;
  /// The client's, by object and line, since a step last began or ended. No look reads them.
  std::set<std::pair<const void*, int>> exchanges;
  // As of the last look.
  std::int64_t seen_number = 0;
  std::chrono::nanoseconds seen_cpu{};
};

/// It has no destructor, since a static `Run` may end after those of its thread.
struct Thread {
  WorkScope::Frame frame;
  std::int64_t stretches = 0;
  std::int64_t looks_of_last_step = 0;
  bool is_in_step = false;
  bool is_unwatched = false;
  Stretch* stretch = nullptr;  ///< Never freed, since a look may outlast the thread.
};

std::atomic<std::int64_t> looks = 0;
std::atomic<bool> has_sign = false;
std::atomic<Stretch*> all_stretches = nullptr;
constinit thread_local Thread this_thread;

Stretch* list_this_thread() {
  auto* const stretch = new Stretch;
  pthread_getcpuclockid(pthread_self(), &stretch->cpu_clock);
  stretch->of_next_thread = all_stretches;
  while (!all_stretches.compare_exchange_weak(stretch->of_next_thread, stretch)) continue;
  return stretch;
}

Stretch& stretch_of(Thread& thread) {
  if (thread.stretch == nullptr) thread.stretch = list_this_thread();
  return *thread.stretch;
}

void enter(Thread& thread, const WorkScope::Frame& frame) {
  const bool is_own = frame.work == Work::own;
  const bool was_own = std::exchange(thread.frame, frame).work == Work::own;
  if (is_own == was_own) return;
  Stretch& stretch = stretch_of(thread);
  stretch.long_from.store(frame.long_from, kRelaxed);
  stretch.number.store(is_own ? ++thread.stretches : 0, kRelaxed);
}

/// Notes the call. Those that sbx itself makes are never repeats, since its loops end.
bool is_repeat(const void* object, int line) {
  if (this_thread.frame.work != Work::clients) return false;
  return !stretch_of(this_thread).exchanges.emplace(object, line).second;
}

/// The CPU time that a long call has used since the last look, if it is still in the same stretch.
std::chrono::nanoseconds computing_of(Stretch& stretch, std::int64_t look) {
  timespec time{};
  if (stretch.number == 0 || clock_gettime(stretch.cpu_clock, &time) != 0) return {};
  const auto cpu = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  const auto used = cpu - std::exchange(stretch.seen_cpu, cpu);
  const std::int64_t number = stretch.number;
  const bool is_same = std::exchange(stretch.seen_number, number) == number && number != 0;
  return is_same && look >= stretch.long_from ? used : std::chrono::nanoseconds{};
}

}  // namespace

WorkScope::WorkScope(Work work)
    : outer_(this_thread.frame), work_(work), began_(looks.load(kRelaxed)) {
  Thread& thread = this_thread;
  if (work == Work::clients || work == Work::step) {
    thread.is_in_step |= work == Work::step;
    if (work == Work::step) stretch_of(thread).exchanges.clear();
    enter(thread, {});
    return;
  }
  const auto patience =
      std::max(kLooksOfLongCall, thread.is_in_step ? thread.looks_of_last_step + 1 : 0);
  enter(thread, {work, outer_.is_in_wait || work == Work::wait,
                 thread.is_unwatched ? INT64_MAX : std::min(outer_.long_from, began_ + patience)});
}

WorkScope::~WorkScope() {
  Thread& thread = this_thread;
  if (work_ == Work::step) {
    thread.is_in_step = false;
    stretch_of(thread).exchanges.clear();
    thread.looks_of_last_step = looks.load(kRelaxed) - began_;
  }
  enter(thread, outer_);
  if (work_ != Work::own && !outer_.is_in_wait) note_progress();
}

Work WorkScope::current() { return this_thread.frame.work; }

Unwatched::Unwatched(bool holds) : held_(this_thread.is_unwatched) {
  this_thread.is_unwatched |= holds;
}

Unwatched::~Unwatched() { this_thread.is_unwatched = held_; }

ClientsExchange::ClientsExchange(const void* object, int line) : repeat_(is_repeat(object, line)) {}

void note_progress() {
  if (looks.load(kRelaxed) >= this_thread.frame.long_from) give_sign_of_life();
}

void give_sign_of_life() {
  if (!has_sign.load(kRelaxed)) has_sign.store(true, kRelaxed);
}

bool look_for_life(const std::function<bool()>& has_read) {
  const std::int64_t look = ++looks;
  std::chrono::nanoseconds most{};
  for (Stretch* stretch = all_stretches; stretch != nullptr; stretch = stretch->of_next_thread)
    most = std::max(most, computing_of(*stretch, look));
  return has_sign.exchange(false) || most >= kLeastComputing ||
         (most.count() > 0 && has_read && has_read());
}

}  // namespace sbx
