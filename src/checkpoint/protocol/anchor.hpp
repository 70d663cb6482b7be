// A large job's last resort. Twenty machines of a thousand may well hold both copies of a piece of
// the newest checkpoint, and of its parent. So one checkpoint in eight gets four copies once it has
// counted, and stays until the next such has them. See journal/many-lost-at-once.md.
#pragma once

#include "checkpoint/protocol/cluster.hpp"

namespace sbx::checkpoint {

/// The anchor is fewer than this many saves behind the newest checkpoint.
inline constexpr std::int64_t kSavesPerAnchor = 8;

/// Whether a start could go back from `later` to `earlier`, and end with the same result.
bool precedes(const Settings& settings, const Manifest& earlier, const Manifest& later);

/// Whether `newest` should replace the anchor, or an archived checkpoint that stands for one. The
/// manifests count the saves, since a restart would forget them, and the steps between two of them
/// vary.
bool is_anchor_due(const Settings& settings, const Manifest& anchor, const Manifest& newest);

/// Which of the checkpoints that a start has found was the anchor of the one that it has
/// `restored`. No record says so: it is the one with the most copies. Their states' holders must be
/// this start's.
std::optional<Manifest> find_anchor(const Settings& settings, const Manifest& restored,
                                    std::vector<Manifest> others);

}  // namespace sbx::checkpoint
