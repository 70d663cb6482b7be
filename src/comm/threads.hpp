// The client's thread and its *helpers*, which share the arithmetic of a lossy step. They use the
// exchanges one at a time, under a lock, and no helper calls MPI. See journal/threads.md.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace sbx::comm {

class Threads {
 public:
  /// `count` includes the client's. The helpers may run on `cores`.
  Threads(int count, const cpu_set_t& cores);
  Threads(const Threads&) = delete;
  Threads& operator=(const Threads&) = delete;
  ~Threads() { stop(); }

  [[nodiscard]] int count() const { return static_cast<int>(helpers_.size()) + 1; }
  /// Calls `work` with each thread's number, of which the caller's is 0. Once all have ended, it
  /// throws the first exception, if any.
  void run(const std::function<void(int thread)>& work);
  /// Whether one has thrown. A wait for another thread must then end.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  [[nodiscard]] static bool is_helper();
  /// How many are at work beside this thread, itself included.
  [[nodiscard]] static int at_work();

  /// Within `run`, the thread holds the lock, or does not, for as long as this lives.
  class Holding {
   public:
    explicit Holding(bool holds = true) : held_(hold(holds)) {}
    Holding(const Holding&) = delete;
    Holding& operator=(const Holding&) = delete;
    ~Holding() { hold(held_); }

   private:
    bool held_;
  };
  /// For long work on data that no other thread has.
  template <class Work>
  static auto unlocked(const Work& work) {
    const Holding holding(false);
    return work();
  }

 private:
  /// Returns whether it was held.
  static bool hold(bool holds);
  void serve(int thread);
  void take_part(int thread) noexcept;
  void stop();

  const std::function<void(int)>* work_ = nullptr;  ///< Null ends the helpers.
  std::atomic<std::uint32_t> calls_ = 0;
  std::atomic<int> busy_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr failure_;
  // A ticket lock, since the client's polls would keep a mutex from the helpers.
  std::atomic<std::uint32_t> tickets_ = 0;
  std::atomic<std::uint32_t> served_ = 0;
  std::vector<std::thread> helpers_;
};

}  // namespace sbx::comm
