#include "health/earlier_runs.hpp"

#include <mutex>

namespace sbx::run::health {
namespace {

std::mutex mutex;
constinit EarlierRuns last;

}  // namespace

EarlierRuns earlier_runs(const comm::Communicator& comm) {
  std::unique_lock lock(mutex);
  std::vector runs{last};
  lock.unlock();
  comm.broadcast(runs, 0);
  return runs.front();
}

void hand_on(const EarlierRuns& runs) {
  const std::scoped_lock lock(mutex);
  last = runs;
}

}  // namespace sbx::run::health
