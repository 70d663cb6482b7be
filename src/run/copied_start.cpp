// The part of a member that starts from its leader's field, as a window may. A resume in that
// window gives it a later field, so its store keeps the one that it began with.
#include <fmt/format.h>

#include <set>

#include "base/checksum.hpp"
#include "checkpoint/kept.hpp"
#include "run/impl.hpp"

namespace sbx {
namespace {

std::string kept_name(std::size_t array) { return fmt::format("sbx.start.{}", array); }

template <class Use>
void as_kept_field(run::State& state, std::size_t array, const Use& use) {
  const run::Part& part = state[array];
  state.visit(array, [&]<class T>(std::span<T> values) {
    use(Field<T>{.name = kept_name(array),
                 .values = values,
                 .grid = part.grid,
                 .box = part.indices ? Box{} : part.box,
                 .indices = part.indices});
  });
}

}  // namespace

void Run::Impl::find_copied_arrays() {
  if (!saves()) return;
  std::set<std::uint64_t> others;
  for (const checkpoint::OpenRun* turn : open_.live_runs()) {
    if (of(*turn).steps_done() == 0 && of(*turn).last_step_ == last_step_) continue;  // A pair.
    run::State& state = of(*turn).state_;
    for (std::size_t array = 0; array < state.size(); ++array) others.insert(state.digest(array));
  }
  if (comm_.any(others.empty())) return;
  for (std::size_t array = 0; array < state_.size(); ++array) {
    if (comm_.all(others.contains(state_.digest(array)))) copied_arrays_.push_back(array);
  }
}

void Run::Impl::keep_copied_arrays() {
  has_copied_start_ |= !copied_arrays_.empty();
  for (const std::size_t array : std::exchange(copied_arrays_, {})) {
    if (steps_done() == 0)
      as_kept_field(state_, array, [this](const auto& field) { checkpointer_.keep(field); });
  }
}

// An array that was a copy then and is one now stands for the same line of the program. In a later
// pass of the leader, that line gives the window a new start.
void Run::Impl::recall_copied_arrays() {
  if (copied_arrays_.empty() || steps_done() == 0 || comm_.any(open_.is_behind())) return;
  std::erase_if(copied_arrays_, [this](std::size_t array) {
    return !checkpointer_.kept()->has_restored(kept_name(array));
  });
  if (copied_arrays_.empty()) return;
  has_copied_start_ = true;
  checks_.amend_initial_state([this] {
    const std::uint64_t given = state_.digest();
    for (const std::size_t array : std::exchange(copied_arrays_, {}))
      as_kept_field(state_, array, [this](const auto& field) { checkpointer_.recall(field); });
    resumed_.has_recalled_start = comm_.any(state_.digest() != given);
  });
}

}  // namespace sbx
