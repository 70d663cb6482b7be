// Gathers the facts that `decide` needs about the restored steps, and acts on its answer.
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/environment.hpp"
#include "checkpoint/host/environment.hpp"
#include "checkpoint/host/teams.hpp"
#include "checkpoint/kept.hpp"
#include "run/impl.hpp"
#include "verify/handed_bytes.hpp"

namespace sbx {
namespace {

using run::Reason;
using run::UpstreamWord;

constexpr const char* kIfIndependent =
    "If its body uses nothing of other runs, call run.independent(), or set SBX_INDEPENDENT_RUNS=1";

/// What the messages name.
struct Particulars {
  std::string incomparable{};
  std::string missing_item{};
  std::string output_steps{};
  bool fingerprint_mends_output = false;
  std::string handed_sum{};
  std::string run{};
};

std::string cause_of(Reason reason, const run::Requested& now, const Particulars& of) {
  switch (reason) {
    case Reason::past_last_step:
      return fmt::format("steps is {}, so it is past the last step", now.last_step);
    case Reason::verdict_needs_energy:
      return "it holds lossy steps, which count only after a verdict on their solver";
    case Reason::incomparable:
      return "it is another folder's, and sbx cannot compare it, since " + of.incomparable;
    case Reason::round_off:
      return "its run had compress = round_off, which cannot go on under a block_tolerance";
    case Reason::inner_runs:
      return "it is of a run in whose loop sbx 0.6 solved others";
    case Reason::missing_item:
      return "it was saved without " + of.missing_item;
    case Reason::frames_wanted:
      return "a later run needs its erased frames";
    case Reason::output_steps:
      return of.output_steps;
    case Reason::upstream_read:
      return fmt::format("it has read results of an earlier run, and those of {} are new to it",
                         of.run);
    case Reason::upstream_left_out:
      return "its body may have used results of an earlier run that this start has left out";
    case Reason::upstream_handed_sum:
      return "a run that saves nothing has left other values in " + of.handed_sum;
    default:
      return fmt::format("its body may have used results of {}, which are new to it", of.run);
  }
}

std::string remedy_of(Reason reason, const Particulars& of) {
  constexpr const char* kDeclare =
      "Set SBX_UPSTREAM=redo to take its steps again, or SBX_UPSTREAM=keep if they still count";
  switch (reason) {
    case Reason::past_last_step:
      return "Raise steps, or start over with a new store, a new folder, and a new archive or none";
    case Reason::verdict_needs_energy:
      return "Resume it with an energy and test steps, or start over with a new store";
    case Reason::incomparable:
      return "To go on with it, move that folder here. To start from step 0, set SBX_FOLDER=new";
    case Reason::round_off:
      return "Give round_off again, or start over with a new store";
    case Reason::inner_runs:
      return "Finish that job with that release, or give this run a new folder";
    case Reason::missing_item:
      return "Leave that out, or start over with a new store";
    case Reason::output_steps:
      return fmt::format("Name the earlier steps up to there, or start over with a new folder{}",
                         of.fingerprint_mends_output
                             ? ". If no sum depends on them, give the problem a checkpoint "
                               "fingerprint"
                             : "");
    case Reason::upstream_read:
    case Reason::upstream_handed_sum:
      return fmt::format("{}. Nothing is lost", kDeclare);
    default:
      return fmt::format("{}. {}. Nothing is lost", kDeclare, kIfIndependent);
  }
}

std::string refusal(std::int64_t steps, const std::string& cause, const std::string& remedy) {
  return fmt::format("the store holds step {}, but {}. {}", steps, cause, remedy);
}

/// Sets the user's words, which count if any rank has them. Collective.
/// `SBX_UPSTREAM` and `SBX_INDEPENDENT_RUNS` let a run go on after an earlier one has changed. They
/// are unset since sbx cannot see whether its results rest on the old one. Set `redo` if they do,
/// and `keep` or the other variable if they do not. See journal/one-result-id.md.
void hear_words(const comm::Communicator& comm, bool is_declared, run::Requested& now) {
  const std::string text = base::environment_text("SBX_UPSTREAM");
  constexpr int kUnknown = 3;
  const int word = text.empty() ? 0 : text == "keep" ? 1 : text == "redo" ? 2 : kUnknown;
  std::array highest{word, is_declared ? 0 : 1,
                     base::environment_text("SBX_INDEPENDENT_RUNS") == "1" ? 1 : 0};
  comm.start_all_reduce(std::span<int>(highest), MPI_MAX).wait();
  if (highest[0] == kUnknown) throw Error(Exit::bad_input, "SBX_UPSTREAM must be redo or keep");
  now.word = static_cast<UpstreamWord>(highest[0]);
  now.is_independent = highest[1] == 0 || highest[2] == 1;
}

/// The name of a sum that a run which saves nothing has handed on with other values, or nothing. A
/// saved run hands on the same in each start, whatever the ranks make of its bits. Collective.
std::string other_handed_sum(const comm::Communicator& comm, std::span<const run::Handed> stored,
                             std::span<const run::Handed> present) {
  for (const run::Handed& now : present) {
    const run::Handed* then = run::find(stored, now.name);
    if (then != nullptr && !then->is_reset && !then->has_estimates && then->origin == now.origin &&
        then->ranks == now.ranks && then->digest != now.digest &&
        comm.any(run::Upstream::is_unsaved(now.origin)))
      return now.name;
  }
  return "";
}

std::string missing_item(std::span<const run::ClientData> items,
                         std::span<const std::string> saved) {
  for (const Bytes& item : items) {
    if (std::ranges::count(saved, item.name) == 0) return item.name;
  }
  return "";
}

/// Whether a solver that differs from the store may have got that from an earlier run, so that it
/// starts over and is not refused.
bool may_have_new_input(const run::UpstreamChange& change, const run::Requested& now) {
  if (now.is_restart) return change.has_retaken_run;
  if (now.word == UpstreamWord::redo) return change.has_other_result || change.has_added_run;
  return now.word != UpstreamWord::keep && change.has_retaken_run;
}

}  // namespace

std::string Run::Impl::decide_restart(const checkpoint::Restored& restored,
                                      const std::optional<run::CheckRecord>& stored,
                                      bool owes_verdict) {
  const checkpoint::Kept& kept = *checkpointer_.kept();
  const run::Leeway& leeway = accounts_.totals().leeway;
  const run::Credentials& credentials = checks_.arrive(stored);
  run::Requested& now = resumed_.requested = {
      .last_step = last_step_,
      .has_steps_left = has_steps_left(),
      .has_energy = has_energy_,
      .has_block_tolerance = block_bounds_.tolerance() > run::kAtRoundOff,
      .has_new_series = kept.has_new_series(),
      .has_independent_teams = checkpoint::teams::word() == Teams::independent,
      .is_in_team = !comm_.is_whole_job(),
      .is_restart = credentials.same_job,
      .has_job_moved_on = credentials.has_job_moved_on};
  hear_words(comm_, is_independent_, now);
  const bool has_new_word = now.is_independent && !is_independent_;
  is_independent_ = now.is_independent;
  upstream_.begin(open_.run(), stored
                                   ? stored->upstream
                                   : run::UpstreamRecord{.unlisted_format = leeway.stepped_format});
  resumed_.stored = {
      .steps = steps_done(),
      .has_ended = resumed_.was_finished || resumed_.is_extended || resumed_.has_branched,
      .has_results_of_body = stored && has_results_of_body(*stored),
      .has_erased_frames = kept.has_discarded_parts() && has_unseen_code(),
      .are_frames_wanted = kept.has_restored(checkpoint::kFramesWanted),
      .has_erased_input = !open_.erasures().empty(),
      .owes_verdict = owes_verdict,
      .is_at_round_off = leeway.block_tolerance == run::kAtRoundOff,
      .has_inner_runs = leeway.has_inner_runs,
      .is_sought = restored.is_sought};
  const run::UpstreamChange change = stored ? upstream_.compare() : run::UpstreamChange{};
  const run::UpstreamChange edits =
      now.is_restart ? upstream_.find_edits(now.has_steps_left) : change;
  Particulars of{
      .incomparable = restored.is_sought ? checks_.why_incomparable(stored) : "",
      .output_steps = steps_done() > 0 ? comm_.first_of(compare_output_steps()) : "",
      .fingerprint_mends_output = !leeway.output.has_streams && !leeway.output.changes_sums &&
                                  leeway.output.has_sums &&
                                  checkpoint::fingerprint_of(options_.checkpoint).empty(),
      .run = edits.run.empty() ? change.run : edits.run};
  if (stored && steps_done() > 0) {
    // Without a place, the record does not list the items that were empty.
    if (stored->place) of.missing_item = missing_item(bytes_, restored.items);
    of.handed_sum = other_handed_sum(comm_, stored->handed, checks_.record().handed);
  }
  const auto [action, reason] = run::decide(
      resumed_.stored, now,
      {.is_incomparable = !of.incomparable.empty(),
       .lacks_item = !of.missing_item.empty(),
       .is_too_lossy = ledger().overdrawn() || !request_.why_unmet(leeway, ledger()).empty(),
       .has_other_output_steps = !of.output_steps.empty(),
       .has_other_handed_sum = !of.handed_sum.empty(),
       .upstream = change,
       .edits = edits});

  std::string why_not =
      action == run::Action::refuse
          ? refusal(steps_done(), cause_of(reason, now, of), remedy_of(reason, of))
          : "";
  if (!why_not.empty() && reason < Reason::frames_wanted) throw checkpoint::ForeignStore(why_not);
  if (change.has_other_read) checks_.note_other_inputs();
  // Only test steps could tell such a run's step from its body.
  if (may_have_new_input(change, now) && (takes_test_steps_ || !now.is_independent))
    checks_.note_replaced_input();
  resumed_.awaits_late_runs = has_unseen_code() && !now.is_independent;
  if (resumed_.awaits_late_runs && saves() && !bytes_.empty() && upstream_.has_unsaved_run()) {
    warn(fmt::format("an earlier run saves nothing, so a resume of this one needs SBX_UPSTREAM. {}",
                     kIfIndependent));
  }
  if (action == run::Action::start_fresh) upstream_.start_over();
  if (action == run::Action::rerun) resumed_.why_stale = cause_of(reason, now, of);
  if (action != run::Action::resume || reason == Reason::too_lossy) return why_not;
  // A finished run saves nothing else, and the word is to hold for later starts.
  const bool waives = reason == Reason::upstream_waived ||
                      (has_new_word && (change.has_other_result || change.has_added_run ||
                                        change.has_left_out_run));
  if (waives) checkpointer_.note_change();
  upstream_.adopt(waives);
  return "";
}

// The program has been told its first step, so it is too late to start over.
void Run::Impl::compare_late_runs() {
  if (!std::exchange(resumed_.awaits_late_runs, false) || !upstream_.find_late()) return;
  run::Stored stored{.steps = steps_done(),
                     .has_results_of_body = resumed_.stored.has_results_of_body};
  const run::UpstreamChange change = upstream_.compare();
  run::Differences late{.upstream = change};
  late.upstream.has_left_out_run = late.upstream.has_left_out_read = false;
  const auto [action, reason] = run::decide(stored, resumed_.requested, late);
  if (action == run::Action::refuse || action == run::Action::rerun) {
    throw Error(
        Exit::bad_input,
        refusal(steps_done(), cause_of(reason, resumed_.requested, {.run = change.run}),
                fmt::format("Begin this run after that one's end, or set SBX_UPSTREAM=keep if "
                            "its steps still count. {}",
                            kIfIndependent)));
  }
  if (reason == Reason::upstream_waived) checkpointer_.note_change();
  upstream_.adopt(false);
}

}  // namespace sbx
