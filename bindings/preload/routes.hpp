#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "preload/route.hpp"

namespace sbx::preload {

/// A route for each communicator, kept as its attribute and closed when it is freed.
class Routes {
 public:
  explicit Routes(Settings settings);
  Routes(const Routes&) = delete;
  Routes& operator=(const Routes&) = delete;
  ~Routes() = default;

  /// MPI's attribute lookup is 3% of the shortest calls, so each thread remembers its last answer.
  Route& of(MPI_Comm comm) {
    [[gnu::tls_model("initial-exec")]] static thread_local Recent recent;
    const auto closed = closed_.load(std::memory_order_acquire);
    if (recent.comm != comm || recent.closed != closed) recent = {comm, closed, &find(comm)};
    return *recent.route;
  }

  [[nodiscard]] const Settings& settings() const { return settings_; }

  /// Collective over MPI_COMM_WORLD. Closes every route, and prints the summary.
  void finish();

 private:
  struct Recent {
    MPI_Comm comm{};
    std::int64_t closed = -1;
    Route* route = nullptr;
  };

  Route& find(MPI_Comm comm);
  static int on_free(MPI_Comm comm, int key, void* route, void* routes);

  Settings settings_;
  int key_ = MPI_KEYVAL_INVALID;
  std::atomic<std::int64_t> closed_ = 0;  ///< MPI gives a freed handle to the next communicator.
  std::mutex mutex_;
  std::map<MPI_Comm, Route> open_;
};

/// No exception may pass into MPI or its caller, so one ends the job. Call from a `catch` block.
[[noreturn]] void abort_job();

}  // namespace sbx::preload
