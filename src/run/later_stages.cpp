// What a run's body may have made of the runs before it, and what it is to those that follow.
#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/checksum.hpp"
#include "checkpoint/host/environment.hpp"
#include "checkpoint/kept.hpp"
#include "record/nodes.hpp"
#include "run/exit_complaints.hpp"
#include "run/impl.hpp"

namespace sbx {
namespace {

/// A row counts by its direction and the logarithm of its norm, so that all changes are relative.
double trait_of(const run::Sketch& sketch) {
  double trait = 0;
  for (std::size_t row = 0; row < sketch.arrays(); ++row) {
    const double norm = sketch.norm(row);
    if (!std::isnormal(norm)) continue;
    const auto sums = sketch.sums(row);
    trait += std::log(norm) + std::reduce(sums.begin(), sums.end()) / norm;
  }
  return trait;
}

/// One of a column that holds on any boxes, or null. A short list may hold a box's size, so it
/// counts only where nothing else tells two problems apart.
const run::InputForm* form_for_trait(const run::InputColumn& column, bool takes_lists) {
  constexpr std::int64_t kMostListBytes = 128;
  const auto form = [&](run::InputForm::Order order) {
    const auto found = std::ranges::find(column.forms, order, &run::InputForm::order);
    return found != column.forms.end() ? &*found : nullptr;
  };
  if (const auto* by_node = form(run::InputForm::kByNode))
    return by_node->sums.empty() ? nullptr : by_node;
  const auto* list = form(run::InputForm::kCopies);
  if (list == nullptr) return nullptr;
  const bool is_on_one_rank = list->bytes == column.forms.front().bytes;
  return is_on_one_rank || (takes_lists && list->bytes <= kMostListBytes) ? list : nullptr;
}

/// An outline would hide one cell of the model, which the inputs show. With none, the initial state
/// and the fingerprint stand in.
double trait_of(const run::CheckRecord& record, const std::string& fingerprint) {
  // Two traits may differ by 1e-3, and so an input by 1e-5 of its norm.
  constexpr double kInputWeight = 100;
  const auto& outline = record.identity.outline;
  double trait =
      trait_of(outline ? outline->sketch : record.identity.initial.value_or(run::Sketch()));
  std::uint64_t digest = outline ? 0 : base::checksum(std::as_bytes(std::span(fingerprint)));
  const auto& declared = record.program.inputs;
  for (const auto& input : declared ? declared->inputs : std::span<const run::InputSummary>()) {
    for (const run::InputColumn& column : input.columns) {
      const run::InputForm* form = form_for_trait(column, !outline);
      if (form == nullptr || column.is_found()) continue;
      if (form->norms.size() != 1 || !std::isnormal(form->norms[0])) {
        digest = run::scramble(digest + form->digest);
        continue;
      }
      const double sum = std::reduce(form->sums.begin(), form->sums.end());
      trait += kInputWeight * (std::log(form->norms[0]) + sum / form->norms[0]);
    }
  }
  return trait + static_cast<double>(digest >> 44);
}

}  // namespace

void Run::Impl::declare_independent() {
  require_no_start("independent must come before solve or the first task");
  is_independent_ = true;
}

// Only steps change a protected array, and those are compared. So a copy of one is made from no
// other result, as long as it tells which step it is of. A loop may count those from 0 or from 1.
bool Run::Impl::note_stored_values(std::optional<std::int64_t> step,
                                   std::span<const std::byte> values) {
  const bool is_own = values.empty() || is_state(values);
  const bool is_renumbered = step && steps_done() > 0 && std::abs(*step - steps_done()) > 1;
  // What follows the loop is worked out in each start.
  if ((!is_own || is_renumbered) && restored_ && !ended_ && !is_result_)
    accounts_.totals().leeway.has_derived_results = true;
  return is_own;
}

void Run::Impl::note_final_state() {
  if (!stores_ || checkpointer_.kept()->array_steps().empty()) return;
  for (const auto memory : state_.memories()) final_checksums_.insert(base::checksum(memory));
}

bool Run::Impl::is_state(std::span<const std::byte> values) {
  if (ended_) return final_checksums_.contains(base::checksum(values));
  const bool is_located = is_in_output_;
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

// A body that picks a step, for a kept array or an early end, has made a result too.
bool Run::Impl::has_results_of_body(const run::CheckRecord& stored) {
  if (!has_unseen_code()) return false;
  const checkpoint::Kept& kept = *checkpointer_.kept();
  const auto is_from_the_middle = [this](const auto& array) {
    return array.second > accounts_.totals().steps_given_up &&
           (array.second < step_ || (!resumed_.was_finished && has_steps_left()));
  };
  const bool has_stored = kept.has_results() || !kept.array_steps().empty();
  const auto& end = stored.program.early_end;
  return !bytes_.empty() || (has_stored && accounts_.totals().leeway.has_derived_results) ||
         std::ranges::any_of(kept.array_steps(), is_from_the_middle) ||
         (end && end->is_for_good && steps_done() < end->last_step);
}

run::UpstreamRun Run::Impl::as_upstream() {
  const bool is_stored = saves() || (step_ > 0 && step_ == first_step_);
  return {.store = is_stored ? open_.run() : 0,
          .folder = run::digest_of_folder(upstream_.folder()),
          .result = {pass(), steps_done(), accounts_.totals().leeway.stepped_in},
          .trait = trait_of(checks_.record(), checkpoint::fingerprint_of(options_.checkpoint))};
}

run::EndedRun Run::Impl::as_ended() {
  run::EndedRun own{.run = as_upstream(),
                    .folder = upstream_.folder(),
                    .saves = saves(),
                    .is_resumed = first_step_ > 0};
  own.format = steps_done() > 0 ? accounts_.totals().leeway.stepped_format : run::kRecordFormat;
  const run::Pass& pass = own.run.result.pass;
  own.old_pass_id = upstream_.old_pass_id();
  if (own.old_pass_id == 0)
    own.old_pass_id = run::scramble(pass.run) + static_cast<std::uint64_t>(pass.steps_given_up);
  if (own.run.store != 0) own.arrays = late_arrays_.value().all();
  return own;
}

void Run::Impl::note_read(const std::string& name) {
  const bool is_clients = checkpoint::is_clients(name);
  if (ended_ || (is_clients && steps_done() == last_step_))
    upstream_.note_read(as_upstream(),
                        checkpointer_.kept()->array_steps().contains(name) ? name : "");
  if (ended_ && is_clients) checkpointer_.stop_if_signalled();
}

// A finished run calls `before_steps` in each start too.
void Run::Impl::note_keep(const checkpoint::Items::Any& field) {
  const bool is_late = ended_ || (step_ > 0 && step_ == first_step_ && !has_steps_left());
  const auto array = late_arrays_.value().note(field, is_late);
  if (!ended_ || !array || as_upstream().store == 0) return;
  run::EndedRun own = as_ended();
  if (std::ranges::count(own.arrays, array->name, &run::LateArray::name) == 0)
    own.arrays.push_back(*array);
  upstream_.note_kept(own.run.store, array->name);
  upstream_.note_end(own);
}

void Run::Impl::note_end_for_later_runs() {
  run::complain_at_exit(finite_.run_name(), Exit::bad_input, "");
  const run::EndedRun own = as_ended();
  if (own.run.store != 0) return upstream_.note_end(own);
  run::UnsavedNoise noise;
  if (ledger().spent() > 0)
    noise = {options_.tolerance,
             run::scramble(state_.digest() + static_cast<unsigned>(comm_.rank()))};
  const run::Pass& pass = own.run.result.pass;
  upstream_.note_unsaved_end(pass.run + static_cast<std::uint64_t>(pass.steps_given_up),
                             steps_done(), noise);
}

}  // namespace sbx
