#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <tuple>

namespace sbx::launch {

/// How far the ranks have got. A program may make many Runs, such as one for each shot.
struct Position {
  std::int64_t runs = 0;  ///< How many they have begun since they started. The rest is the last's.
  std::uint64_t run = 0;  ///< A digest of its checkpoint folder and fingerprint.
  std::int64_t step = 0;
  std::int64_t saved_step = 0;
  bool complete = false;  ///< It has reached its last step.

  /// Takes in what other ranks of the same start have reached.
  void merge(const Position& other) {
    if (other.runs > runs) *this = other;
    if (other.runs != runs) return;
    run = std::max(run, other.run);
    raise_steps(other);
  }

  /// Takes in what a later start has reached, and returns whether that is further.
  ///
  /// A restart may skip the Runs that have finished, so only its name tells a later Run from the
  /// same one. A new name is not enough, since a program may name its folder after the time.
  bool advance(const Position& later) {
    const bool one_is_over = complete || later.complete || later.runs > 1;
    if (later.runs > runs || (later.runs > 0 && later.run != run && one_is_over)) {
      *this = later;
      return true;
    }
    const bool further = later.step > step || later.saved_step > saved_step;
    raise_steps(later);
    return further;
  }

  /// Orders the moments of one start.
  [[nodiscard]] auto moment() const { return std::tie(runs, step); }
  auto operator<=>(const Position&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.runs, self.run, self.step, self.saved_step, self.complete);
  }

 private:
  void raise_steps(const Position& other) {
    step = std::max(step, other.step);
    saved_step = std::max(saved_step, other.saved_step);
    complete |= other.complete;
  }
};

}  // namespace sbx::launch
