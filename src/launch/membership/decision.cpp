#include "launch/membership/decision.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <limits>
#include <utility>

#include "launch/membership/choice.hpp"
#include "launch/membership/seating.hpp"
#include "pulse/page.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// Ranks fail when they lose a peer, so a missing machine is the better explanation.
Report root_cause(const Settings& settings, const Knowledge& known) {
  Report report = known.report.incarnation == known.view.round ? known.report : Report{};
  std::vector<MemberId> lost = known.view.active.list();
  std::erase_if(lost, [&](MemberId member) { return known.roll_call.present.contains(member); });
  if (lost.empty() || report.trouble >= Trouble::migration) return report;
  const bool silent = known.roll_call.absent.contains(lost.front());
  return {.trouble = Trouble::lost,
          .cause = name_some(settings, lost) + (silent ? " went silent" : " did not vote in time")};
}

/// What befalls most machines at once is the job's trouble, and not theirs.
bool are_few(const MemberSet& members, const View& view) {
  return 2 * members.common(view.active) <= view.active.size();
}

bool is_programs_fault(Trouble trouble) {
  return trouble == Trouble::bystander || trouble == Trouble::crash || trouble == Trouble::stall ||
         trouble == Trouble::unfit;
}

/// Whether ranks have crashed on the machine that they were moved to, and none on their old one.
/// See journal/whom-a-failure-blames.md.
bool follows_ranks(const Settings& settings, const Knowledge& known, const Report& report) {
  const View& view = known.view;
  const View unmoved{.active = view.active, .stand_ins = view.stand_ins};
  return may_be_bug(report) && report.rank >= 0 && !view.moved.contains(report.where) &&
         view.moved.common(known.activity.failing) == 0 &&
         view.moved.contains(Seating(settings, unmoved).member_of_rank(report.rank));
}

bool is_damage_between_machines(const Report& report) {
  return report.trouble == Trouble::crash && report.where != kNobody && report.sender != kNobody &&
         report.sender != report.where;
}

/// Kills from outside that go from machine to machine say little of any. They cost few strikes, so
/// the job can wait until half of those are gone.
bool is_stray_kill(const Settings& settings, const Report& report, const View& last) {
  return report.trouble == Trouble::interference && report.exit_code == 128 + SIGKILL &&
         !report.is_out_of_memory && last.suspects.size() > 1 &&
         2 * last.strikes < settings.limits.failures * kStrikesPerFailure;
}

/// A crash that points at a machine may be that machine's, so it costs the job less. But the same
/// rank's crashes are counted too: those that follow it from machine to machine are the program's.
void count_failure(const Settings& settings, const Knowledge& known, const Report& report,
                   const MemberSet& named, View& next) {
  const View& last = known.view;
  next.best = last.best;
  next.proven = last.active;
  const Gain gain = next.best.advance(known.activity.position, known.activity.carried,
                                      !is_programs_fault(report.trouble));
  if (gain == Gain::perhaps) next.strikes = last.strikes;
  if (gain == Gain::none) {
    next.strikes = last.strikes;
    next.failed_rank = last.failed_rank;
    next.rank_failures = last.rank_failures;
    next.proven = last.proven;
    next.proven_only = last.proven_only;
  }
  // An idle member gets only a few turns to show its pieces, and those are no failures.
  if (report.trouble == Trouble::missing_holders && !last.active.contains(report.where)) return;
  if (gain == Gain::perhaps || !is_programs_fault(report.trouble)) {
    ++next.strikes;
  } else if (report.where == kNobody || !named.contains(report.where)) {
    if (gain == Gain::none && follows_ranks(settings, known, report)) {
      next.moved = last.moved;
      // Both machines may be sick. If they are few, the ranks of both are tried on two others.
      MemberSet both = last.moved;
      both.insert(report.where);
      if (both.size() == 2 && are_few(both, last) && settings.limits.failures > 3) {
        next.moved = both;
        next.strikes += 2;
        return;
      }
      // So the crashes before were the program's too.
      next.strikes = std::max(next.strikes, kStrikesPerFailure + kStrikesPerRepeatedBug);
    }
    // The crash before seemed to be a machine's.
    if (may_be_bug(report) && next.rank_failures > 0)
      next.strikes = std::max(next.strikes, kStrikesPerFailure);
    const bool repeats = may_be_bug(report) && next.strikes >= kStrikesPerFailure;
    next.strikes += repeats ? kStrikesPerRepeatedBug : kStrikesPerFailure;
  } else {
    next.strikes += 2;
    if (std::exchange(next.failed_rank, report.rank) != report.rank) next.rank_failures = 0;
    // A start that needs every holder gives ranks to machines that are known to be sick.
    next.rank_failures += last.widened ? 0 : 1;
  }
}

/// Whether the job has lived through its last failure. If all of it but an idle node or two was
/// killed, then the user has given the command again, and may have changed its input.
bool job_goes_on(const Settings& settings, const Knowledge& known) {
  const MemberSet& survivors = known.roll_call.survivors;
  return !known.view_is_history() &&
         (survivors.common(known.view.active) > 0 || 2 * survivors.size() >= settings.size());
}

MemberId asker(const Knowledge& known) {
  const Report& report = known.report;
  const bool asked =
      report.incarnation == known.view.round && report.trouble == Trouble::missing_holders;
  return asked ? report.where : kNobody;
}

/// Whether the last view still tells where the data is. A new job may have another member list.
bool data_is_seated(const Settings& settings, const Knowledge& known) {
  const auto is_seated = [&](const Tier& tier) {
    return tier.vintage > kMayHoldPieces && tier.members.common(known.view.active) > 0;
  };
  return job_goes_on(settings, known) && std::ranges::any_of(known.roll_call.tiers, is_seated);
}

/// The newest pieces may be another run's. So until a job has made a step, one seated holder of
/// older ones stays, and the ranks know of its save too. With two copies one seat can be spared.
void keep_one_seated(Vintage newest, std::vector<Candidate>& candidates) {
  const auto worth = [newest](const Candidate& one) {
    return one.standing == Standing::seated && one.vintage < newest ? one.vintage : kNoPieces;
  };
  const auto best = std::ranges::max_element(candidates, {}, worth);
  if (best != candidates.end() && worth(*best) != kNoPieces) best->standing = Standing::asking;
}

/// Of the members that are present, given who is drained in `view` and whom the last failure named.
std::vector<Candidate> standings(const Settings& settings, const Knowledge& known, const View& view,
                                 const MemberSet& named) {
  const RollCall& roll_call = known.roll_call;
  const MemberId asking = asker(known);
  const bool new_job = !job_goes_on(settings, known);
  const bool by_data = view.widened || !data_is_seated(settings, known);
  const auto candidate = [&](MemberId member) -> Candidate {
    const Vintage vintage = roll_call.vintage_of(member);
    // Pieces of no known age are no reason to change seats.
    const Vintage known_age = vintage > kMayHoldPieces ? vintage : kNoPieces;
    if (member == asking) return {member, Standing::asking, known_age};
    // The newest pieces may be another run's, so each vintage gets its turn together.
    if (asking != kNobody && known_age != kNoPieces && vintage == roll_call.vintage_of(asking)) {
      return {member, Standing::askers_peer, known_age};
    }
    const bool is_newest = vintage > kMayHoldPieces && vintage == roll_call.tiers.front().vintage;
    const bool needed = (asking != kNobody && vintage != kNoPieces) || (new_job && is_newest);
    if (view.drained.contains(member) && !needed) {
      const bool proven = view.proven.contains(member);
      const bool rested = known.activity.standby.contains(member) && !named.contains(member);
      if (rested && (proven || !view.proven_only)) return {member, Standing::reprieved};
      return {member, proven ? Standing::drained : Standing::unproven, kNoPieces,
              named.contains(member) && !view.proven_only};
    }
    if (view.set_aside.contains(member) && !needed && !view.widened)
      return {member, Standing::slow, kNoPieces, known.activity.slow.contains(member)};
    if (known.view.active.contains(member)) {
      return {member, Standing::seated, by_data ? known_age : std::numeric_limits<Vintage>::max()};
    }
    return {member, vintage == kNoPieces ? Standing::empty_handed : Standing::holder, known_age};
  };
  std::vector<Candidate> candidates;
  for (const MemberId member : roll_call.present.list()) candidates.push_back(candidate(member));
  const bool untried = new_job || (view.best.step == 0 && roll_call.copies != 1);
  if (untried && settings.machines() > 1 && !roll_call.tiers.empty()) {
    keep_one_seated(roll_call.tiers.front().vintage, candidates);
  }
  return candidates;
}

/// The members that the last failure points at: those where ranks failed, and those that should
/// have been ready for ranks and are not.
MemberSet accused(const Settings& settings, const Knowledge& known, const Report& report) {
  const MemberSet cut_out =
      blamed_for(known.roll_call.cuts, standings(settings, known, known.view, {}));
  MemberSet expected = known.view.active;
  expected.merge(known.activity.standby);
  MemberSet named = known.activity.unfit;
  for (const MemberId member : expected.list()) {
    if (!known.roll_call.present.contains(member) || cut_out.contains(member)) named.insert(member);
  }
  if (report.where != kNobody && report.trouble != Trouble::missing_holders &&
      !follows_ranks(settings, known, report) && are_few(known.activity.failing, known.view)) {
    named.insert(report.where);
    if (is_programs_fault(report.trouble) && !is_damage_between_machines(report))
      named.merge(known.activity.failing);
  }
  if (!are_few(named, known.view)) named = {};
  if (is_damage_between_machines(report)) {
    for (const MemberId end : {report.where, report.sender}) named.insert(end);
  }
  // One stuck link does not say which end has the firewall. The next one will.
  if (const auto& cuts = known.roll_call.cuts;
      report.trouble == Trouble::stall && cuts.size() == 1) {
    for (const MemberId end : {cuts[0].low, cuts[0].high}) named.insert(end);
  }
  return named;
}

int count_spares(const RollCall& roll_call, const View& view) {
  MemberSet others = view.active;
  others.merge(view.drained);
  others.merge(view.set_aside);
  return roll_call.present.size() - roll_call.present.common(others);
}

bool has_got_on(const Knowledge& known, const View& next) {
  return next.best != known.view.best || known.activity.carried.has_kept_work;
}

/// If ranks get on once they are moved, then their crashes were the machine's. To drain it is not
/// worth a restart of its own, so that waits for the next. Another crash may still be a bug.
void drain_the_moved(const Settings& settings, const Knowledge& known, const Report& report,
                     View& next) {
  if (!has_got_on(known, next) || may_be_bug(report)) return;
  for (const MemberId member : known.view.moved.list()) {
    if (known.activity.recovered.contains(member)) continue;
    next.drained.insert(member);
    next.drained_for = fmt::format("ranks crashed twice on {}, and not once they were moved",
                                   settings.members[member])
                           .substr(0, kMaxText);
  }
}

/// A fault that follows one machine is that machine's, not the job's. So a member is drained when
/// two failures in a row point at it, or when the ranks have measured it and found it slow.
void drain(const Settings& settings, const Knowledge& known, const Report& report,
           const MemberSet& named, View& next) {
  // Only progress clears a suspect, once another is named.
  const bool is_cleared = named.size() > 0 && has_got_on(known, next);
  if (!is_cleared) next.suspects = known.view.suspects;
  next.suspects.merge(named);
  next.drained = known.view.drained;
  next.drained_for = known.view.drained_for;
  next.set_aside = known.view.set_aside;
  next.set_aside.merge(known.activity.slow);
  drain_the_moved(settings, known, report, next);
  if (is_stray_kill(settings, report, known.view)) return;
  for (const MemberId member : named.list()) {
    // Of two ends that are both suspect, only one goes. The next damage shows if it was the other.
    if (is_damage_between_machines(report) && member == report.where &&
        known.view.suspects.contains(report.sender)) {
      continue;
    }
    if (is_damage_between_machines(report) && member == report.sender &&
        known.view.suspects.contains(member) && known.view.suspects.contains(report.where) &&
        count_spares(known.roll_call, known.view) > 0) {
      next.set_aside.insert(member);
      continue;
    }
    const bool slow = report.trouble == Trouble::slow &&
                      (member == report.where || known.activity.unfit.contains(member));
    // The rank has failed twice on its last machine, so the next gets no second try. Then the job's
    // failures last for more sick machines.
    const bool is_next = member == report.where && next.rank_failures > 2;
    if (!slow && !is_next && !known.view.suspects.contains(member)) continue;
    const bool has_crashed = member == report.where || known.activity.failing.contains(member);
    if (has_crashed && may_be_bug(report) && !known.view.moved.contains(member)) {
      next.moved.insert(member);
      continue;
    }
    next.drained.insert(member);
    next.drained_for = slow ? next.cause
                            : fmt::format("two failures in a row pointed at {}; the last time, {}",
                                          settings.members[member], next.cause)
                                  .substr(0, kMaxText);
  }
}

/// Spares often share a fault, such as a missing library, which then looks like a bug in the rank
/// that they take in turn. So before the job gives up, the machines that it has run on get one more
/// failure without the others. Returns false if that has been tried, or cannot help.
bool fall_back_on_the_proven(const Settings& settings, const Knowledge& known, View& next) {
  const MemberSet& tried = known.view.active;
  const MemberSet& present = known.roll_call.present;
  if (next.proven_only || tried.common(next.proven) == tried.size() ||
      present.common(next.proven) == 0) {
    return false;
  }
  next.proven_only = true;
  next.strikes = std::min(next.strikes, (settings.limits.failures - 1) * kStrikesPerFailure);
  next.rank_failures = std::min(next.rank_failures, settings.limits.failures - 1);
  for (const MemberId member : present.list()) {
    if (!next.proven.contains(member)) next.drained.insert(member);
  }
  next.drained_for =
      ("the job could not go on with its spares; the last time, " + next.cause).substr(0, kMaxText);
  return true;
}

/// Whether a refusal may come from a machine that has just joined, and lacks the program or has
/// other input, while those that the job has run on could go on from their checkpoint.
bool newcomers_may_be_at_fault(const Settings& settings, const Knowledge& known,
                               const Report& report) {
  const View& view = known.view;
  const RollCall& roll_call = known.roll_call;
  Position best = view.best;
  return report.exit_code == static_cast<int>(Exit::bad_input) && job_goes_on(settings, known) &&
         (best.step > 0 || best.runs > 1) && !known.activity.missed_holders && !view.proven_only &&
         view.active.common(view.proven) < view.active.size() &&
         best.advance(known.activity.position, known.activity.carried) == Gain::none &&
         roll_call.present.common(view.proven) >= machines_needed(settings, known) &&
         !roll_call.tiers.empty() && roll_call.tiers.front().members.common(view.proven) > 0;
}

void choose_active(const Settings& settings, const Knowledge& known, const MemberSet& named,
                   int needed, View& next) {
  const std::vector<Candidate> candidates = standings(settings, known, next, named);
  const auto holds = [](const Candidate& one) { return one.standing <= Standing::holder; };
  const int holders = static_cast<int>(std::ranges::count_if(candidates, holds));
  const int wanted = std::clamp(next.widened ? holders : 0, settings.machines(), settings.ranks);
  next.active = choose_machines(candidates, known.roll_call.cuts, needed, wanted);

  // A drained member that gets ranks is on its last chance.
  for (const MemberId member : std::exchange(next.drained, {}).list()) {
    (next.active.contains(member) ? next.suspects : next.drained).insert(member);
  }
  for (const MemberId member : std::exchange(next.set_aside, {}).list()) {
    if (!next.active.contains(member)) next.set_aside.insert(member);
  }
  next.stand_ins = stand_ins_after(settings, known.view, next.active);
}

/// A restart that is made anyway gives the slowest machines' seats to spares for nothing. It leaves
/// a quarter of those for later losses. New machines would confuse the search for a crash's cause.
/// Returns whether it has chosen any. See journal/twice-as-slow.md.
bool set_aside_slowest(const Settings& settings, const Knowledge& known,
                       std::span<const pulse::SlowMachine> slowest, View& next) {
  const Trouble trouble = root_cause(settings, known).trouble;
  if (slowest.empty() || trouble < Trouble::migration || trouble > Trouble::lost || next.widened ||
      !known.roll_call.cuts.empty()) {
    return false;
  }
  const Seating seating(settings, known.view);
  const auto stays = [&](int rank) {
    const MemberId member = seating.member_of_rank(rank);
    return next.active.contains(member) && !next.set_aside.contains(member);
  };
  const int most = 3 * count_spares(known.roll_call, next) / 4;
  int chosen = 0;
  for (const auto& [rank, partners] : slowest) {
    if (chosen == most || !stays(rank) || !std::ranges::all_of(partners, stays)) continue;
    next.set_aside.insert(seating.member_of_rank(rank));
    ++chosen;
  }
  return chosen > 0;
}

/// A stuck bit stays on its machine, and a solver's own jump follows the rank. So the ranks can
/// tell them apart only after a move, also if the job cannot do without that machine.
void move_ranks_off_suspect(const Knowledge& known, View& next) {
  const Report& report = known.report;
  if (!known.view_is_history() && report.incarnation == known.view.round &&
      report.trouble == Trouble::unfit &&
      report.cause.find(pulse::kHasChangedAValue) != std::string::npos &&
      known.view.suspects.contains(report.where) && next.active.contains(report.where) &&
      !known.view.moved.contains(report.where))
    next.moved.insert(report.where);
}

/// At a job's first start: those that made the last save, or all if there is none.
MemberSet proven_by_pieces(const RollCall& roll_call, const MemberSet& active) {
  if (roll_call.tiers.empty()) return active;
  const Tier& newest = roll_call.tiers.front();
  return newest.vintage > kMayHoldPieces ? newest.members : active;
}

std::string finished(const Settings& settings, const View& view) {
  return fmt::format("the program has finished; its results are on {}, which ran rank 0",
                     settings.members[Seating(settings, view).member(0)]);
}

Proposal end_with(const Knowledge& known, int exit_code, const std::string& cause,
                  const std::string& quote) {
  const Round round = known.roll_call.round;
  return {round,
          {round, static_cast<std::uint8_t>(exit_code), cause.substr(0, kMaxText), quote,
           known.view.id(), known.view.job}};
}

}  // namespace

bool may_be_bug(const Report& report) {
  return (report.trouble == Trouble::crash || report.trouble == Trouble::bystander) &&
         report.exit_code != static_cast<int>(Exit::halted) && report.sender == kNobody;
}

MemberSet lost_together(const Knowledge& known) {
  const auto absent = [&](const MemberSet& members) {
    MemberSet found;
    for (const MemberId member : members.list()) {
      if (!known.roll_call.present.contains(member)) found.insert(member);
    }
    return found;
  };
  if (known.view_is_history() && known.ending.exit_code == static_cast<int>(Exit::run_again))
    return {};
  MemberSet lost = absent(known.view.lost_together);
  MemberSet now = absent(known.view.active);
  // A successor does not have the store that was lost.
  for (const Holder& holder : known.successors.list()) {
    if (known.view.lost_together.contains(holder.place)) lost.insert(holder.place);
    if (known.view.active.contains(holder.place) && !known.roll_call.holders.contains(holder.place))
      now.insert(holder.place);
  }
  if (now.size() > 1) lost.merge(now);
  return lost;
}

int machines_needed(const Settings& settings, const Knowledge& known) {
  return settings.machines_for(job_goes_on(settings, known) ? known.roll_call.copies : 0);
}

bool would_be_seated(const Settings& settings, Knowledge known, MemberId holder, bool first) {
  known.report = {};
  if (first) {
    known.report = {
        .incarnation = known.view.round, .trouble = Trouble::missing_holders, .where = holder};
  }
  known.roll_call.survivors = known.view.active;
  View next = known.view;
  next.widened = true;
  choose_active(settings, known, {}, machines_needed(settings, known), next);
  return next.active.contains(holder);
}

std::optional<Proposal> decide(const Settings& settings, const Knowledge& known, std::uint64_t life,
                               std::span<const pulse::SlowMachine> slowest) {
  const Round round = known.roll_call.round;
  if (known.ending_pending()) return Proposal{round, known.proposal.ending};

  View next{.round = round, .unanimous = known.roll_call.present.size() == settings.size()};
  const bool goes_on = job_goes_on(settings, known);
  next.job = goes_on ? known.view.job : life + round;
  next.started_at = goes_on ? known.view.started_at : known.roll_call.started_at;
  next.lost_together = lost_together(known);
  MemberSet named;
  if (!known.view_is_history()) {
    const Activity& activity = known.activity;
    if (activity.done == known.view.active)
      return end_with(known, 0, finished(settings, known.view), "");
    const Report report = root_cause(settings, known);
    const bool refused = report.ends_job();
    if (refused && !newcomers_may_be_at_fault(settings, known, report)) {
      return end_with(known, report.exit_code, report.cause, report.quote);
    }

    if (!refused) named = accused(settings, known, report);
    count_failure(settings, known, report, named, next);
    next.cause = report.cause.substr(0, kMaxText);
    // Until the ranks have made a step, they still need whatever they needed.
    next.widened = report.trouble == Trouble::missing_holders ||
                   (known.view.widened && activity.position.step == 0);
    drain(settings, known, report, named, next);
    const int failures = std::max(next.strikes / kStrikesPerFailure, next.rank_failures);
    if ((refused || failures >= settings.limits.failures) &&
        !fall_back_on_the_proven(settings, known, next)) {
      const int code = report.exit_code != 0 ? report.exit_code : static_cast<int>(Exit::halted);
      return end_with(known, code,
                      gave_up(next.best.step, is_programs_fault(report.trouble), report.cause),
                      report.quote);
    }
  }
  choose_active(settings, known, named, machines_needed(settings, known), next);
  if (next.active.size() == 0) return std::nullopt;
  if (goes_on && set_aside_slowest(settings, known, slowest, next))
    choose_active(settings, known, named, machines_needed(settings, known), next);
  move_ranks_off_suspect(known, next);
  if (known.view_is_history()) next.proven = proven_by_pieces(known.roll_call, next.active);
  Proposal proposal;
  proposal.round = round;
  proposal.view = std::move(next);
  return proposal;
}

Report failed_stop(std::string quote) {
  return {.trouble = Trouble::fatal,
          .quote = std::move(quote),
          .cause = kStopFailed,
          .exit_code = static_cast<std::uint8_t>(Exit::halted)};
}

std::string no_progress(Time idle, const PulseSample& local) {
  const std::int64_t step = local.position.step - local.steps_given_up;
  const std::string when = local.in_run ? fmt::format("after step {}", step)
                                        : "outside a Run (check the network between the ranks; if "
                                          "the program is only slow, raise --stall-timeout)";
  return fmt::format("the ranks made no progress for {:.0f} s {}", seconds(idle), when);
}

std::string gave_up(std::int64_t best_step, bool own_fault, const std::string& cause) {
  if (own_fault) {
    return fmt::format("the job keeps failing without getting past step {}: {}", best_step, cause);
  }
  return fmt::format(
      "the job is interrupted again and again before it can save or get past step {}; the last "
      "time, {}",
      best_step, cause);
}

std::string name_some(const Settings& settings, const std::vector<MemberId>& members) {
  constexpr std::size_t kNamed = 3;
  std::string text;
  for (std::size_t i = 0; i < std::min(members.size(), kNamed); ++i) {
    text += (i == 0 ? "" : ", ") + settings.members[members[i]];
  }
  if (members.size() > kNamed) text += fmt::format(" and {} more", members.size() - kNamed);
  return text;
}

}  // namespace sbx::launch
