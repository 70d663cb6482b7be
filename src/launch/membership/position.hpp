#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <tuple>
#include <utility>

namespace sbx::launch {

enum class Gain {
  none,
  perhaps,  ///< One whole Run, which may be the next shot, or the last one done again.
  some,
};

/// How far the ranks have got. A program may make many Runs, such as one for each shot.
struct Position {
  std::int64_t runs = 0;  ///< How many they have begun since they started. The rest is the last's.
  std::uint64_t run = 0;  ///< A digest of its checkpoint folder and fingerprint, or 0.
  std::int64_t step = 0;
  std::int64_t saved_step = 0;
  bool complete = false;          ///< It has reached its last step.
  std::int64_t verdict_step = 0;  ///< The steps of a verdict that follow `step`, over all starts.
  std::int64_t saved_verdict_step = 0;

  /// Takes in what other ranks of the same start have reached.
  void merge(const Position& other) {
    if (other.runs > runs) *this = other;
    if (other.runs != runs) return;
    run = std::max(run, other.run);
    raise_steps(other);
  }

  /// Takes in what a later start has reached, and says whether that is further.
  ///
  /// A restart may skip the Runs that have finished, so only its name tells a later Run from the
  /// same one. A new name is not enough, since a program may name its folder after the time. And a
  /// Run that took no step may be an earlier one, opened again.
  Gain advance(const Position& later) {
    const bool is_other = later.runs > 0 && later.run != run;
    const bool is_next = complete && !later.complete && later.runs == runs;
    if (later.runs <= runs && is_other && later.step == 0 && !is_next) return Gain::none;
    const bool one_is_over = complete || later.complete || later.runs > 1;
    if (later.runs > runs || (is_other && one_is_over)) {
      const bool is_alike = complete && later.complete && runs == 1 && later.runs == 1;
      *this = later;
      return is_alike ? Gain::perhaps : Gain::some;
    }
    const bool further = later.reached() > reached() || later.saved() > saved();
    raise_steps(later);
    if (further) return Gain::some;
    const bool is_nameless = later.runs == 1 && later.run == 0 && later.saved_step == 0;
    return is_nameless && later.complete ? Gain::perhaps : Gain::none;
  }

  /// Orders the moments of one start.
  [[nodiscard]] auto moment() const { return std::tie(runs, step); }
  auto operator<=>(const Position&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.runs, self.run, self.step, self.saved_step, self.complete,
                    self.verdict_step, self.saved_verdict_step);
  }

 private:
  using Point = std::pair<std::int64_t, std::int64_t>;
  [[nodiscard]] Point reached() const { return {step, verdict_step}; }
  [[nodiscard]] Point saved() const { return {saved_step, saved_verdict_step}; }

  void raise_steps(const Position& other) {
    std::tie(step, verdict_step) = std::max(reached(), other.reached());
    std::tie(saved_step, saved_verdict_step) = std::max(saved(), other.saved());
    complete |= other.complete;
  }
};

}  // namespace sbx::launch
