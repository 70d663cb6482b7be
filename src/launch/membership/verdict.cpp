#include "launch/membership/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// Ranks fail when they lose a peer, so a missing machine is the better explanation.
Report root_cause(const Settings& settings, const Knowledge& known) {
  Report report = known.report.incarnation == known.view.round ? known.report : Report{};
  std::vector<MemberId> lost = known.view.active.list();
  std::erase_if(lost, [&](MemberId member) { return known.roll_call.present.contains(member); });
  if (lost.empty() || report.trouble >= Trouble::cut) return report;
  return {.trouble = Trouble::lost, .cause = name_some(settings, lost) + " went silent"};
}

int strikes_after(const Knowledge& known, Trouble trouble) {
  const int before = known.activity.step > known.view.best_step ? 0 : known.view.strikes;
  const bool own_fault = trouble == Trouble::crash || trouble == Trouble::stall;
  return before + (own_fault ? kStrikesPerFailure : 1);
}

/// A few members that between them touch every cut link, picked greedily.
MemberSet cover(const RollCall& roll_call) {
  std::vector<Cut> cuts = roll_call.cuts;
  MemberSet left_out;
  while (!cuts.empty()) {
    std::map<MemberId, int> degree;
    for (const Cut& cut : cuts) {
      ++degree[cut.low];
      ++degree[cut.high];
    }
    // Of equals the last goes, which keeps rank 0 and the outputs where they are.
    const MemberId worst =
        std::max_element(degree.rbegin(), degree.rend(), [](const auto& a, const auto& b) {
          return a.second < b.second;
        })->first;
    left_out.insert(worst);
    std::erase_if(cuts, [worst](const Cut& cut) { return cut.low == worst || cut.high == worst; });
  }
  return left_out;
}

MemberSet choose_active(const Settings& settings, const Knowledge& known, bool widened) {
  const RollCall& roll_call = known.roll_call;
  std::vector<MemberId> candidates = roll_call.present.list();
  const MemberSet left_out = cover(roll_call);
  const int rest = roll_call.present.size() - roll_call.present.common(left_out);
  if (rest >= std::min(settings.machines(), settings.majority())) {
    std::erase_if(candidates, [&](MemberId member) { return left_out.contains(member); });
  }
  // The last view's members hold the newest pieces, and other holders older ones.
  const auto newcomers =
      std::stable_partition(candidates.begin(), candidates.end(),
                            [&](MemberId member) { return known.view.active.contains(member); });
  const auto empty_handed = std::stable_partition(
      newcomers, candidates.end(), [&](MemberId id) { return roll_call.holders.contains(id); });
  const auto wanted = std::clamp<std::size_t>(widened ? empty_handed - candidates.begin() : 0,
                                              settings.machines(), settings.ranks);
  candidates.resize(std::min(candidates.size(), wanted));
  MemberSet active;
  for (const MemberId member : candidates) active.insert(member);
  return active;
}

Proposal end_with(const Knowledge& known, int exit_code, const std::string& cause,
                  const std::string& quote) {
  const Round round = known.roll_call.round;
  return {round,
          {round, static_cast<std::uint8_t>(exit_code), cause.substr(0, kMaxText), quote,
           known.view.id()}};
}

}  // namespace

Proposal verdict(const Settings& settings, const Knowledge& known, JobId new_job) {
  const Round round = known.roll_call.round;
  if (known.ending_pending()) return {round, known.proposal.ending};

  View next{.round = round, .unanimous = known.roll_call.present.size() == settings.size()};
  next.job = known.view_is_history() ? new_job : known.view.job;
  if (!known.view_is_history()) {
    if (known.activity.done == known.view.active) {
      return end_with(known, 0, "the program has finished", "");
    }
    const Report report = root_cause(settings, known);
    if (report.ends_job()) return end_with(known, report.exit_code, report.cause, report.quote);

    next.best_step = std::max(known.view.best_step, known.activity.step);
    next.strikes = strikes_after(known, report.trouble);
    next.cause = report.cause.substr(0, kMaxText);
    // Until the ranks have made a step, they still need whatever they needed.
    next.widened = report.trouble == Trouble::missing_holders ||
                   (known.view.widened && known.activity.step == 0);
    if (next.strikes >= settings.limits.failures * kStrikesPerFailure) {
      const int code = report.exit_code != 0 ? report.exit_code : static_cast<int>(Exit::halted);
      return end_with(known, code, gave_up(next.best_step, report.cause), report.quote);
    }
  }
  next.active = choose_active(settings, known, next.widened);
  return {round, {}, next};
}

std::string no_progress(Time idle, std::int64_t step) {
  return fmt::format("the ranks made no progress for {:.0f} s after step {}", seconds(idle), step);
}

std::string gave_up(std::int64_t best_step, const std::string& cause) {
  return fmt::format("the job keeps failing without getting past step {}: {}", best_step, cause);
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
