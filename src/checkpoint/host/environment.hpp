// What the launcher, the batch system and the operator tell a rank. See docs/checkpoints.md.
#pragma once

#include <optional>

#include "checkpoint/protocol/cluster.hpp"
#include "sbx/options.hpp"

namespace sbx::checkpoint {

struct Environment {
  Roots roots;
  Settings settings;
  double disk_patience_s = 30;
  std::int64_t large_from = kLargeFrom;  ///< Machines. See `Settings::is_large`.
  /// When the job began, in Unix seconds, if that was before this start of the ranks.
  std::optional<double> started_at_s;
};

/// Nothing if the run has nowhere to store. Throws `Exit::bad_input` for a wrong value.
std::optional<Environment> read_environment(const CheckpointOptions& options);

/// The options' own, or else `SBX_FINGERPRINT`.
std::string fingerprint_of(const CheckpointOptions& options);

}  // namespace sbx::checkpoint
