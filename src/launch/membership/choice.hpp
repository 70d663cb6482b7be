#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// A member's claim to ranks, the best first. The last two are drained. An asker's peers have
/// pieces of its vintage.
enum class Standing {
  asking,
  askers_peer,
  seated,
  holder,
  empty_handed,
  slow,
  reprieved,
  drained,
  unproven
};

struct Candidate {
  MemberId member = 0;
  Standing standing = Standing::seated;
  Vintage vintage = kNoPieces;   ///< It counts before any standing but the first two.
  bool has_just_failed = false;  ///< Of drained ones, the last failure has named it.

  /// The best sorts first.
  [[nodiscard]] auto claim() const {
    return std::tuple(std::min(standing, Standing::seated), -vintage, has_just_failed, standing);
  }
};

/// Some members that between them touch every cut link: those with the most cuts, and of equals
/// those with the worst claim.
MemberSet blamed_for(std::vector<CutLink> cuts, std::span<const Candidate> candidates = {});

/// Who runs ranks: the best candidates that all reach each other, up to `wanted` of them. Drained
/// ones count only towards the `needed` that a checkpoint takes. Empty if there are not that many.
/// If it can be, one is of the newest vintage, since the ranks wait only for a save that they know
/// of.
MemberSet choose_machines(const std::vector<Candidate>& candidates,
                          const std::vector<CutLink>& cuts, int needed, int wanted);

}  // namespace sbx::launch
