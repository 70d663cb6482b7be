// The part of `Checks` that compares the sources after a restart's steps have begun. See
// verify/source_watch.hpp.
#include <algorithm>
#include <cmath>
#include <utility>

#include "record/nodes.hpp"
#include "verify/checks.hpp"
#include "verify/recognition.hpp"
#include "verify/source_marks.hpp"

namespace sbx::run {
namespace {

Projection sum_from(std::int64_t first_step, const Signature& signature) {
  const auto& marks = signature.of_amplitudes.value().sources;
  Projection all;
  for (std::int64_t n = first_step; n < std::ssize(marks); ++n)
    all.add(weight_of(scramble(n + 1)), marks[n].sum);
  return all;
}

}  // namespace

// Sources that come from another run's results may have changed with no edit, and the steps would
// then be taken again. A finished run has nothing to do before the whole list.
std::optional<SourceWatch> Checks::plan_source_watch(std::int64_t steps_done) const {
  const Identity& identity = record_.identity;
  const std::int64_t last_step = subject_.last_step;
  if (!own_restart_ || !identity.by_amplitudes || !subject_.solver->advance || !has_same_inputs_ ||
      record_.doubts_sources || unsaved_tolerance_ > 0 || last_step <= SourceWatch::kLeastSteps ||
      identity.projected_steps != last_step || (record_.place && record_.place->finished)) {
    return {};
  }
  return SourceWatch(subject_, identity, std::min(steps_done, last_step));
}

bool Checks::preview_sources(std::int64_t steps_done) {
  if (!source_watch_ || source_watch_->has_stored_step(steps_done)) return true;
  list_all_sources(steps_done, true);
  return !record_.sources_to_come;
}

// By now a body may have changed what `sources` gives for a past step, as when it turns a source
// off. Only a new start can tell that from an edit. But no step may mix one edit with another.
void Checks::list_all_sources(std::int64_t steps_done, bool is_before_step) {
  SourceWatch watch = std::exchange(source_watch_, {}).value();
  const Identity& identity = record_.identity;
  Signature signature;
  with_lenient_trial([&](Trial& trial) {
    signature = amplitudes_signature(trial, identity);
    record_.doubts_sources = subject_.comm->any(trial.read_erased_frame());
  });
  if (record_.doubts_sources) return;
  const auto restored = watch.restored_steps();
  const Comparison found = compare_closely(identity, signature, std::max(steps_done, restored));
  record_.doubts_sources = !found.difference.empty();
  if (!is_before_step) return;
  if (found.has_new_sources && !record_.doubts_sources) mark_new_sources();
  if (!record_.doubts_sources) return;
  const std::string difference = compare_closely(identity, signature, restored).difference;
  bool may_be_edit = false;
  with_lenient_trial(
      [&](Trial& trial) { may_be_edit = !difference.empty() && watch.has_stored_sample(trial); });
  if (may_be_edit) {
    record_.sources_to_come = {
        steps_done, subject_.comm->all_reduce(sum_from(steps_done, signature).sum, MPI_MAX)};
    return;
  }
  // The steps to come may have been edited, or changed by the body too.
  forget_other_steps(subject_, signature.of_amplitudes.value().sources,
                     std::max<std::int64_t>(steps_done, 1), record_.identity);
}

// sbx has forced this start, so it must not silently undo what a body had set for those steps.
void Checks::require_sources_to_come(std::int64_t steps_done) {
  const auto then = std::exchange(record_.sources_to_come, {});
  if (!then || then->first != steps_done || !own_restart_ || !subject_.solver->advance) return;
  Projection now;
  with_trial_aside([&](Trial& trial) {
    now = sum_from(steps_done, amplitudes_signature(trial, record_.identity));
  });
  if (subject_.comm->all(
          !differ(now.sum, then->second, kFloatShare / 10 * (1 + std::sqrt(now.squares)))))
    return;
  throw checkpoint::ForeignStore(
      "sources gave the last start other amplitudes for the steps to come than it gives now. If "
      "the code between the steps changes them, each restart loses that: work them out from the "
      "step's number alone. Nothing stored is lost, and a new job goes on with these");
}

void Checks::mark_new_sources() {
  Identity identity = record_.identity;
  Findings findings{.last_step = subject_.last_step};
  Signature signature;
  with_lenient_trial([&](Trial& trial) {
    const AnalysisPlan plan{.initial = initial(), .wants_signature = true};
    signature = analyse_steps(trial, plan, identity, findings);
    mark_sources(trial, identity, signature);
  });
  keep_steps(subject_, signature, record_.identity);
  // It fires each source on the store's scale.
  if (std::exchange(spot_check_, {})) take_spot_check(record_.findings.value_or(Findings{}));
}

}  // namespace sbx::run
