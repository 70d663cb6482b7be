// What steps leave in the arrays that have no energy, such as an image or a Fourier sum. Nothing
// relates their units to the field's, and they may be written in only some steps. So they start at
// rest, are held against their own size, and are looked at where their pattern in time changes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/local_steps.hpp"
#include "verify/tile_table.hpp"

namespace sbx::run {

/// Every call is collective. This one chooses the steps, and measures nothing. They are none if all
/// arrays have energy. `written` is an `OutputPattern`'s, and may be empty.
Deposits plan_deposits(const LocalSteps& steps, const Identity& identity,
                       std::span<const double> shares, double amplitude,
                       std::vector<std::size_t> written);
/// Sets the identity's deposits. Returns their tiles, unless the store has those already.
std::optional<TileTable> measure_deposits(Trial& trial, Deposits plan, Identity& identity);

/// Compares them with the identity's, in the steps that were taken. Call these in their order.
class StoredDeposits {
 public:
  StoredDeposits(const Subject& subject, const Identity& stored, std::int64_t steps_done)
      : subject_(&subject), stored_(&stored), end_(std::min(steps_done, subject.last_step)) {}

  void measure(Trial& trial);
  /// Not in a trial. Returns whether a sum had other digits, so that the tiles must decide.
  bool recall_tiles();
  void compare_tiles(Trial& trial);
  /// Not collective. It is empty if there is none.
  [[nodiscard]] std::string difference() const;

 private:
  const Subject* subject_;
  const Identity* stored_;
  std::int64_t end_;
  std::vector<std::size_t> suspects_;  ///< Places in `Deposits::steps`.
  std::optional<TileTable> table_;
  std::optional<std::int64_t> other_step_;
};

}  // namespace sbx::run
