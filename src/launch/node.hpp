#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launch/membership/knowledge.hpp"
#include "launch/ranks/pulse_reader.hpp"

namespace sbx::launch {

struct NodeOptions {
  Settings settings;
  std::string address;  ///< This node's. If it is no member's, the node asks for a place.
  std::string contact;  ///< A further member to ask, or nothing.
  std::string machine;  ///< The ranks' `SBX_MACHINE`.
  std::filesystem::path store;
  std::string secret;
  std::vector<std::string> program;
  /// Other nodes write to the same terminal. Only one tells of a restart, and none of the end.
  bool quiet = false;
  TestStores test_stores;
  bool has_run_without_archive = false;  ///< In the store.
  bool has_run_with_archive = false;
  /// That a run in the store was started under. The vote file may be behind.
  Round highest_vote = 0;
};

/// Takes part in the job until it ends, and returns the exit code.
int run_node(const NodeOptions& options);

}  // namespace sbx::launch
