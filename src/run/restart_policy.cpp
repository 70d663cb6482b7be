#include "run/restart_policy.hpp"

namespace sbx::run {
namespace {

/// What no word of the user's can mend.
Reason obstacle(const Stored& stored, const Requested& now, const Differences& differences) {
  if (stored.owes_verdict && !now.has_energy) return Reason::verdict_needs_energy;
  if (stored.steps > now.last_step) return Reason::past_last_step;
  // A survey may have one fingerprint for all its shots.
  if (stored.is_sought && differences.is_incomparable) return Reason::incomparable;
  // The record could not tell such steps from the stored ones.
  if (stored.is_at_round_off && now.has_block_tolerance) return Reason::round_off;
  // A program that solves those runs afterwards would miss the ones of the stored steps.
  if (stored.has_inner_runs && (stored.steps < now.last_step || now.has_new_series))
    return Reason::inner_runs;
  return differences.lacks_item ? Reason::missing_item : Reason::none;
}

/// The change among the earlier runs that may have reached the stored steps, if any.
Reason upstream_change(const Stored& stored, const Requested& now, const UpstreamChange& change,
                       bool has_other_handed_sum) {
  const bool counts_all = stored.has_results_of_body && !now.is_independent;
  // Teams deal their shots anew when the job has other ranks, and independent ones in any restart.
  const bool is_dealt_anew = now.is_restart && now.is_in_team
                                 ? now.has_independent_teams || change.has_other_ranks
                                 : now.has_independent_teams && change.has_other_ranks;
  const bool counts_shots = counts_all && !is_dealt_anew;
  // The program itself extends its runs, one window after another.
  const bool is_window =
      (change.is_reopened || (now.is_restart && stored.has_ended && !now.has_job_moved_on)) &&
      now.has_steps_left && change.has_only_grown;
  if ((counts_shots && change.has_left_out_run) ||
      (stored.has_results_of_body && change.has_left_out_read))
    return Reason::upstream_left_out;
  if (change.has_other_read && !is_window) return Reason::upstream_read;
  if (has_other_handed_sum) return Reason::upstream_handed_sum;
  if ((counts_all && change.has_other_result && !is_window) ||
      (counts_shots && change.has_added_run))
    return Reason::upstream_unseen;
  return Reason::none;
}

// The launcher gives the same command, but the files that the program reads may have been edited.
// A run that is left out may have been dropped, or skipped as finished. A new pass is right for
// both, and a finished result is that of the job as it began.
Decision decide_in_restart(const Stored& stored, const Requested& now, UpstreamChange edits) {
  const Reason reason = upstream_change(stored, now, edits, false);
  edits.has_left_out_run = edits.has_left_out_read = false;
  if (upstream_change(stored, now, edits, false) != Reason::none)
    return {now.word == UpstreamWord::redo ? Action::rerun : Action::refuse, reason};
  return reason != Reason::none && now.has_steps_left ? Decision{Action::rerun, reason}
                                                      : Decision{};
}

Decision decide_upstream(const Stored& stored, const Requested& now,
                         const Differences& differences) {
  const UpstreamChange& change = differences.upstream;
  const Reason reason = upstream_change(stored, now, change, differences.has_other_handed_sum);
  const bool redoes = now.word == UpstreamWord::redo;
  if (reason == Reason::none) {
    // The reader of the erased frames is about to meet the same change, and will then need them.
    const bool is_needed = stored.has_erased_frames && !now.is_independent &&
                           (change.has_other_result || change.has_added_run);
    if (!is_needed || !redoes || now.is_restart) return {};
    return {Action::rerun, Reason::upstream_unseen};
  }
  if (now.word == UpstreamWord::keep) return {Action::resume, Reason::upstream_waived};
  // Without the runs that are left out, a second pass could make nothing of them.
  const bool may_rerun = reason != Reason::upstream_left_out;
  if (change.has_retaken_read && may_rerun) return {Action::rerun, Reason::upstream_read};
  if (now.is_restart) return decide_in_restart(stored, now, differences.edits);
  if (redoes) return {Action::rerun, reason};
  if (differences.is_too_lossy && may_rerun) return {Action::resume, Reason::too_lossy};
  return {Action::refuse, reason};
}

}  // namespace

Decision decide(const Stored& stored, const Requested& now, const Differences& differences) {
  if (stored.steps == 0) return {Action::start_fresh};
  if (const Reason reason = obstacle(stored, now, differences); reason != Reason::none)
    return {Action::refuse, reason};
  if (stored.are_frames_wanted) return {Action::rerun, Reason::frames_wanted};
  const Decision upstream = decide_upstream(stored, now, differences);
  if (upstream.action != Action::resume || !differences.has_other_output_steps) return upstream;
  // A result outlasts the next pass, but the steps of a run that is under way would be lost.
  return {stored.has_ended && !stored.has_erased_input ? Action::rerun : Action::refuse,
          Reason::output_steps};
}

}  // namespace sbx::run
