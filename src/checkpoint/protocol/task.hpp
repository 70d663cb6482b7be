// The protocol's state machines are coroutines: they read in order, and do no I/O of their own.
//
// GCC 12 destroys an aggregate or a closure twice if it is a temporary inside a `co_await`
// expression (bug 99576), so such arguments always get a name first. So does a task that is
// given a moved argument: see journal/bugs/moved-argument-in-co-await.md.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace sbx::checkpoint {

template <class T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(value).value(); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take() {}
};

/// Starts at once, so several run side by side until they are awaited. Destroying it cancels it.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct ResumeCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle self) noexcept { return self.promise().caller; }
  };

  struct promise_type : TaskResult<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { failure = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr failure;
  };

  struct Awaiter {
    bool await_ready() const { return task->done(); }
    void await_suspend(std::coroutine_handle<> caller) { task->handle_.promise().caller = caller; }
    T await_resume() { return task->result(); }
    Task* task;
  };

  /// An empty `Task<>` is done.
  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool done() const { return !handle_ || handle_.done(); }

  /// Once it is done: what it returned or threw.
  T result() {
    if constexpr (std::is_void_v<T>) {
      if (!handle_) return;
    }
    rethrow();
    return handle_.promise().take();
  }
  void rethrow() const {
    if (handle_ && handle_.promise().failure) std::rethrow_exception(handle_.promise().failure);
  }
  /// For a `co_await` that leaves the result in the task.
  auto ended() {
    struct Ended : Awaiter {
      void await_resume() const {}
    };
    return Ended{{this}};
  }

  Awaiter operator co_await() { return {this}; }

 private:
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

}  // namespace sbx::checkpoint
