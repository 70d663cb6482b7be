// The part of a run that begins while others are open. It hears the stops, and cannot save a run
// whose step or body is under way. See journal/inner-runs.md.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/checksum.hpp"
#include "checkpoint/kept.hpp"
#include "run/impl.hpp"

namespace sbx {

void Run::Impl::save_next() {
  run::refuse_in_test_step("save_next");
  if (ended_) throw Error(Exit::bad_input, "save_next must come before finish");
  require_restore();
  require_no_exception();
  checkpointer_.save_next();
}

// Their results may be this run's input, so a restart must hand back their very bits.
void Run::Impl::save_audited_runs() {
  for (Loop* loop : checkpointer_.turn().other_open_runs()) {
    Impl& other = *static_cast<Impl*>(loop);
    if (!other.is_result_ || std::exchange(other.result_is_saved_, true)) continue;
    other.watched([&] {
      other.comm_.refuse_together(other.checkpointer_.turn().why_seal_is_broken());
      other.checkpointer_.save_now(other.moment_of(other.accounts_.exact()));
    });
    if (!other.checkpointer_.has_saved()) run::Whereabouts::note_unsaved_result();
  }
}

void Run::Impl::require_saved_outer_runs() {
  if (!saves()) return;
  const checkpoint::Turn& turn = checkpointer_.turn();
  const auto outer_runs = turn.enclosing_runs();
  for (checkpoint::Turn* outer : outer_runs) {
    if (!turn.covers(*outer)) continue;
    Impl& other = static_cast<Impl&>(outer->loop());
    const bool covers_group = turn.covers(*outer->group().front());
    other.watched([&] { other.checkpointer_.before_inner_run(covers_group); });
  }
  std::string why;
  for (const checkpoint::Turn* outer : outer_runs) {
    if (why.empty()) why = static_cast<Impl&>(outer->loop()).checkpointer_.why_cut_is_unsaved();
  }
  comm_.refuse_together(why);
}

std::optional<std::int64_t> Run::Impl::outer_steps_given_up() {
  std::int64_t steps = -1;
  for (const checkpoint::Turn* turn : checkpointer_.turn().outer_runs()) {
    auto& outer = static_cast<Impl&>(turn->loop());
    const auto at = outer.position();
    // A loop on `end_step` is in its step before that call.
    if (turn->has_stepped() || (!at.is_driven && !at.is_last))
      steps = std::max<std::int64_t>(steps, 0) + outer.accounts_.totals().steps_given_up;
  }
  steps = comm_.all_reduce(steps, MPI_MAX);
  return steps < 0 ? std::nullopt : std::optional(steps);
}

// A body may read the outer run's arrays, and no test step shows that. Partners count their passes
// in their links.
bool Run::Impl::is_of_lost_outer_pass(const run::CheckRecord& stored) {
  const auto& then = stored.program.outer_steps_given_up;
  const auto is_outer = [this](const checkpoint::Turn* outer) {
    return checkpointer_.turn().cut().link_to(outer->run()).has_alternated;
  };
  const bool is_lost = then && outer_steps_given_up_ > then && has_body_ && steps_done() > 0 &&
                       (!bytes_.empty() || checkpointer_.kept()->has_results() ||
                        !checkpointer_.kept()->array_steps()->empty()) &&
                       std::ranges::none_of(checkpointer_.turn().outer_runs(), is_outer);
  return comm_.all_reduce(is_lost ? 1 : 0, MPI_MAX) > 0;
}

auto Run::Impl::runs_left_out() -> std::vector<Impl*> {
  std::vector<Impl*> runs;
  for (Loop* loop : checkpointer_.turn().other_open_runs()) {
    auto* run = static_cast<Impl*>(loop);
    if (run->stores_ && !run->bytes_.empty() && std::ranges::count(group(), run) == 0)
      runs.push_back(run);
  }
  return runs;
}

// A resume repeats what comes before the first step, so only changes from then on can be lost.
void Run::Impl::note_bytes_left_out() {
  if (!has_body_ || !saves()) return;
  for (Impl* run : runs_left_out()) {
    const auto [entry, is_new] = bytes_left_out_.try_emplace(run->checkpointer_.turn().began());
    if (!is_new) continue;
    for (const Bytes& item : run->bytes_) entry->second.push_back(base::checksum(item.save()));
  }
}

void Run::Impl::require_bytes_left_out_unchanged() {
  if (!has_body_ || !saves()) return;
  struct Change {
    const Impl* run = nullptr;
    const Bytes* item = nullptr;
    std::uint64_t checksum = 0;
  };
  std::vector<Change> changes;
  for (Impl* run : runs_left_out()) {
    const auto then = bytes_left_out_.find(run->checkpointer_.turn().began());
    if (then == bytes_left_out_.end()) continue;
    for (std::size_t i = 0; i < run->bytes_.size(); ++i) {
      const std::uint64_t now = base::checksum(run->bytes_[i].save());
      if (now != then->second[i]) changes.push_back({run, &run->bytes_[i], now});
    }
  }
  // A `save` may be collective, so all ranks go on or none. A wider partner makes the test itself.
  const auto runs = group();
  const bool covers_group = std::ranges::all_of(
      runs, [this](Impl* run) { return checkpointer_.turn().covers(run->checkpointer_.turn()); });
  if (comm_.all_reduce(covers_group ? (changes.empty() ? 0 : 1) : 2, MPI_MAX) != 1) return;

  std::set<std::uint64_t> own;
  for (Impl* run : runs) {
    run->add_checksums(own);
    // A resume loads these too.
    for (const auto& each : run->former_partners_.finished()) {
      const auto finished = each.lock();
      if (!finished) continue;
      for (const auto& item : finished->items) own.insert(item.checksum);
    }
  }
  const auto lost =
      std::ranges::find_if(changes, [&](const Change& one) { return !own.contains(one.checksum); });
  comm_.refuse_together(
      lost == changes.end()
          ? ""
          : fmt::format(
                "{0} has changed in this run's loop, but the run in {1} protects it, which "
                "is not saved with this one, since it takes no steps in turn with it yet. "
                "A resume would lose those changes. Protect {0} in this run instead, or sum "
                "into bytes of this run's own and add them to {0} after its finish",
                lost->item->name, lost->run->options_.checkpoint.folder.string()));
}

}  // namespace sbx
