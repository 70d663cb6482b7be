#include "comm/peer_failure.hpp"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <tuple>
#include <utility>
#include <vector>

#include "sbx/error.hpp"

namespace sbx::comm {
namespace {

constexpr double kPollEveryS = 0.25;
/// Most errors arise on all ranks, and each should have the time to come to its own. They can be
/// some steps apart, and further in a job of over `kFewRanks`, whose messages pass more machines.
constexpr double kPatienceS = 5;
constexpr double kPatienceSteps = 4;
constexpr double kFewRanks = 128;

struct Listeners {
  std::mutex mutex;
  std::vector<const PeerFailure*> by_age;
};

/// Never destroyed: a static `Run` may end after any destructor.
Listeners& listeners() {
  static auto* const all = new Listeners;
  return *all;
}

bool is_youngest(const PeerFailure* listener) {
  const std::scoped_lock lock(listeners().mutex);
  return listeners().by_age.back() == listener;
}

}  // namespace

PeerFailure::PeerFailure(const Communicator& comm)
    : comm_(&comm), hook_([this] { return listen(); }) {
  comm.allow_partings();
  const std::scoped_lock lock(listeners().mutex);
  listeners().by_age.push_back(this);
}

void PeerFailure::stop_listening() {
  is_listening_ = false;
  const std::scoped_lock lock(listeners().mutex);
  std::erase(listeners().by_age, this);
}

// Along a binary tree. An empty message leaves at once, so none is waited for.
void PeerFailure::leave() noexcept try {
  if (std::exchange(has_told_, true) || finalized()) return;
  const int rank = comm_->rank();
  for (const int peer : {(rank - 1) / 2, 2 * rank + 1, 2 * rank + 2}) {
    if (peer != rank && peer < comm_->size()) std::ignore = comm_->send({}, peer, kPartingTag);
  }
} catch (const Error&) {
  // A rank that cannot be reached is the launcher's affair.
}

void PeerFailure::note_step() {
  if (since_step_) step_s_ = std::max(since_step_->seconds(), step_s_ * 7 / 8);
  since_step_.emplace();
}

double PeerFailure::patience_s() const {
  const double doublings = std::max(0.0, std::log2(comm_->size() / kFewRanks));
  return std::max(kPatienceS * (1 + doublings), kPatienceSteps * step_s_);
}

bool PeerFailure::listen() {
  if (!is_listening_ || since_poll_.seconds() < kPollEveryS) return false;
  since_poll_ = {};
  if (!since_news_ && comm_->probe(MPI_ANY_SOURCE, kPartingTag)) {
    since_news_.emplace();
    leave();
  }
  if (!since_news_ || since_news_->seconds() < patience_s() || !is_youngest(this)) return false;
  stop_listening();
  throw Error(Exit::halted, "another rank has left the run after an error");
}

}  // namespace sbx::comm
