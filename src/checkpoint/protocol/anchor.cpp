#include "checkpoint/protocol/anchor.hpp"

namespace sbx::checkpoint {
namespace {

/// The mean over its pieces, or 0 if one has none.
double mean_copies(const PieceSet& set) {
  double copies = 0;
  for (const PieceEntry& piece : set.pieces) {
    if (piece.holders.empty()) return 0;
    copies += static_cast<double>(piece.holders.size());
  }
  return copies / static_cast<double>(set.pieces.size());
}

}  // namespace

bool precedes(const Settings& settings, const Manifest& earlier, const Manifest& later) {
  return earlier.id().incarnation.run() == later.id().incarnation.run() &&
         earlier.id() <= later.id() && earlier.id().step <= later.id().step &&
         earlier.fingerprint == later.fingerprint &&
         settings.steps_given_up(earlier) == settings.steps_given_up(later);
}

bool is_anchor_due(const Settings& settings, const Manifest& anchor, const Manifest& newest) {
  return !newest.parent || !precedes(settings, anchor, newest) || anchor.saves == 0 ||
         newest.saves - anchor.saves >= kSavesPerAnchor;
}

std::optional<Manifest> find_anchor(const Settings& settings, const Manifest& restored,
                                    std::vector<Manifest> others) {
  others.push_back(restored);
  std::erase_if(others, [&](const Manifest& each) { return !precedes(settings, each, restored); });
  const auto best = std::ranges::max_element(others, {}, [](const Manifest& each) {
    return std::pair(mean_copies(each.state()), each.id());
  });
  const Quota quota = Quota::of_kept(settings.copies, true);
  if (2 * mean_copies(best->state()) < quota.least + quota.wanted) return std::nullopt;
  return std::move(*best);
}

}  // namespace sbx::checkpoint
