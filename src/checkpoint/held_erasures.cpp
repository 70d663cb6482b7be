#include "checkpoint/held_erasures.hpp"

#include <algorithm>
#include <utility>

#include "checkpoint/finished_frames.hpp"

namespace sbx::checkpoint {
namespace {

bool is_due(const Erasure& one, std::int64_t step) {
  return step == HeldErasures::kEnd || (one.is_remade && one.readers_step < step);
}

}  // namespace

void HeldErasures::resume(std::vector<Erasure> stored) {
  erasures_ = std::move(stored);
  for (Erasure& one : erasures_) one.is_inherited = true;
  seal();
}

const std::vector<Erasure>& HeldErasures::seal() {
  sealed_ = erasures_.size();
  return erasures_;
}

// A loop erases one frame after another, so a save gets one entry for each series.
void HeldErasures::hold(Erasure erasure, const std::shared_ptr<FinishedFrames>& frames) {
  const auto beside =
      std::find_if(erasures_.begin() + static_cast<std::ptrdiff_t>(sealed_), erasures_.end(),
                   [&](const Erasure& old) { return frames->are_adjacent(old, erasure); });
  if (beside != erasures_.end()) {
    erasure.first_step = std::min(erasure.first_step, beside->first_step);
    erasure.last_step = std::max(erasure.last_step, beside->last_step);
    erasures_.erase(beside);
  }
  erasures_.push_back(std::move(erasure));
  meet(frames);
}

void HeldErasures::meet(const std::shared_ptr<FinishedFrames>& frames) {
  if (std::ranges::count(frames_, frames) == 0 &&
      std::ranges::any_of(erasures_, [&](const Erasure& one) { return frames->owns(one); }))
    frames_.push_back(frames);
}

void HeldErasures::open_skipped_runs(std::int64_t step, const Open& open) {
  for (Erasure& one : erasures_) {
    if (!one.address || !one.is_inherited || !is_due(one, step) ||
        std::exchange(one.is_sought, true) ||
        std::ranges::any_of(frames_, [&](const auto& frames) { return frames->owns(one); }))
      continue;
    if (const auto frames = open(one)) meet(frames);
  }
}

bool HeldErasures::has_inherited(const FinishedFrames& frames, const std::string& series,
                                 std::int64_t step) const {
  return std::ranges::any_of(erasures_, [&](const Erasure& one) {
    return one.is_inherited && step >= one.first_step && step <= one.last_step &&
           one.series == series && frames.owns(one);
  });
}

void HeldErasures::undo() {
  for (const auto& relist : relists_) relist();
  *this = {};
}

// An open run's entries stay, since a part may be emptied only by those of several starts.
void HeldErasures::release(std::int64_t step, bool may_start_over) {
  const auto is_past = [&](const Erasure& one) { return is_due(one, step); };
  const auto all = std::exchange(frames_, {});
  std::vector<const FinishedFrames*> in_use;
  for (const auto& frames : all) {
    const bool is_open = frames->is_open();
    bool has_more = is_open;
    for (const Erasure& one : erasures_) {
      if (!frames->owns(one)) continue;
      has_more |= !is_past(one);
      if (is_past(one) && !(is_open && may_start_over)) frames->erase(one);
    }
    frames->delete_erased();
    if (has_more) in_use.push_back(frames.get());
  }
  const auto is_done = [&](const Erasure& one) {
    return is_past(one) && std::ranges::none_of(in_use, [&](auto* use) { return use->owns(one); });
  };
  sealed_ -= std::min(sealed_, std::erase_if(erasures_, is_done));
  for (const auto& frames : all) meet(frames);
}

}  // namespace sbx::checkpoint
