// What a run's body may have made of the runs before it, and what it is to those that follow.
#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/checksum.hpp"
#include "checkpoint/kept.hpp"
#include "record/nodes.hpp"
#include "run/exit_complaints.hpp"
#include "run/impl.hpp"

namespace sbx {
namespace {

/// A row counts by its direction and the logarithm of its norm, so that all changes are relative.
double trait_of(const std::optional<run::Outline>& outline) {
  double trait = 0;
  for (std::size_t row = 0; outline && row < outline->sketch.arrays(); ++row) {
    const double norm = outline->sketch.norm(row);
    if (!std::isnormal(norm)) continue;
    const auto sums = outline->sketch.sums(row);
    trait += std::log(norm) + std::reduce(sums.begin(), sums.end()) / norm;
  }
  return trait;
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

run::EndedRun Run::Impl::as_upstream() {
  const run::Leeway& leeway = accounts_.totals().leeway;
  const bool is_stored = saves() || (step_ > 0 && step_ == first_step_);
  return {{.store = is_stored ? open_.run() : 0,
           .folder = run::digest_of_folder(upstream_.folder()),
           .result = {pass(), steps_done(), leeway.stepped_in},
           .trait = trait_of(checks_.record().identity.outline)},
          upstream_.folder(),
          steps_done() > 0 ? leeway.stepped_format : run::kRecordFormat};
}

void Run::Impl::note_end_for_later_runs() {
  run::complain_at_exit(finite_.run_name(), Exit::bad_input, "");
  const run::EndedRun own = as_upstream();
  if (own.run.store != 0) return upstream_.note_end(own);
  run::UnsavedNoise noise;
  if (ledger().spent() > 0)
    noise = {options_.tolerance,
             run::scramble(state_.digest() + static_cast<unsigned>(comm_.rank()))};
  const run::Pass& pass = own.run.result.pass;
  upstream_.note_unsaved_end(pass.run + static_cast<std::uint64_t>(pass.steps_given_up), noise);
}

}  // namespace sbx
