#pragma once

#include <span>
#include <vector>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// A member's claim to ranks, the best first. The last two are drained.
enum class Standing { asking, seated, holder, empty_handed, reprieved, drained, unproven };

struct Candidate {
  MemberId member = 0;
  Standing standing = Standing::seated;
};

/// Some members that between them touch every cut link: those with the most cuts, and of equals
/// those with the worst standing.
MemberSet blamed_for(std::vector<Cut> cuts, std::span<const Candidate> candidates = {});

/// Who runs ranks: the best candidates that all reach each other, up to `wanted` of them. Drained
/// ones count only towards the `needed` that a checkpoint takes. Empty if there are not that many.
MemberSet choose_machines(std::vector<Candidate> candidates, const std::vector<Cut>& cuts,
                          int needed, int wanted);

}  // namespace sbx::launch
