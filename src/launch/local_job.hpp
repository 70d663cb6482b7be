#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace sbx::launch {

struct LocalJob {
  int members = 1;
  std::filesystem::path store;            ///< Node N gets the folder `machineN` in here.
  std::vector<std::string> node_options;  ///< The same for every node, up to the program's end.
  std::optional<double> bytes_per_s{};    ///< The cap on each node's link, each way.
  std::optional<int> victim{};  ///< This node is killed once the job has saved a checkpoint.
};

/// Runs every node on this host, on loopback or on capped links, and returns the job's exit code.
int run_local_job(const LocalJob& job);

}  // namespace sbx::launch
