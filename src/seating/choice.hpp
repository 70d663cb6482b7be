// Whether new cuts or spares pay, at a start and among the steps. It does no I/O and reads no
// clock. See journal/seats-by-speed.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "seating/notes.hpp"

namespace sbx::seating {

struct Outlook {
  std::int64_t steps_left = 0;
  double restart_s = 0;
  int spares = 0;
};

/// Brings the notes up to date with these machines, and what a speed test has made of their costs.
/// Within a job, those that the notes know keep the costs that its steps have shown.
void take_test(Notes& notes, std::span<const std::uint64_t> names, std::span<const double> tested_s,
               bool is_same_job);

/// Before a job's first step: the machines that should give way to spares at once.
std::vector<int> leaving_at_first(const Notes& notes, const Outlook& outlook);

/// What other cuts than the notes' would be weighed against.
enum class Start : std::uint8_t { first, restart, next_job };
/// Changes the notes' cuts if that pays.
void choose_cuts(Notes& notes, Start start);

/// The means of a few steps.
struct Reading {
  double step_s = 0;
  std::vector<Cost> costs{};
};

/// A restart that should pay. The next start chooses its cuts.
struct Move {
  std::vector<int> leaving{};  ///< The slowest first.
  double gain_s = 0;           ///< In each step.
  double price_s = 0;

  static auto fields(auto& s) { return std::tie(s.leaving, s.gain_s, s.price_s); }
};

/// Follows the steps of one start.
class Policy {
 public:
  explicit Policy(Notes notes) : notes_(std::move(notes)) {}

  /// `steps` have been taken since the last one.
  void take(Reading reading, std::int64_t steps, const Outlook& outlook);
  /// If machines leave in it, a speed test must confirm it.
  [[nodiscard]] std::optional<Move> move() const { return lasting_move({}); }
  /// A machine that only has more to do would pass that on to a spare, so it stays.
  std::optional<Move> move_after_test(std::span<const double> tested_s);
  /// The move is being made.
  void make(const Move& move);

  /// The machines that the last readings show to be well behind the rest, the slowest first.
  [[nodiscard]] std::vector<int> slow_machines() const;

  /// The steps to leave out before the next reading.
  [[nodiscard]] std::int64_t pause() const { return pause_; }
  [[nodiscard]] const Notes& notes() const { return notes_; }

 private:
  [[nodiscard]] std::optional<Move> best_move(std::span<const Reading> readings,
                                              std::span<const double> tested_s) const;
  [[nodiscard]] std::optional<Move> lasting_move(std::span<const double> tested_s) const;
  [[nodiscard]] int tries_in_vain() const;
  void rest(bool after_false_alarm);

  Notes notes_;
  Outlook outlook_;
  std::vector<Reading> readings_;  ///< The last few, with the costs of even blocks.
  double saved_s_ = 0;             ///< By the last restart, so far.
  double lasted_s_ = 0;            ///< Since a reading last showed no gain.
  std::int64_t hints_ = 0;         ///< The last readings that all show one gain.
  std::int64_t pause_ = 0;
  std::int64_t in_a_row_ = 0;      ///< Readings with no pause between them.
  std::int64_t false_alarms_ = 0;  ///< Such rows that have led to no move, up to two.
};

/// The steps of a reading.
std::int64_t window_for(double step_s);

}  // namespace sbx::seating
