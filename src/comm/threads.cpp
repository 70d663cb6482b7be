#include "comm/threads.hpp"

#include <pthread.h>

#include <csignal>
#include <utility>

#include "base/arithmetic.hpp"
#include "base/clients_exchange.hpp"

namespace sbx::comm {
namespace {

thread_local Threads* running = nullptr;
thread_local bool helps = false;
thread_local bool has_lock = false;

}  // namespace

Threads::Threads(int count, const cpu_set_t& cores) {
  try {
    for (int thread = 1; thread < count; ++thread) {
      helpers_.emplace_back([this, thread] { serve(thread); });
      pthread_setaffinity_np(helpers_.back().native_handle(), sizeof cores, &cores);
    }
  } catch (...) {
    stop();
    throw;
  }
}

void Threads::stop() {
  work_ = nullptr;
  ++calls_;
  calls_.notify_all();
  for (auto& helper : helpers_) helper.join();
}

void Threads::run(const std::function<void(int)>& work) {
  if (helpers_.empty()) return work(0);
  work_ = &work;
  busy_ = count() - 1;
  ++calls_;
  calls_.notify_all();
  take_part(0);
  for (int left = busy_; left > 0; left = busy_) busy_.wait(left);
  if (has_failed_.exchange(false)) std::rethrow_exception(std::exchange(failure_, {}));
}

void Threads::serve(int thread) {
  const Unwatched unwatched;  // Its work shows on the thread that it helps.
  const base::DefaultArithmetic arithmetic;
  helps = true;
  sigset_t for_others;
  sigfillset(&for_others);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&for_others, fault);
  pthread_sigmask(SIG_BLOCK, &for_others, nullptr);
  for (std::uint32_t seen = 0;; ++seen) {
    calls_.wait(seen);
    if (work_ == nullptr) return;
    take_part(thread);
    if (--busy_ == 0) busy_.notify_one();
  }
}

void Threads::take_part(int thread) noexcept {
  Threads* const outer = std::exchange(running, this);
  try {
    (*work_)(thread);
  } catch (...) {
    if (!has_failed_.exchange(true)) failure_ = std::current_exception();
  }
  running = outer;
}

bool Threads::is_helper() { return helps; }

int Threads::at_work() { return running != nullptr ? running->count() : 1; }

bool Threads::hold(bool holds) {
  if (running == nullptr || holds == has_lock) return has_lock;
  if (holds) {
    for (const auto ticket = running->tickets_++; running->served_ != ticket;)
      std::this_thread::yield();
  } else {
    ++running->served_;
  }
  return std::exchange(has_lock, holds);
}

}  // namespace sbx::comm
