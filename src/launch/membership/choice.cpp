#include "launch/membership/choice.hpp"

#include <algorithm>
#include <iterator>
#include <map>

namespace sbx::launch {
namespace {

bool reaches_all(MemberId member, const MemberSet& others, const std::vector<CutLink>& cuts) {
  return std::ranges::none_of(cuts, [&](const CutLink& cut) {
    return cut.touches(member) && (others.contains(cut.low) || others.contains(cut.high));
  });
}

/// Adds the first `count` candidates that fit together. One that blocks too many is taken back.
bool add_first(std::span<const Candidate> candidates, const std::vector<CutLink>& cuts, int count,
               MemberSet& chosen) {
  for (; count > 0 && std::ssize(candidates) >= count; candidates = candidates.subspan(1)) {
    const MemberId member = candidates.front().member;
    if (!reaches_all(member, chosen, cuts)) continue;
    MemberSet with = chosen;
    with.insert(member);
    if (add_first(candidates.subspan(1), cuts, count - 1, with)) {
      chosen = with;
      return true;
    }
  }
  return count == 0;
}

MemberSet choose_best(std::vector<Candidate> candidates, const std::vector<CutLink>& cuts,
                      int needed, int wanted) {
  const MemberSet blamed = blamed_for(cuts, candidates);
  const auto is_drained = [](const Candidate& one) { return one.standing >= Standing::drained; };
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& one) {
    return std::tuple(is_drained(one), blamed.contains(one.member), one.claim());
  });
  MemberSet chosen;
  if (!add_first(candidates, cuts, needed, chosen)) return {};
  for (const Candidate& one : candidates) {
    if (is_drained(one) || chosen.size() >= wanted) break;
    if (reaches_all(one.member, chosen, cuts)) chosen.insert(one.member);
  }
  return chosen;
}

}  // namespace

MemberSet blamed_for(std::vector<CutLink> cuts, std::span<const Candidate> candidates) {
  MemberSet blamed;
  while (!cuts.empty()) {
    std::map<MemberId, int> degree;
    for (const CutLink& cut : cuts) {
      ++degree[cut.low];
      ++degree[cut.high];
    }
    // Of equals the last goes, which keeps rank 0 and the outputs where they are.
    const auto badness = [&](const auto& entry) {
      const auto found = std::ranges::find(candidates, entry.first, &Candidate::member);
      const Candidate one =
          found == candidates.end() ? Candidate{.standing = Standing::unproven} : *found;
      return std::tuple(entry.second, one.claim(), entry.first);
    };
    const MemberId worst = std::ranges::max_element(degree, {}, badness)->first;
    blamed.insert(worst);
    std::erase_if(cuts, [worst](const CutLink& cut) { return cut.touches(worst); });
  }
  return blamed;
}

MemberSet choose_machines(const std::vector<Candidate>& candidates,
                          const std::vector<CutLink>& cuts, int needed, int wanted) {
  MemberSet best = choose_best(candidates, cuts, needed, wanted);
  const auto newest = std::ranges::max_element(candidates, {}, &Candidate::vintage);
  const auto is_as_new = [&](const Candidate& one) {
    return one.vintage == newest->vintage && best.contains(one.member);
  };
  if (best.size() == 0 || newest->vintage == kNoPieces ||
      std::ranges::any_of(candidates, is_as_new)) {
    return best;
  }
  MemberSet witness;
  witness.insert(newest->member);
  std::vector<Candidate> around{{newest->member, Standing::asking, newest->vintage}};
  std::ranges::copy_if(candidates, std::back_inserter(around), [&](const Candidate& one) {
    return one.member != newest->member && reaches_all(one.member, witness, cuts);
  });
  std::vector<CutLink> others = cuts;
  std::erase_if(others, [&](const CutLink& cut) { return cut.touches(newest->member); });
  const MemberSet with_it = choose_best(around, others, needed, wanted);
  return with_it.size() > 0 ? with_it : best;
}

}  // namespace sbx::launch
