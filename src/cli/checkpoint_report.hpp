// What `sbx ls`, `verify` and `export` have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "checkpoint/store/catalog.hpp"
#include "cli/json.hpp"

namespace sbx::cli {

struct StoreArguments {
  /// Adds the stores, `--step`, `--folder` and `--json`.
  void add_to(CLI::App& app);

  std::vector<checkpoint::Path> paths;
  checkpoint::Path folder;
  std::optional<std::int64_t> step;
  bool json = false;
};

/// The checkpoint's name, step and incarnation, and whatever its manifest says.
Json describe(const checkpoint::Catalog::Checkpoint& checkpoint);

}  // namespace sbx::cli
