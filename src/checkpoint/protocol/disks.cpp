#include "checkpoint/protocol/disks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "sbx/error.hpp"

namespace sbx::checkpoint {

constexpr double kLooks = 20;  ///< At a busy disk, before it counts as hung.

struct Disks::Job {
  void operator()(FileSystem& files) {
    const Store store(files, root, incarnation);
    try {
      run(store);
    } catch (const Error& error) {
      failure = error;
    } catch (const std::exception& error) {
      failure = Error(Exit::halted, error.what());
    }
    work = nullptr;
    ++queue->finished;
    done = true;
  }

  void run(const Store& store) const {
    try {
      work(store);
    } catch (const std::system_error&) {
      store.check_fence();
      throw;
    }
  }

  std::function<void(const Store&)> work;
  Path root;
  std::optional<Incarnation> incarnation;
  std::shared_ptr<Queue> queue;
  std::optional<Error> failure;
  Flag done = false;
};

Disks::Disks(World& world, Scheduler& scheduler, Roots roots, double patience_s)
    : world_(&world), scheduler_(&scheduler), roots_(std::move(roots)), patience_s_(patience_s) {
  for (auto& queue : queues_) queue = std::make_shared<Queue>();
}

/// Only time that this rank was awake for counts. A paused process would otherwise blame its disk
/// on waking, and might then pass a good checkpoint over.
bool Disks::is_hung(Queue& queue) const {
  const double now_s = world_->now_s();
  queue.stalled_s += std::min(now_s - std::exchange(queue.looked_s, now_s), patience_s_ / kLooks);
  const std::int64_t finished = queue.finished;
  if (std::exchange(queue.seen_finished, finished) != finished || finished == queue.submitted) {
    queue.stalled_s = 0;
  }
  return queue.stalled_s > patience_s_;
}

Task<> Disks::perform(Place place, std::function<void(const Store&)> work) {
  const auto job = std::make_shared<Job>();
  job->work = std::move(work);
  job->root = roots_[static_cast<std::size_t>(place)];
  job->incarnation = incarnation_;
  job->queue = queues_[static_cast<std::size_t>(place)];

  // A hung disk is given no more work, so that its queue stays short and saves do not wait for it.
  bool hung = is_hung(*job->queue);
  if (!hung) {
    ++job->queue->submitted;
    world_->submit(place, [job](FileSystem& files) { (*job)(files); });
  }
  while (!job->done) {
    if (hung) {
      throw Error(Exit::halted, fmt::format("the disk of {} has not answered for {} s",
                                            job->root.string(), patience_s_));
    }
    co_await scheduler_->until(job->done, world_->now_s() + patience_s_ / kLooks);
    hung = is_hung(*job->queue);
  }
  world_->working();
  if (job->failure) throw Error(*job->failure);
}

}  // namespace sbx::checkpoint
