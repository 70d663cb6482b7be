// How an incarnation gains the right to run. It is one round of Paxos: renaming a store's folder
// is the promise, and writing the roster is the acceptance.
#pragma once

#include <set>

#include "checkpoint/protocol/cluster.hpp"
#include "store/holdings.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kTakenOver =
    "another job has taken over a store of this one, which stops";

/// What a start finds in the stores that it can reach.
struct StoresFound : Holdings {
  Incarnation incarnation;     ///< The new one.
  std::optional<Roster> last;  ///< The newest roster.

  /// The machines whose stores answered, and those of them that have a roster.
  std::set<std::string> present;
  std::set<std::string> intact;
  std::string disk_failure;  ///< One of them, if any.
  /// Why the archive could not be claimed. It is among the holdings if it could be read.
  std::optional<Failure> archive_failure;
  /// By machine, the pieces in stores that could be listed but not claimed, as on a read-only disk.
  std::map<int, PieceIds> stranded;
};

/// Whether no job can have run without these machines noticing, and none can start beside them.
/// They must be a majority of `group`, and meet every other majority in a disk that was not wiped.
bool is_quorum(const std::vector<std::string>& group, const std::set<std::string>& present,
               const std::set<std::string>& intact);

/// What the stores hold that the ranks have entered.
Task<StoresFound> inspect_stores(const Cluster& cluster, bool with_archive = true);
/// Changes no store. Refuses another problem's, and a start without a majority, a vote, the
/// archive's claim or the operator's word.
Task<StoresFound> look_at_stores(Cluster& cluster);
/// Takes over every store that was `seen` so.
Task<StoresFound> claim_stores(Cluster& cluster, StoresFound seen);

/// Throws `Exit::fenced` if a later start has taken a store meanwhile.
Task<> check_not_replaced(const Cluster& cluster, Incarnation incarnation);

/// Records the incarnation's machines durably. It counts as failed, after `earlier`, until
/// `record_good_end`.
Task<Roster> record_roster(Cluster& cluster, const StoresFound& found, FailedStarts earlier,
                           std::string fingerprint);
/// If this fails, the next start only saves earlier than it need.
Task<> record_good_end(Cluster& cluster, Roster roster);
/// The same for any roster of this incarnation.
Task<> rewrite_roster(Cluster& cluster, Roster roster);

/// Throws `Exit::bad_input` unless `fingerprint` is the run's. A store with none may adopt that.
void require_same_problem(const Cluster& cluster, const std::string& fingerprint);

/// What an operator needs in order to start over, for messages.
const char* new_places(const Cluster& cluster);

}  // namespace sbx::checkpoint
