// Work that follows an `end_step` looks just like work that begins the next step, until a resume
// leaves it out. So a checkpoint records what had changed by the next call, which its commit waits
// for anyway. See journal/bugs/term-after-some-end-steps.md.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/environment.hpp"
#include "checkpoint/kept.hpp"
#include "run/impl.hpp"

namespace sbx {

checkpoint::BetweenSteps Run::Impl::watch_for_step() {
  // With nothing protected, nothing shows whether a step has been taken.
  if (driver_ != run::Driver::client || (state_.size() == 0 && bytes_.empty())) return {};
  const auto digest = [this] { return state_.size() > 0 ? state_.digest() : digest_of_bytes(); };
  const std::uint64_t saved = digest();
  // Nor does a state that stands still. An update then counts as the next step's, and a resume
  // must make it again.
  const bool stands_still =
      state_.size() > 0 && !open_.is_member() &&
      (comm_.all(saved == digest_) || (step_ == first_step_ + 1 && state_.at_rest()));
  return [=, this](const std::string& updated) {
    if (comm_.all(digest() == saved)) {
      if (updated.empty() || !stands_still || !record_of_cut_) return true;
      record_of_cut_->second.program.updated_next = updated;
    }
    note_step_after_cut(false);
    return false;
  };
}

std::vector<std::string> Run::Impl::changed_since_end_step(bool only_images) {
  run::Seal seal = bytes_at_end_step_;
  if (only_images) seal.narrow_to_images_and({});
  const auto unchanged = seal.unchanged_bytes();
  std::map<std::string, bool> by_name;
  for (std::size_t item = 0; item < bytes_.size(); ++item) {
    if (bytes_[item].image || !only_images) by_name[bytes_[item].name] = !unchanged.contains(item);
  }
  std::vector<std::string> names;
  for (const auto& [name, has_changed] : by_name) {
    if (comm_.any(has_changed)) names.push_back(name);
  }
  return names;
}

// Within a step, `Bytes` may hold a buffer that is about to be emptied again.
void Run::Impl::note_step_after_cut(bool is_whole) {
  const auto saved = std::move(record_of_cut_);
  if (!saved || !bytes_at_end_step_.is_set() || open_.is_member()) return;
  auto& [totals, record] = *saved;
  record.program.changed_next = changed_since_end_step(!is_whole);
  record.program.changed_within_step = !is_whole;
  std::optional<run::Sketch> sketch;
  for (std::size_t array = 0; is_whole && array < state_.size(); ++array) {
    if (!swap_watch_.has_woken(array)) continue;
    if (!sketch) sketch = state_.sketch();
    const auto sums = sketch->sums(array);
    record.program.woken_next.resize(state_.size());
    record.program.woken_next[array].assign(sums.begin(), sums.end());
  }
  checkpointer_.amend_held_save(step_, run::write_record(totals, record));
}

std::string Run::Impl::skipped_sum() {
  const run::ProgramRecord& then = checks_.record().program;
  if (!then.updated_next.empty() &&
      !comm_.any(checkpointer_.kept()->updated_first().contains(then.updated_next)))
    return then.updated_next;
  if (then.changed_next.empty()) return "";
  const auto now = changed_since_end_step(false);
  for (const std::string& name : then.changed_next) {
    const auto item = std::ranges::find(bytes_, name, &run::ClientData::name);
    if (item == bytes_.end() || std::ranges::count(now, name) > 0) continue;
    // An image may be cleared once it is stored.
    if (!then.changed_within_step || !item->image || comm_.any(item->digest_by_node() != 0))
      return name;
  }
  return "";
}

std::string Run::Impl::array_with_other_values() {
  // A quiet array may hold the round-off of a loud one, which other boxes or CPUs change.
  constexpr double kOwnShare = 1e-4;
  const auto& then = checks_.record().program.woken_next;
  if (then.empty() || then.size() != state_.size() || checks_.examined()) return "";
  const run::Sketch now = state_.sketch();
  double loudest = 0;
  for (std::size_t array = 0; array < then.size(); ++array)
    loudest = std::max(loudest, now.norm(array));
  const double round_off = run::round_off_share(ledger().precision()) * loudest;
  for (std::size_t array = 0; array < then.size(); ++array) {
    if (then[array].size() != run::Sketch::kSums) continue;
    const auto sums = now.sums(array);
    const run::Sketch apart =
        run::Sketch(std::vector(sums.begin(), sums.end())) - run::Sketch(then[array]);
    if (comm_.any(apart.norm(0) > kOwnShare * apart.size(0) + round_off)) return state_[array].item;
  }
  return "";
}

void Run::Impl::require_same_step_after_cut() {
  if (step_ != first_step_) return;
  if (steps_done() > 0 && bytes_at_end_step_.is_set() &&
      !comm_.any(base::environment_text("SBX_ACCEPT_GAP") == "1")) {
    const auto refuse = [](const std::string& why) {
      throw Error(Exit::bad_input,
                  why +
                      ". If you have edited that step, and nothing is missing, set "
                      "SBX_ACCEPT_GAP=1 for one start");
    };
    if (const auto name = skipped_sum(); !name.empty()) {
      refuse(fmt::format(
          "{0} has changed between steps {1} and {2} in an earlier start, but not in this one. So "
          "that work follows end_step, and the checkpoint lacks it. Move it before end_step, and "
          "start over with a new folder. If {0} follows the clock, set is_note",
          name, steps_done(), steps_done() + 1));
    }
    if (const auto name = array_with_other_values(); !name.empty()) {
      refuse(fmt::format(
          "step {} has left other values in {} than it did in an earlier start, so the checkpoint "
          "lacks something. Protect every array that a step changes, declare those that it swaps "
          "with sbx::follow, and start over with a new folder",
          steps_done() + 1, name));
    }
  }
  run::ProgramRecord& program = checks_.record().program;
  program.changed_next.clear();
  program.changed_within_step = false;
  program.updated_next.clear();
  program.woken_next.clear();
}

}  // namespace sbx
