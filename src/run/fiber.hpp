// A function with a stack of its own, which can pause in the middle of any call.
#pragma once

#include <ucontext.h>

#include <cfenv>
#include <cstddef>
#include <exception>
#include <functional>
#include <memory>

namespace sbx::run {

/// It runs on the thread that resumes it. Each switch acts as a call or a return does: the
/// floating-point environment and the signal mask go along. Its stack follows `ulimit -s`.
class Fiber {
 public:
  explicit Fiber(std::function<void()> work);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  /// It does not unwind work that has paused.
  ~Fiber();

  /// Runs the work until it pauses, or until it ends, and then returns false or throws its error.
  bool resume();
  /// For the work.
  void pause() { switch_over(own_, caller_); }

 private:
  struct Side {
    ucontext_t context{};
    /// These three are for the sanitizers.
    const void* stack = nullptr;
    std::size_t stack_bytes = 0;
    void* handle = nullptr;
  };

  static void enter();
  void switch_over(Side& from, Side& to);
  void arrive(Side& from, void* fake_stack);

  std::function<void()> work_;
  std::shared_ptr<void> memory_;
  Side own_;
  Side caller_;
  std::fenv_t arithmetic_{};
  std::exception_ptr failure_;
  bool has_ended_ = false;
};

}  // namespace sbx::run
