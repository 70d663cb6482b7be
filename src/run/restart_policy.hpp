// Whether a start goes on from the steps that it has restored. It needs no MPI and no files, and is
// tested as a table. The solver itself is compared by `Checks`. See journal/one-decision.md.
#pragma once

#include <cstdint>
#include <string>

namespace sbx::run {

/// The value of `SBX_UPSTREAM`.
enum class UpstreamWord : std::uint8_t { none, keep, redo };

/// How this start's earlier runs differ from those that the stored steps had.
struct UpstreamChange {
  std::string run{};  ///< Names one that has another result, or is new.
  bool has_other_result = false;
  bool has_only_grown = true;    ///< Each such run has further steps of the same pass.
  bool has_retaken_run = false;  ///< One has taken its steps again.
  bool has_added_run = false;
  bool has_left_out_run = false;
  bool has_left_out_read =
      false;  ///< One that was read is, while another that was read alike is not.
  /// One that the steps have read has another result, or another may have taken its place.
  bool has_other_read = false;
  bool has_retaken_read = false;  ///< It has started over in its own store.
  bool is_reopened = false;       ///< The run that asks has ended before in this process.
  bool has_other_ranks = false;   ///< The job has.
};

/// What the store holds.
struct Stored {
  std::int64_t steps = 0;
  bool has_ended = false;  ///< It has finished, or is another folder's, so no steps are at stake.
  /// Its body has made something that may come from any earlier run.
  bool has_results_of_body = false;
  bool has_erased_frames = false;  ///< Of its own.
  bool are_frames_wanted = false;  ///< A reader that has started over needs those.
  bool has_erased_input = false;   ///< It has erased another run's frames.
  bool owes_verdict = false;       ///< On lossy steps.
  bool is_at_round_off = false;
  bool has_inner_runs = false;
  bool is_sought = false;  ///< It is another folder's, and only the fingerprint has led to it.
};

/// What this start asks for.
struct Requested {
  std::int64_t last_step = 0;
  bool has_steps_left = false;
  bool has_energy = true;
  bool has_block_tolerance = false;
  bool has_new_series = false;
  bool is_independent = false;
  bool has_independent_teams = false;
  bool is_in_team = false;        ///< The run has only some of the job's ranks.
  bool is_restart = false;        ///< An earlier start of the launcher's job saved the steps.
  bool has_job_moved_on = false;  ///< See `Credentials`.
  UpstreamWord word = UpstreamWord::none;
};

/// Where the two differ.
struct Differences {
  bool is_incomparable = false;  ///< The store says too little of its solver.
  bool lacks_item = false;
  bool is_too_lossy = false;  ///< The audit will start the run over.
  bool has_other_output_steps = false;
  bool has_other_handed_sum = false;  ///< From a run that saves nothing.
  UpstreamChange upstream{};
  /// What is left of that if a problem that was merely worked out again counts as the same.
  UpstreamChange edits{};
};

enum class Action : std::uint8_t { start_fresh, resume, rerun, refuse };

/// Those before `frames_wanted` rule the store out, whatever its solver is.
enum class Reason : std::uint8_t {
  none,
  past_last_step,
  verdict_needs_energy,
  incomparable,
  round_off,
  inner_runs,
  missing_item,
  frames_wanted,
  output_steps,
  upstream_read,    ///< A run that the steps have read has changed.
  upstream_unseen,  ///< One that the body may have used has.
  upstream_left_out,
  upstream_handed_sum,
  upstream_waived,  ///< The user says that the steps count all the same.
  too_lossy,        ///< The change does not matter, since the pass will not count.
};

struct Decision {
  Action action = Action::resume;
  Reason reason = Reason::none;
  friend bool operator==(const Decision&, const Decision&) = default;
};

Decision decide(const Stored& stored, const Requested& now, const Differences& differences);

}  // namespace sbx::run
