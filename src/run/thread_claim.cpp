#include "run/thread_claim.hpp"

#include <fmt/format.h>

#include <functional>
#include <mutex>
#include <set>
#include <variant>

#include "checkpoint/host/environment.hpp"

#include "comm/deferral.hpp"

namespace sbx::run {
namespace {

struct Process {
  std::mutex mutex;
  std::set<const ThreadClaim*> claims;
};

/// Never destroyed, since a run may be static.
Process& process() {
  static auto* const one = new Process;
  return *one;
}

bool overlap(std::span<const std::byte> a, std::span<const std::byte> b) {
  const std::less<> is_before;
  return !a.empty() && !b.empty() && is_before(a.data(), b.data() + b.size()) &&
         is_before(b.data(), a.data() + a.size());
}

}  // namespace

void ThreadClaim::take(const comm::Communicator& comm, const CheckpointOptions& options,
                       bool stores, State& state) {
  thread_ = std::this_thread::get_id();
  if (stores) {
    store_ = options.folder.empty()
                 ? std::pair(std::string(), checkpoint::fingerprint_of(options))
                 : std::pair(checkpoint::normal_path(options.folder).string(), std::string());
  }
  for (std::size_t array = 0; array < state.size(); ++array) {
    const bool moves = std::visit([](auto& values) { return values.moves(); }, state[array].array);
    arrays_.push_back({state[array].item, state.memory(array), moves});
  }
  std::string complaint;
  {
    const std::scoped_lock lock(process().mutex);
    for (const ThreadClaim* earlier : process().claims) {
      if (complaint.empty()) complaint = why_in_conflict(*earlier);
    }
    if (complaint.empty()) process().claims.insert(this);
  }
  comm::refuse_soon(comm, complaint);
}

void ThreadClaim::release() {
  const std::scoped_lock lock(process().mutex);
  process().claims.erase(this);
}

std::string ThreadClaim::why_in_conflict(const ThreadClaim& earlier) const {
  if (earlier.thread_ == thread_) {
    return "this run begins while another of its thread has not finished. Solve them one after "
           "the other, and hand results on by a Series or by keep and recall. If they must step "
           "together, protect all their fields in one Run";
  }
  if (store_ && store_ == earlier.store_) {
    return "a run that is under way on another thread has the same checkpoint folder. Give each "
           "a folder of its own, or finish that one first";
  }
  for (const Memory& own : arrays_) {
    for (const Memory& other : earlier.arrays_) {
      // An array that moves may have left its memory to anyone by now.
      if (other.moves || !overlap(own.bytes, other.bytes)) continue;
      return fmt::format(
          "{} shares memory with {} of a run that is under way on another thread. Give each run "
          "arrays of its own, or finish that one first",
          own.item, other.item);
    }
  }
  return "";
}

}  // namespace sbx::run
