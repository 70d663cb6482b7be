// A linear `step(n)` may treat a state otherwise in some steps than in the typical one. A store has
// tiles for each such kind of step, so that a change of a few cells shows in a grid of any size.
// See journal/local-differences.md. Every call is collective.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "verify/identity.hpp"
#include "verify/tile_table.hpp"

namespace sbx::run {

/// Takes one step of each kind, or of 64 of them, and lists those in the identity, the typical
/// first. There is no table unless a linear step was swept.
std::optional<TileTable> mark_unlike_steps(Trial& trial, const Signature& signature,
                                           Identity& identity);

class StoredUnlikeSteps {
 public:
  /// Recalls the tiles if a step's sum has other digits, which a trial cannot.
  StoredUnlikeSteps(const Subject& subject, const Identity& stored, const Signature& signature);

  [[nodiscard]] bool has_suspects() const { return !suspects_.empty(); }
  /// The first step whose answer differs from the store's in a tile.
  std::optional<std::int64_t> departure(Trial& trial);

 private:
  struct Suspect {
    std::int64_t step = 0;
    std::int64_t column = 0;  ///< That of its stored kind.
  };

  const Identity* stored_;
  const Signature* signature_;
  std::vector<Suspect> suspects_;
  std::optional<TileTable> table_;
};

}  // namespace sbx::run
