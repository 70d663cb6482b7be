// What the ranks' exit codes mean, what a failure costs, and how a stop ends. `sbx node` and
// `sbx supervise` both go by this. See docs/cluster.md.
#pragma once

#include <optional>
#include <string>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// "exited with code 64 (bad input)", "was killed by SIGSEGV"
std::string describe_exit(int exit_code);
/// Whether running the program again at once cannot help.
bool is_final(int exit_code);
/// Whether SIGTERM or SIGUSR1 has killed the process.
bool died_of_a_stop(int exit_code);
/// Of two ranks' codes: a final one, or else any but 0. Of equals, the first.
int weightier(int first, int second);
/// What a rank's exit with a code other than 0 means for its job.
Trouble trouble_of(int exit_code);
/// A crash that sbx did not order, in whatever language.
bool may_be_bug(const Report& report);

/// What the program's own failure counts. One that came from outside, such as a lost machine,
/// counts 1: it says little about the program, but must not repeat for ever either.
inline constexpr int kStrikesPerFailure = 8;
/// What its crash counts if that follows such a failure, with no progress between them.
inline constexpr int kStrikesPerRepeatedBug = 2 * kStrikesPerFailure;

/// How the job ends if a stop was asked for, and the ranks have ended without their own 75.
/// Nothing if they must start again, to archive a checkpoint.
std::optional<Report> unsaved_stop(AtStake at_stake);
/// Ends the job with 70 and `kStopFailed`.
Report failed_stop(std::string quote = "");

inline constexpr const char* kStopFailed =
    "asked to stop, but the last step could not be saved or archived. Keep the machines' stores";
/// Nothing tells that from `_exit(0)`, which happens again at the next start and is then believed.
inline constexpr const char* kEndedUnseen =
    "a rank behind a script ended without calling exit, and may have been killed";
std::string no_progress(Time idle, const PulseSample& local);
std::string gave_up(std::int64_t best_step, bool own_fault, const std::string& cause);

}  // namespace sbx::launch
