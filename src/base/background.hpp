#pragma once

#include <future>
#include <memory>
#include <utility>

#include "base/process.hpp"

namespace sbx::base {

/// For work on a disk that may hang. Nothing waits for its thread, which takes no signal.
template <class Work>
auto in_background(Work work) {
  const auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
  auto result = task->get_future();
  start_detached([task] { (*task)(); });
  return result;
}

}  // namespace sbx::base
