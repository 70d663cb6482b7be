#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

struct NodeOptions {
  Settings settings;
  MemberId self = 0;
  std::string machine;  ///< The ranks' `SBX_MACHINE`.
  std::filesystem::path store;
  std::string secret;
  std::vector<std::string> program;
  /// Other nodes write to the same terminal. Only one tells of a restart, and none of the end.
  bool quiet = false;
  AtStake at_stake = AtStake::nothing;  ///< By what earlier jobs have left in the store.
  /// Names a checkpoint in the store that its archive lacks, or nothing. It may take seconds.
  std::function<std::string()> find_unarchived;
};

/// Takes part in the job until it ends, and returns the exit code.
int run_node(const NodeOptions& options);

}  // namespace sbx::launch
