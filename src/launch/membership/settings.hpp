#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <string>
#include <vector>

namespace sbx::launch {

/// A span of time, or a point on a node's own monotonic clock. Nodes never compare their clocks.
using Time = std::chrono::milliseconds;

inline double seconds(Time time) { return std::chrono::duration<double>(time).count(); }

/// When to give up on a program. `sbx node` and `sbx supervise` share these.
struct RetryLimits {
  Time stall{60'000};  ///< Without progress for this long, and for ten steps, the ranks are stuck.
  int failures = 5;    ///< This many failures without a new step end the job.
};

/// The more machines, the longer the longest silence of a sound one: 5 s up to 128, and 5 s more
/// for each factor of eight. See journal/patience-at-scale.md.
inline Time default_timeout(int members) {
  return Time{std::lround(5000 * std::max(1.0, std::log2(members / 16.0) / 3))};
}

/// What every member must be told alike.
struct Settings {
  std::vector<std::string> members;  ///< HOST:PORT
  int ranks = 1;
  int spares = 0;
  Time timeout = default_timeout(1);  ///< A member that is silent for this long is dead.
  /// A member that is silent for this long is dead too, if the ranks have stood still meanwhile. It
  /// has no effect unless it is the shorter of the two.
  Time timeout_of_a_halt = Time::max();
  Time patience{120'000};  ///< How long a member waits for a majority.
  RetryLimits limits;
  /// The user's word that no absent member holds a saved run. A first start with a member down then
  /// waits four timeouts, and not all of `patience`. It is off since empty disks cannot check it.
  /// Give it to a new run on many machines. See journal/starts-with-absent-members.md.
  bool is_new_run = false;
  /// Whether these members may have successors that still run the job. `sbx run`'s cannot.
  bool may_be_replaced = false;

  [[nodiscard]] int size() const { return static_cast<int>(members.size()); }
  [[nodiscard]] int majority() const { return size() / 2 + 1; }
  /// How many members run ranks when all is well.
  [[nodiscard]] int machines() const { return std::min(size() - spares, ranks); }
  /// How many it takes for so many copies of a checkpoint. Until the ranks have said, 0 stands for
  /// the library's default. A job that never had enough is for the ranks to refuse.
  [[nodiscard]] int machines_for(int copies) const {
    return std::min(machines(), copies > 0 ? copies : 2);
  }
  /// How many members a first start may lack. A job that has begun has left its vote with a
  /// majority, so at least two of those that are present would remember it.
  [[nodiscard]] int most_absent_at_first() const { return std::min(spares, majority() - 2); }
  /// How many a start from an archived stop may lack. A later job that the wiped disks have
  /// forgotten ran on a majority, or on all its machines. So few cannot hold all of its save in two
  /// copies.
  [[nodiscard]] int most_absent_after_stop() const {
    return std::min(most_absent_at_first(), (std::min(majority(), machines()) - 1) / 2);
  }
  /// How long a drained member stays so the first time. It doubles with each further time.
  [[nodiscard]] Time probation() const { return 60 * timeout; }
  /// How long a new link may take to work both ways. A large network may hold a machine's first
  /// packet to a peer for seconds, and the answer too.
  [[nodiscard]] Time first_contact() const { return std::clamp(size() / 64, 2, 4) * timeout; }
  [[nodiscard]] Time heartbeat() const { return timeout / 10; }
  /// How often a successor calls the listed machine whose place it has.
  [[nodiscard]] Time call_gap() const { return std::min(heartbeat(), Time{500}); }
};

}  // namespace sbx::launch
