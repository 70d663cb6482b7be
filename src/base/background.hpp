#pragma once

#include <csignal>
#include <future>
#include <thread>

namespace sbx::base {

/// For work on a disk that may hang. Nothing waits for its thread, which takes no signal.
template <class Work>
auto in_background(Work work) {
  std::packaged_task task(std::move(work));
  auto result = task.get_future();
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    throw;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return result;
}

}  // namespace sbx::base
