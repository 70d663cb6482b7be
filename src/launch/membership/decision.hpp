#pragma once

#include <optional>
#include <span>
#include <string>

#include "launch/membership/knowledge.hpp"
#include "launch/membership/pulse_sample.hpp"

namespace sbx::launch {

/// What the program's own failure counts. One that came from outside, such as a lost machine,
/// counts 1: it says little about the program, but must not repeat for ever either.
inline constexpr int kStrikesPerFailure = 8;
/// What its crash counts if that follows such a failure, with no progress between them.
inline constexpr int kStrikesPerRepeatedBug = 2 * kStrikesPerFailure;

/// What a leader proposes once the roll call is closed: to end the job, or who runs it next.
/// Nothing while too few machines can run it. A new job's id is made from the leader's `life`.
std::optional<Proposal> decide(const Settings& settings, const Knowledge& known, std::uint64_t life,
                               std::span<const pulse::SlowMachine> slowest = {});
/// A crash that sbx did not order, in whatever language.
bool may_be_bug(const Report& report);
/// `View::lost_together` as of this roll call. A job that ended with 75 has tested them all.
MemberSet lost_together(const Knowledge& known);
/// The fewest that the next incarnation can run on.
int machines_needed(const Settings& settings, const Knowledge& known);
/// Whether an idle holder would get ranks from a restart for missing pieces, by this roll call. On
/// its `first` turn it goes before all others. Later it must be among the best.
bool would_be_seated(const Settings& settings, Knowledge known, MemberId holder, bool first);

/// Causes that `sbx supervise` gives in the same words.
inline constexpr const char* kStoppedUnsaved =
    "stopped on request, perhaps before a new checkpoint was saved";
inline constexpr const char* kStopFailed =
    "asked to stop, but the last step could not be saved or archived. Keep the machines' stores";
inline constexpr const char* kEndedUnarchived =
    "the program has finished, but a run is not archived. Keep the machines' stores";
inline constexpr const char* kArchivesUnnamed =
    "a stored run has no archive, and the job has not said whether it gets one. To say so early, "
    "call assign_archives after MPI_Init, with two empty paths if the job gives none";
/// The first time it counts as a kill from outside, and then as the program's failure.
inline constexpr const char* kEndedUnseen =
    "a rank behind a script ended without calling exit, and may have been killed. If it calls "
    "_exit(0), and the script passes its code on, set SBX_SCRIPTS_KEEP_CODES=1";
std::string no_progress(Time idle, const PulseSample& local);
std::string gave_up(std::int64_t best_step, bool own_fault, const std::string& cause);

/// Ends the job with 70 and `kStopFailed`.
Report failed_stop(std::string quote);

/// "a, b, c and 7 more"
std::string name_some(const Settings& settings, const std::vector<MemberId>& members);

}  // namespace sbx::launch
