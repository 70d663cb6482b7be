#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <tuple>
#include <utility>

namespace sbx::launch {

enum class Gain {
  none,
  perhaps,  ///< Work that may be new, or be done again in every start, such as one whole Run.
  some,
};

/// What ties one start to those around it.
struct Carried {
  std::int64_t resumed_step = 0;  ///< The latest from which a Run that has since saved had resumed.
  bool has_kept_work = false;     ///< See `pulse::kept_work`.

  void merge(const Carried& other) {
    resumed_step = std::max(resumed_step, other.resumed_step);
    has_kept_work |= other.has_kept_work;
  }
  bool operator==(const Carried&) const = default;
  static auto fields(auto& self) { return std::tie(self.resumed_step, self.has_kept_work); }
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
  // The rest is of all the Runs of one start, also those of teams that have begun fewer.
  std::uint64_t saving_run = 0;  ///< The highest digest of any that has made a save...
  std::int64_t saving_step = 0;  ///< ...and its last.
  std::uint64_t result = 0;      ///< The highest `pulse::Page::result`.

  /// Takes in what other ranks of the same start have reached.
  void merge(const Position& other) {
    std::tie(saving_run, saving_step) = std::max(saving(), other.saving());
    result = std::max(result, other.result);
    if (other.runs > runs) take_last_run(other);
    if (other.runs != runs) return;
    run = std::max(run, other.run);
    raise_steps(other);
  }

  /// Takes in what a later start has reached, and says whether that is further. A save is, however
  /// far the job once was, if it builds on the last one. A job whose saves never last must end.
  /// So must one that fails by itself after the same work, whatever it says of keeping that.
  Gain advance(const Position& later, const Carried& carried = {}, bool was_interrupted = false) {
    Gain least = Gain::none;
    if (later.saving_step > 0 && later.saving_run == saving_run) {
      if (carried.resumed_step >= saving_step && later.saving_step > saving_step) {
        least = Gain::some;
      } else if (carried.resumed_step > 0 && carried.resumed_step < saving_step) {
        least = Gain::perhaps;
      }
    }
    if (carried.has_kept_work)
      least = std::max(least, was_interrupted ? Gain::some : Gain::perhaps);
    if (later.saving_step > 0) std::tie(saving_run, saving_step) = later.saving();
    return std::max(least, advance_runs(later));
  }

  /// Orders the moments of one start.
  [[nodiscard]] auto moment() const { return std::tie(runs, step); }
  auto operator<=>(const Position&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.runs, self.run, self.step, self.saved_step, self.complete,
                    self.verdict_step, self.saved_verdict_step, self.saving_run, self.saving_step,
                    self.result);
  }

 private:
  using Point = std::pair<std::int64_t, std::int64_t>;
  [[nodiscard]] Point reached() const { return {step, verdict_step}; }
  [[nodiscard]] Point saved() const { return {saved_step, saved_verdict_step}; }
  [[nodiscard]] std::pair<std::uint64_t, std::int64_t> saving() const {
    return {saving_run, saving_step};
  }

  Gain advance_runs(const Position& later) {
    const bool is_other = later.run != run;
    const bool is_redone = later.result != 0 && later.result == result;
    const bool has_result = later.result != 0 && !is_redone;
    const bool has_more_runs = later.runs > runs;
    if (later.result != 0) result = later.result;
    const Gain gain = advance_last_run(later);
    // New names may be the time's, but another shot has another result.
    if (is_redone && is_other && !has_more_runs) return Gain::perhaps;
    if (!has_result || gain != Gain::none) return gain;
    return is_other && later.runs > 2 ? Gain::some : Gain::perhaps;
  }

  /// A restart may skip the Runs that have finished, so only its name tells a later Run from the
  /// same one. A new name is not enough, since a program may name its folder after the time. And a
  /// Run that took no step may be an earlier one, opened again.
  Gain advance_last_run(const Position& later) {
    const bool is_other = later.runs > 0 && later.run != run;
    const bool is_next = complete && !later.complete && later.runs == runs;
    if (later.runs <= runs && is_other && later.step == 0 && !is_next) return Gain::none;
    const bool one_is_over = complete || later.complete || later.runs > 1;
    if (later.runs > runs || (is_other && one_is_over)) {
      const bool is_alike = complete && later.complete && runs == 1 && later.runs == 1;
      take_last_run(later);
      return is_alike ? Gain::perhaps : Gain::some;
    }
    const bool further = later.reached() > reached() || later.saved() > saved();
    raise_steps(later);
    if (further) return Gain::some;
    const bool is_nameless = later.runs == 1 && later.run == 0 && later.saved_step == 0;
    return is_nameless && later.complete ? Gain::perhaps : Gain::none;
  }

  void take_last_run(Position other) {
    std::tie(other.saving_run, other.saving_step) = saving();
    other.result = result;
    *this = other;
  }

  void raise_steps(const Position& other) {
    std::tie(step, verdict_step) = std::max(reached(), other.reached());
    std::tie(saved_step, saved_verdict_step) = std::max(saved(), other.saved());
    complete |= other.complete;
  }
};

}  // namespace sbx::launch
