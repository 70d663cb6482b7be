// Decides what a run does about something that looks like damage. Damage does not come again, and
// what a program does by itself does. So a run goes back, and compares. It does no I/O. See
// journal/damage-does-not-repeat.md.
#pragma once

#include <cstdint>
#include <span>

#include "record/record.hpp"
#include "verify/energy/lone_value.hpp"

namespace sbx::run {

/// What holds a jump, as far as that is known. A flipped bit strikes one value.
enum class Spread : std::uint8_t { unknown, one_rank, many_values, one_value };

/// A setback, as a watch has seen it.
struct Sighting : Setback {
  Spread spread = Spread::unknown;
  std::int64_t step = 0;  ///< The very one in which the energy has jumped, if that is known.
  int machine = 0;  ///< The one that was blamed, from 1 on, if the launcher can move its ranks.
  LoneValue lone{};
};

/// Who takes a run back to its last checkpoint.
enum class WayBack : std::uint8_t { no_checkpoint, user, launcher };

/// How closely two tries of the same steps agree.
enum class Fidelity : std::uint8_t { exact, round_off, lossy };

/// All that is known of a run when it sees a setback.
struct Situation {
  std::span<const Sighting> earlier{};
  /// Of these, only the jumps that the solver has been shown to make itself count.
  std::span<const Setback> recorded{};
  std::int64_t saved_step = 0;  ///< Of the last good save.
  double peak_energy = 0;       ///< Before the setback.
  WayBack way_back = WayBack::launcher;
  Fidelity fidelity = Fidelity::exact;
};

enum class Remedy : std::uint8_t {
  go_back,      ///< To the last checkpoint, by a restart.
  second_pass,  ///< To step 0, in this process.
  give_up,      ///< Too many passes have been damaged.
  excuse,       ///< The solver is known to do such things.
  adopt,        ///< The solver has made this jump itself, so the state is sound.
  start_over,   ///< The lossy steps do not count, and would not in another try.
  refuse,       ///< The program changes what it must not.
};

Remedy remedy_for(const Situation& situation, const Sighting& now);

/// How the next try must probe this jump's lone value, before a repeat may be kept. It is `unknown`
/// if it need not.
Origin probe_for(const Situation& situation, const Sighting& now);
/// The sighting whose probe is due in this step, or null.
const Sighting* probe_due(std::span<const Sighting> earlier, std::int64_t step);

/// Whether three unlike jumps under this size have been seen. A solver's own random ones would
/// else send it back for ever.
bool are_faint_jumps_usual(std::span<const Sighting> earlier, double size);

/// What to record of a jump that is adopted.
Setback own_jump(const Setback& jump, double peak_energy);
/// Whether that record excuses a later `jump`.
bool is_like_own(const Setback& own, const Setback& jump, double peak_energy);

/// How a run watches a step in which it has seen the energy jump before. It reads each, so as to
/// find the very step, but judges them together, so that the tries compare.
enum class Revisit : std::uint8_t {
  none,
  inside,   ///< Its reading waits for the last of those steps.
  edge,     ///< A jump began or ended after it.
  overflow  ///< The energy was not finite, and all ranks wait to hear whether it is now.
};

Revisit revisit_of(std::span<const Sighting> earlier, std::int64_t steps_done);

}  // namespace sbx::run
