// The runs that a program has declared to take turns. See journal/declared-turns.md.
#pragma once

#include <cstdint>
#include <vector>

namespace sbx::checkpoint {

class OpenRun;

/// As one rank sees it, which knows only the members that have that rank.
struct Group {
  enum class Phase : std::uint8_t {
    in_turn,
    at_end,  ///< `next` has returned false. A loop on `end_step` may still pass its last step.
    outside,
  };

  /// Those that have begun and not ended, in that order. The first is the *leader*: it has the
  /// ranks of all, and its checkpoint names the others'.
  std::vector<OpenRun*> runs;
  std::vector<OpenRun*> waiting;  ///< They have not begun.
  Phase phase = Phase::outside;
  int handles = 0;              ///< The `Turns` objects that stand for it.
  std::int64_t turn_began = 0;  ///< By the thread's clock.
  bool has_news = false;        ///< A member has come or gone since the last `next`.
  bool owes_cut = false;
  bool expects_cut = false;  ///< The steps of this turn must measure their energy for it.
  bool top_is_saved = true;  ///< A stop would lose only the turn that is under way.
  bool has_lost_member = false;
  bool is_finished = false;
};

/// What the leader's ranks find at the top of a turn. Each holds if it does on any rank.
struct Vote {
  bool goes_on = false;
  bool must_repeat = false;
  bool has_just_ended = false;  ///< A member took its last step in the turn before.
  bool has_news = false;
  bool is_refused = false;
  bool has_unsaved_steps = false;
  bool save_is_near = false;
  bool save_is_due = false;
  bool save_is_awaited = false;
  bool stop = false;
  bool restart = false;
};

}  // namespace sbx::checkpoint
