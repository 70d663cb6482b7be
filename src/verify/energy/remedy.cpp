#include "verify/energy/remedy.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::run {
namespace {

/// With no good save between them. The launchers allow a job one more failure.
constexpr int kMostTries = 3;
/// A solver that has made a jump may make others of up to so many times its share of the peak.
constexpr double kOwnJumpsRise = 3;
constexpr std::int64_t kStepsOfABurst = 8;
/// The energy is booked at other steps in each start, and so is an overdraft.
constexpr std::int64_t kStepsOfAnOverdraft = 64;

bool is_jump(const Setback& setback) {
  return setback.cause == Setback::kEnergy || setback.cause == Setback::kUnexplained ||
         setback.cause == Setback::kNotFinite;
}

bool overlap(const Setback& one, const Setback& other) {
  return one.first_step < other.last_step && other.first_step < one.last_step;
}

bool is_alike(const Setback& one, const Setback& other, double share) {
  return std::abs(one.size / other.size - 1) < share;
}

/// Whether two jumps in overlapping steps are the same, but for what parts two tries anyway.
bool is_same(const Setback& then, const Setback& now, Fidelity fidelity) {
  const double share = fidelity == Fidelity::exact       ? 1e-5
                       : fidelity == Fidelity::round_off ? 1e-3
                                                         : 1e-2;
  if (then.cause != Setback::kNotFinite && now.cause != Setback::kNotFinite)
    return is_alike(then, now, share);
  return then.cause == now.cause && then.last_step == now.last_step && now.size != 0 &&
         (then.size == now.size || is_alike(then, now, share));
}

bool is_local(const Sighting& jump) {
  return jump.spread == Spread::one_rank || jump.spread == Spread::one_value;
}

/// What is known of a jump that has come again with the same size, where no rank can be moved.
Origin origin_of_repeat(const Situation& situation, const Sighting& now) {
  if (situation.fidelity == Fidelity::lossy || now.lone.mended == 0) return Origin::solver;
  Origin origin = Origin::to_probe;
  for (const Sighting& then : situation.earlier) {
    if (then.lone.step != now.lone.step || !is_same(then, now, situation.fidelity)) continue;
    // A stuck bit stays at its place in memory.
    if (then.lone.place != now.lone.place) return Origin::solver;
    if (then.lone.origin != Origin::unknown && then.lone.origin < Origin::to_raise &&
        origin != Origin::flip)
      origin = then.lone.origin == Origin::flip ? Origin::flip : Origin::solver;
  }
  return origin;
}

/// What is known of a lone value whose jump has another size in each try, where no rank can be
/// moved. Flips of random bits are far apart in size, or each has a bit that explains it.
Origin origin_of_random(const Situation& situation, const Sighting& now) {
  constexpr double kMostScatter = 1e4;
  if (situation.fidelity == Fidelity::lossy || now.lone.step == 0 || now.machine > 0 ||
      now.spread != Spread::one_value || now.cause == Setback::kNotFinite)
    return Origin::unknown;
  int tries = 1;
  Origin origin = Origin::unknown;
  bool are_all_flips = now.lone.mended != 0;
  for (const Sighting& then : situation.earlier) {
    if (!is_jump(then) || !overlap(then, now)) continue;
    ++tries;
    const double ratio = std::abs(then.size / now.size);
    if (!(ratio < kMostScatter && ratio > 1 / kMostScatter)) return Origin::unknown;
    if (then.lone.step != now.lone.step || then.lone.place != now.lone.place) continue;
    origin = std::max({origin, Origin::to_raise, then.lone.origin});
    are_all_flips &= then.lone.mended != 0;
  }
  return tries < kMostTries || are_all_flips ? Origin::unknown : origin;
}

bool has_same_size(const Situation& situation, const Sighting& now) {
  return std::ranges::any_of(situation.earlier, [&](const Sighting& then) {
    return is_jump(then) && overlap(then, now) && is_same(then, now, situation.fidelity);
  });
}

bool has_come_again(const Situation& situation, const Sighting& now) {
  int tries = 0;
  bool has_moved = false;
  bool has_same_step = false;
  bool is_broad_again = false;
  bool are_all_alike = true;
  for (const Sighting& then : situation.earlier) {
    if (!is_jump(then) || !overlap(then, now)) continue;
    ++tries;
    // Damage may have drifted to another rank, if it was found later or in another way.
    has_moved |= then.machine > 0 && then.machine != now.machine && then.step == now.step &&
                 then.spread == now.spread;
    has_same_step |= now.step > 0 && then.step == now.step;
    is_broad_again |= now.spread == Spread::many_values && then.spread == now.spread;
    are_all_alike &= is_alike(then, now, 0.5);
  }
  const bool is_last_try = tries >= kMostTries;
  // A stuck bit does come again, but only on its machine. Two blames take the ranks off that.
  if (has_same_size(situation, now))
    return now.machine > 0 ? has_moved : origin_of_repeat(situation, now) == Origin::solver;
  // Noise, or a solver's own random numbers, make a jump of another size in each try.
  if (situation.fidelity == Fidelity::lossy) {
    if (now.cause == Setback::kUnexplained && !is_local(now)) return tries >= 1;
    return is_last_try && (!is_local(now) || are_all_alike);
  }
  if (!is_last_try || now.cause == Setback::kNotFinite) return false;
  // A bad word of memory also gives another size in each try, but only on its machine.
  if (now.spread == Spread::one_value) {
    return now.machine > 0 ? has_moved && now.step > 0
                           : origin_of_random(situation, now) == Origin::added;
  }
  // Restarts all round alike. Passes in one process do not, and chaos parts them.
  const bool may_part =
      situation.fidelity == Fidelity::round_off && situation.way_back == WayBack::no_checkpoint;
  return is_broad_again || has_same_step || (may_part && are_all_alike);
}

/// Whether any jump that the solver has made itself `is_like` this one. One that has changed many
/// values excuses no lone one.
bool is_known(const Situation& situation, const Sighting& now, const auto& is_like) {
  return std::ranges::any_of(situation.recorded, [&](const Setback& own) {
    const auto was_lone = [&](const Sighting& then) {
      return then.spread == Spread::one_value && overlap(then, own);
    };
    return own.cause == Setback::kUnbalanced && own.size > 0 && is_like(own) &&
           (now.spread != Spread::one_value || std::ranges::any_of(situation.earlier, was_lone));
  });
}

Remedy remedy_for_jump(const Situation& situation, const Sighting& now) {
  const bool is_lossy = situation.fidelity == Fidelity::lossy;
  const auto is_habit = [&](auto& own) { return is_like_own(own, now, situation.peak_energy); };
  // An unstable solver would else go back for each step of its explosion.
  const auto goes_on = [&](auto& own) {
    return own.last_step <= now.first_step && now.last_step <= own.last_step + kStepsOfABurst;
  };
  if (!is_lossy && is_known(situation, now, is_habit)) return Remedy::excuse;
  if (!is_lossy && is_known(situation, now, goes_on)) return Remedy::adopt;
  if (has_come_again(situation, now)) return is_lossy ? Remedy::start_over : Remedy::adopt;
  // Noise that is louder than its price looks the same, and must not end the job.
  if (is_lossy && now.cause == Setback::kUnexplained && situation.way_back != WayBack::launcher)
    return Remedy::start_over;
  if (situation.way_back != WayBack::no_checkpoint) return Remedy::go_back;
  const auto is_open = [&](const Sighting& then) {
    const auto settles = [&](const Setback& own) {
      return own.cause == Setback::kUnbalanced && overlap(own, then);
    };
    return is_jump(then) && then.last_step > situation.saved_step &&
           std::ranges::none_of(situation.recorded, settles);
  };
  return std::ranges::count_if(situation.earlier, is_open) < kMostTries ? Remedy::second_pass
                                                                        : Remedy::give_up;
}

// A program's edit comes again at the same step, or by a counter that each start begins anew.
Remedy remedy_for_change(const Situation& situation, const Sighting& now) {
  const bool is_in_save = now.cause == Setback::kChangedInSave;
  if (!is_in_save && situation.way_back != WayBack::launcher) return Remedy::refuse;
  const auto count = [&](const auto& is_counted) {
    return std::ranges::count_if(situation.earlier, [&](const Sighting& then) {
      return then.cause == now.cause && is_counted(then);
    });
  };
  const auto is_one_bit = [](const Setback& change) { return change.size > 0; };
  const auto is_same_bit = [&](auto& then) { return overlap(then, now) && then.size == now.size; };
  if (is_one_bit(now)) return count(is_same_bit) >= 2 ? Remedy::refuse : Remedy::go_back;
  const bool is_edit =
      count([&](auto& then) { return overlap(then, now) && !is_one_bit(then); }) > 0 ||
      count([&](auto& then) { return then.size == now.size; }) >= kMostTries ||
      count([&](auto& then) { return then.last_step > situation.saved_step; }) >= kMostTries;
  return is_edit ? Remedy::refuse : Remedy::go_back;
}

Remedy remedy_for_overdraft(const Situation& situation, const Sighting& now) {
  int tries = 0;
  for (const Sighting& then : situation.earlier) {
    if (then.cause != now.cause) continue;
    if (std::abs(then.last_step - now.last_step) <= kStepsOfAnOverdraft) return Remedy::start_over;
    if (then.last_step > situation.saved_step) ++tries;
  }
  return situation.way_back == WayBack::launcher && tries < kMostTries ? Remedy::go_back
                                                                       : Remedy::start_over;
}

// A program that makes such steps again and again would else never get on.
Remedy remedy_for_odd_step(const Situation& situation) {
  if (std::ranges::count(situation.earlier, Setback::kOddStep, &Setback::cause) >= kMostTries)
    return Remedy::excuse;
  return situation.way_back == WayBack::launcher && situation.saved_step > 0 ? Remedy::go_back
                                                                             : Remedy::second_pass;
}

}  // namespace

Remedy remedy_for(const Situation& situation, const Sighting& now) {
  if (now.cause == Setback::kOddStep) return remedy_for_odd_step(situation);
  if (is_jump(now)) return remedy_for_jump(situation, now);
  return now.cause == Setback::kOverdraft ? remedy_for_overdraft(situation, now)
                                          : remedy_for_change(situation, now);
}

Origin probe_for(const Situation& situation, const Sighting& now) {
  if (!has_same_size(situation, now)) {
    return origin_of_random(situation, now) == Origin::to_raise ? Origin::to_raise
                                                                : Origin::unknown;
  }
  return now.machine == 0 && origin_of_repeat(situation, now) == Origin::to_probe ? Origin::to_probe
                                                                                  : Origin::unknown;
}

const Sighting* probe_due(std::span<const Sighting> earlier, std::int64_t step) {
  const Sighting* suspect = nullptr;
  int unanswered = 0;
  for (const Sighting& then : earlier) {
    if (then.lone.step != step || then.lone.origin == Origin::unknown) continue;
    const bool asks = then.lone.origin == Origin::to_probe || then.lone.origin == Origin::to_raise;
    if (asks) suspect = &then;
    unanswered += asks ? 1 : -1;
  }
  return unanswered > 0 ? suspect : nullptr;
}

bool are_faint_jumps_usual(std::span<const Sighting> earlier, double size) {
  int unlike = 0;
  for (std::size_t i = 0; i < earlier.size(); ++i) {
    const Sighting& jump = earlier[i];
    const auto is_like = [&](const Sighting& then) {
      return overlap(then, jump) && is_same(then, jump, Fidelity::lossy);
    };
    if (jump.cause == Setback::kEnergy && std::abs(jump.size) < size &&
        std::ranges::none_of(earlier.first(i), is_like))
      ++unlike;
  }
  return unlike >= kMostTries;
}

Setback own_jump(const Setback& jump, double peak_energy) {
  const double size = std::abs(jump.size);
  return {Setback::kUnbalanced, jump.first_step, jump.last_step,
          jump.cause == Setback::kNotFinite
              ? HUGE_VAL
              : std::fmin(size / (peak_energy + std::max(jump.size, 0.0)), 1)};
}

bool is_like_own(const Setback& own, const Setback& jump, double peak_energy) {
  if (jump.cause == Setback::kNotFinite) return std::isinf(own.size);
  return std::isfinite(own.size) && std::abs(jump.size) < kOwnJumpsRise * own.size * peak_energy;
}

Revisit revisit_of(std::span<const Sighting> earlier, std::int64_t steps_done) {
  Revisit revisit = Revisit::none;
  for (const Sighting& then : earlier) {
    if (!is_jump(then) || steps_done < then.first_step || steps_done > then.last_step) continue;
    // Two energies that are not finite cannot be compared, but their steps and states can.
    if (then.cause == Setback::kNotFinite && steps_done > then.first_step) return Revisit::overflow;
    const bool is_edge = steps_done == then.first_step || steps_done == then.last_step;
    revisit = std::max(revisit, is_edge ? Revisit::edge : Revisit::inside);
  }
  return revisit;
}

}  // namespace sbx::run
