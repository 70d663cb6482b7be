// The part of a run that holds what its body has made to the runs that came before it.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <random>

#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "checkpoint/host/teams.hpp"
#include "checkpoint/kept.hpp"
#include "record/nodes.hpp"
#include "run/impl.hpp"

namespace sbx {

void Run::Impl::declare_independent() {
  require_no_start("independent must come before solve, begin, restore or the first task");
  is_independent_ = true;
}

// Only steps change a protected array, and those are compared. So a copy of one is made from no
// other result.
bool Run::Impl::note_stored_values(std::span<const std::byte> values) {
  if (values.empty() || is_state(values)) return true;
  // What follows the loop is worked out in each start.
  if (restored_ && !ended_ && !is_result_) accounts_.totals().leeway.has_derived_results = true;
  return false;
}

void Run::Impl::note_final_state() {
  if (!stores_ || checkpointer_.kept()->array_steps()->empty()) return;
  for (const auto memory : state_.memories()) final_checksums_.insert(base::checksum(memory));
}

bool Run::Impl::is_state(std::span<const std::byte> values) {
  if (ended_) return final_checksums_.contains(base::checksum(values));
  const bool is_located = driver_ == run::Driver::sbx && (is_in_output_ || body_.is_open());
  const auto holds_them = [&](const auto& array) {
    const auto memory = std::as_bytes(std::span(array.data(), array.size()));
    return (is_located || !array.moves()) && !memory.empty() &&
           std::less_equal()(memory.data(), values.data()) &&
           std::less_equal()(&values.back(), &memory.back());
  };
  for (std::size_t array = 0; array < state_.size(); ++array) {
    if (std::visit(holds_them, state_[array].array)) return true;
  }
  return false;
}

std::uint64_t Run::Impl::pass_id() {
  const std::uint64_t id = accounts_.totals().leeway.pass_id;
  const run::Pass now = pass();
  return id != 0 ? id
                 : run::scramble(saves() || steps_done() > 0 ? now.run : store_id_) +
                       static_cast<std::uint64_t>(now.steps_given_up);
}

void Run::Impl::adopt_earlier_runs() {
  run::Leeway& leeway = accounts_.totals().leeway;
  if (steps_done() == 0) {
    leeway.pass_id = pass_id();
    leeway.earlier_runs.reset();
  }
  leeway.job_ranks = comm::job_size();
  earlier_runs_.adopt();
}

void Run::Impl::sign_earlier_runs(run::Leeway& stamped) {
  earlier_runs_.sign();
  const run::Leeway& now = accounts_.totals().leeway;
  stamped.pass_id = now.pass_id;
  stamped.earlier_runs = now.earlier_runs;
  stamped.has_derived_results = comm_.any(now.has_derived_results);
}

void Run::Impl::note_end_for_later_runs(const run::Loss& loss) {
  run::EndedRun ended{.store = store_id_,
                      .folder = dependencies_.folder(),
                      .allowed = request_.allowed_loss(),
                      .is_newer_than_0_5 = saves() && accounts_.totals().leeway.pass_id != 0};
  for (const checkpoint::OpenRun* outer : open_.outer_runs()) {
    if (outer->has_stepped()) ended.outer_store = of(*outer).store_id_;
  }
  if (&leader() != this) ended.outer_store = leader().store_id_;
  ended.has_erased_frames = checkpointer_.kept()->has_discarded_parts();
  ended.run.pass_id = pass_id();
  ended.run.steps = steps_done();
  ended.run.details = {base::checksum(std::as_bytes(std::span(ended.folder))), pass(), loss,
                       run::summary_of(checks_.record(), options_.checkpoint.fingerprint, state_)};
  earlier_runs_.note_end(std::move(ended));
}

// Such a run cannot go back by itself as it begins: its partners may be in mid-loop.
bool Run::Impl::has_taken_turns() const {
  return std::ranges::any_of(open_.cut().links, &checkpoint::Link::has_alternated);
}

// To start over is right whether or not the body has used the changed run. The user is asked where
// that cannot be done, would lose saved steps, or might happen at every start.
auto Run::Impl::compare_earlier_runs(const std::optional<run::CheckRecord>& stored) -> Doubt {
  // A run that saves nothing is worked out anew in each start, like one in a scratch folder.
  store_id_ = saves() || step_ > 0
                  ? open_.run()
                  : comm_.all_reduce(run::scramble(std::random_device()()), MPI_BXOR);
  if (!stores_ || comm_.all(is_independent_)) return {};
  run::Leeway& leeway = accounts_.totals().leeway;
  earlier_runs_.find(comm_, open_.run(), pass_id());
  if (steps_done() == 0 || !stored || !has_body_) return {};
  const checkpoint::Kept& kept = *checkpointer_.kept();
  if (stored->program.is_before_0_6)
    leeway.has_derived_results = kept.has_results() || !kept.array_steps()->empty();
  if (bytes_.empty() && !leeway.has_derived_results) return {};
  const bool is_continued = resumed_.was_finished && has_steps_left();
  const std::int64_t old_end = stored->program.inputs.value_or(run::InputSummaries{}).last_step;
  const bool has_later_end = driver_ == run::Driver::sbx && old_end > 0 && last_step_ > old_end;
  const auto change = earlier_runs_.first_change(
      is_continued || options_.steps != stored->identity.budget_steps || has_later_end);
  using enum run::EarlierRuns::Change::Kind;
  // Independent teams deal their shots anew when the job has other ranks.
  const bool is_dealt_anew =
      checkpoint::teams::word() == Teams::independent && leeway.job_ranks != comm::job_size();
  if (!change || (change->kind == other_folder && is_dealt_anew)) return {};
  if (comm_.any(base::environment_text("SBX_INDEPENDENT_RUNS") == "1")) {
    checkpointer_.note_change();
    return {};
  }
  const bool is_first_correction =
      change->kind == other_run && resumed_.was_finished && accounts_.totals().steps_given_up == 0;
  // Such a loop needs a new start for it, and so would each later shot.
  const bool ends_job = driver_ != run::Driver::sbx && !bytes_.empty();
  const bool may_repeat =
      (change->kind != other_steps || ends_job) && !is_first_correction && !follows_new_noise();
  // It goes back for a cause of its own.
  if (is_of_lost_outer_pass(*stored) ||
      comm_.any(open_.is_behind() || !dependencies_.why_stale(leeway).empty()))
    return {};
  return {fmt::format("its body may have used results of {}, which are new to it. If it uses none "
                      "of other runs, call run.independent(), or set SBX_INDEPENDENT_RUNS=1",
                      change->folder),
          comm_.all(!is_continued && !may_repeat && !has_erased_input() && !has_taken_turns())};
}

void Run::Impl::settle_doubt(const Doubt& doubt) {
  if (!doubt.cause.empty() && steps_done() > 0 && (doubt.is_certain || !checks_.is_own_restart())) {
    if (!doubt.may_start_over) {
      throw Error(
          Exit::bad_input,
          fmt::format("the store holds step {}, but {}. Otherwise give this run a new "
                      "folder{}. Nothing is lost",
                      steps_done(), doubt.cause,
                      !has_erased_input() ? "" : ", and also the run whose frames it has erased"));
    }
    if (resumed_.why_stale.empty()) resumed_.why_stale = doubt.cause;
    return;
  }
  adopt_earlier_runs();
}

}  // namespace sbx
