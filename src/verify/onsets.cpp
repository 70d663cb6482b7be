#include "verify/onsets.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "record/nodes.hpp"

namespace sbx::run {
namespace {

/// The sources of one onset.
struct Onset {
  std::int64_t step = 0;
  std::vector<std::size_t> sources{};
};
using Batch = std::vector<const Onset*>;

/// A value that some sources have made of a state at rest.
struct Value {
  std::int64_t node = 0;
  double value = 0;
  std::uint32_t array = 0;
  std::uint32_t onset = 0;  ///< The bits so far of its onset's place in the batch.

  [[nodiscard]] auto place() const { return std::pair(array, node); }
};

/// Adds this rank's values that are not 0, and returns whether there was room for all.
bool list_values(State& state, std::uint32_t onset, std::vector<Value>& list) {
  constexpr std::size_t kMostValues = 1 << 17;
  state.for_each([&](auto values, std::size_t array) {
    const auto add_line = [&](std::int64_t place, std::int64_t node, std::int64_t length) {
      const auto line = values.subspan(place, length);
      if (list.size() > kMostValues || std::ranges::count(line, 0) == length) return;
      for (const double value : line) {
        if (value != 0) list.push_back({node, value, static_cast<std::uint32_t>(array), onset});
        ++node;
      }
    };
    for_each_line(state[array], std::ssize(values), add_line);
  });
  return list.size() <= kMostValues;
}

class OnsetProjector {
 public:
  OnsetProjector(const LocalSteps& steps, std::span<const double> amplitudes)
      : steps_(&steps), amplitudes_(amplitudes), by_step_(steps.trial().subject().last_step) {}

  // Sources that overlap tend to begin near each other in time, so each part takes every fourth.
  std::vector<Projection> project(Batch all) && {
    constexpr std::size_t kFewOnsets = 32;
    constexpr std::size_t kParts = 4;
    Batch alone;
    std::vector<Batch> batches;
    batches.push_back(std::move(all));
    while (!batches.empty()) {
      const Batch batch = std::move(batches.back());
      batches.pop_back();
      if (batch.size() <= kFewOnsets || steps_->keeps_onsets_apart()) {
        alone.insert(alone.end(), batch.begin(), batch.end());
        continue;
      }
      std::vector<Projection> together;
      steps_->trial().stage(
          "onsets", [&] { together = project_together(batch); }, together);
      for (std::size_t i = 0; i < together.size(); ++i) by_step_[batch[i]->step] = together[i];
      if (!together.empty()) continue;
      batches.resize(batches.size() + kParts);
      for (std::size_t i = 0; i < batch.size(); ++i)
        batches[batches.size() - 1 - i % kParts].push_back(batch[i]);
    }
    const auto projections =
        steps_->project_in_stages(alone.size(), [&](std::size_t i) { fire({alone[i]}); });
    for (std::size_t i = 0; i < alone.size(); ++i) by_step_[alone[i]->step] = projections[i];
    return std::move(by_step_);
  }

 private:
  void fire(const Batch& batch) const {
    std::vector<double> amplitudes(amplitudes_.size());
    for (const Onset* onset : batch) {
      for (const std::size_t source : onset->sources) amplitudes[source] = amplitudes_[source];
    }
    steps_->trial().advance(amplitudes);
  }

  /// Fires the onsets whose place has that `bit`, and then the others. Returns whether this rank's
  /// `values` are whole, and no node is among those of both.
  bool fire_halves(const Batch& batch, std::uint32_t bit, std::vector<Value>& values) const {
    bool is_whole = true;
    for (const std::uint32_t own : {bit, 0U}) {
      Batch half;
      for (std::size_t i = 0; i < batch.size(); ++i) {
        if ((i & bit) == own) half.push_back(batch[i]);
      }
      std::ignore = steps_->project_from_rest(1, [&](std::size_t /*only*/) { fire(half); });
      is_whole &= list_values(steps_->trial().state(), own, values);
    }
    std::ranges::sort(values, {}, &Value::place);
    return is_whole && std::ranges::adjacent_find(values, {}, &Value::place) == values.end();
  }

  // Two onsets differ in some bit of their places, so a node that both reach is in both halves of
  // that bit, however faint one is. Any other node spells out its onset's place, and has the value
  // which that onset gives it alone. Returns nothing if some overlap.
  [[nodiscard]] std::vector<Projection> project_together(const Batch& batch) const {
    const comm::Communicator& comm = *steps_->trial().subject().comm;
    std::vector<Value> named;
    for (std::uint32_t bit = 1; bit < batch.size(); bit *= 2) {
      std::vector<Value> values;
      bool is_apart =
          fire_halves(batch, bit, values) &&
          (bit == 1 || std::ranges::equal(values, named, {}, &Value::place, &Value::place));
      for (std::size_t i = 0; is_apart && i < named.size(); ++i) {
        values[i].onset |= named[i].onset;
        is_apart = values[i].onset < batch.size();
      }
      if (!comm.all(is_apart)) return {};
      named = std::move(values);
    }
    std::vector<Projection> projections(batch.size());
    for (const Value& one : named)
      steps_->add_value(projections[one.onset], one.array, one.node, one.value);
    sum_over_ranks(comm, projections);
    return projections;
  }

  const LocalSteps* steps_;
  std::span<const double> amplitudes_;
  std::vector<Projection> by_step_;
};

/// In the order of their steps.
std::vector<Onset> list_onsets(std::span<const std::int64_t> onsets) {
  std::map<std::int64_t, std::vector<std::size_t>> by_step;
  for (std::size_t i = 0; i < onsets.size(); ++i) by_step[onsets[i]].push_back(i);
  by_step.erase(kNever);
  std::vector<Onset> all;
  all.reserve(by_step.size());
  for (auto& [step, sources] : by_step) all.push_back({step, std::move(sources)});
  return all;
}

}  // namespace

std::vector<Projection> project_onsets(const LocalSteps& steps,
                                       std::span<const std::int64_t> onsets,
                                       std::span<const double> amplitudes) {
  const std::vector<Onset> all = list_onsets(onsets);
  Batch batch;
  for (const Onset& onset : all) batch.push_back(&onset);
  return OnsetProjector(steps, amplitudes).project(std::move(batch));
}

Firings group_onsets(std::span<const std::int64_t> onsets) {
  const std::vector<Onset> all = list_onsets(onsets);
  const std::size_t each = (all.size() + Firings::kMostGroups - 1) / Firings::kMostGroups;
  Firings firings{.of_source = std::vector<std::uint8_t>(onsets.size())};
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i % each == 0) firings.first_onsets.push_back(all[i].step);
    firings.last_onsets.resize(firings.first_onsets.size());
    firings.last_onsets.back() = all[i].step;
    for (const std::size_t source : all[i].sources)
      firings.of_source[source] = static_cast<std::uint8_t>(firings.first_onsets.size());
  }
  return firings;
}

}  // namespace sbx::run
