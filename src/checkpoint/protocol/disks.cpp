#include "checkpoint/protocol/disks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "store/watched_files.hpp"

namespace sbx::checkpoint {
namespace {

constexpr double kLooks = 20;  ///< At a busy disk, before patience runs out.
/// A rank that is seldom inside sbx looks less often, and must still give up in time.
constexpr double kFewestLooks = 5;
constexpr std::int64_t kMostLateJobs = 256;

}  // namespace

struct Disks::Job {
  void operator()(FileSystem& files) {
    try {
      StoreFinder& finder = queue->finder;
      finder.enter(entry);
      const Path root = incarnation ? finder.settle(files, *incarnation) : finder.look(files);
      run(Store(files, inner.empty() ? root : root / inner, incarnation));
    } catch (const std::exception& error) {
      failure = Failure::of(error);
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

  Work work;
  std::optional<Incarnation> incarnation;
  std::optional<Entry> entry;
  std::string inner;
  std::shared_ptr<Queue> queue;
  std::optional<Failure> failure;
  Flag done = false;
};

Disks::Disks(World& world, Scheduler& scheduler, Roots roots, double hung_after_s)
    : world_(&world),
      scheduler_(&scheduler),
      roots_(std::move(roots)),
      hung_after_s_(hung_after_s) {
  for (std::size_t i = 0; i < kPlaces; ++i) {
    queues_[i] = std::make_shared<Queue>();
    queues_[i]->finder =
        StoreFinder(roots_[Place(i)], Place(i) == Place::machine ? roots_.folder : std::nullopt);
  }
}

/// For how long the disk has finished nothing. Only time that this rank was awake for counts: a
/// paused process would otherwise blame its disk on waking, and might pass a good checkpoint over.
double Disks::look(Queue& queue, double patience_s) const {
  const double now_s = world_->now_s();
  const double most_s = std::min(patience_s / kFewestLooks, hung_after_s_ / kLooks);
  queue.stalled_s += std::min(now_s - std::exchange(queue.looked_s, now_s), most_s);
  const std::int64_t finished = queue.finished;
  if (std::exchange(queue.seen_finished, finished) != finished || finished == queue.submitted) {
    queue.stalled_s = 0;
  }
  if (queue.has_moved.exchange(false)) {
    queue.stalled_s = 0;
    world_->working();
  }
  queue.longest_s = std::max(queue.longest_s, queue.stalled_s);
  return queue.stalled_s;
}

std::shared_ptr<Disks::Job> Disks::submit(Place place, Work work) {
  auto job = std::make_shared<Job>();
  job->work = std::move(work);
  job->incarnation = incarnation_;
  if (place == Place::archive) job->inner = inner_archive_;
  if (place == Place::other) {
    job->inner = other_.place;
    job->incarnation = other_.owner == Incarnation{} ? std::nullopt : std::optional(other_.owner);
  }
  job->entry = entry_;
  job->queue = queue_of(place);
  ++job->queue->submitted;
  world_->submit(place, [job](FileSystem& files) { (*job)(files); });
  return job;
}

Task<bool> Disks::await(std::shared_ptr<Job> job, double patience_s) {
  while (!job->done) {
    co_await scheduler_->until(job->done, world_->now_s() + patience_s / kLooks);
    if (look(*job->queue, patience_s) > patience_s && !job->done) co_return false;
  }
  co_return true;
}

Task<> Disks::probe(Place place, double patience_s) {
  auto write =
      await(submit(place, [nonce = world_->random()](const Store& store) { store.probe(nonce); }),
            patience_s);
  queue_of(place)->slow = !co_await write;
}

Task<> Disks::perform(Errand errand, Work work) {
  Queue& queue = *queue_of(errand.place);
  const bool is_brisk = errand.patience_s < hung_after_s_;
  const double patience_s = std::min(errand.patience_s, hung_after_s_);
  const auto give_up = [&](bool hung) {
    const std::string disk = "the disk of " + roots_[errand.place].string();
    if (!hung)
      return Failure(fmt::format("{} is slow: a write took over {:.2g} s", disk, patience_s));
    return Failure(fmt::format("{} has not answered for {} s", disk, hung_after_s_),
                   Fault::disk_failing);
  };

  // An archive has a file for each rank of each part, which may take minutes to list.
  if (errand.is_long || (errand.place == Place::archive && !is_brisk)) {
    work = [inner = std::move(work), &queue](const Store& store) {
      WatchedFiles files(store.files(), queue.has_moved);
      inner(store.through(files));
    };
  }
  // A hung disk is given no more work, so that its queue stays short and saves do not wait for it.
  if (look(queue, patience_s) > hung_after_s_) throw give_up(true);
  if (is_brisk && queue.slow) {
    const std::int64_t backlog = queue.submitted - queue.finished;
    Task<>& probing = probes_[static_cast<std::size_t>(errand.place)];
    if (backlog == 0 && probing.done()) probing = probe(errand.place, patience_s);
    if (errand.may_be_late && backlog < kMostLateJobs) submit(errand.place, std::move(work));
    throw give_up(false);
  }
  const auto job = submit(errand.place, std::move(work));
  auto end = await(job, patience_s);
  if (const bool ended = co_await end; !ended) {
    queue.slow = true;
    throw give_up(!is_brisk);
  }
  world_->working();
  if (job->failure) throw Failure(*job->failure);
}

}  // namespace sbx::checkpoint
