// The part of `Checks` that compares the sources after a restart's steps have begun. See
// verify/source_watch.hpp.
#include <algorithm>
#include <utility>

#include "verify/checks.hpp"
#include "verify/recognition.hpp"
#include "verify/source_marks.hpp"

namespace sbx::run {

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

void Checks::preview_sources(std::int64_t steps_done) {
  if (source_watch_ && !source_watch_->has_stored_step(steps_done))
    list_all_sources(steps_done, true);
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
  with_lenient_trial([&](Trial& trial) {
    if (!difference.empty() && watch.has_stored_sample(trial)) refuse_other_problem(difference);
  });
  // The steps to come may have been edited, or changed by the body too.
  forget_other_steps(subject_, signature.of_amplitudes.value().sources,
                     std::max<std::int64_t>(steps_done, 1), record_.identity);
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
