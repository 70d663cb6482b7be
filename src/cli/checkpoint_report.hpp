// What `sbx ls`, `verify` and `export` have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>

#include "cli/json.hpp"
#include "store/catalog.hpp"

namespace sbx::cli {

struct StoreArguments {
  /// Adds the stores, `--step`, `--folder` and `--json`.
  void add_to(CLI::App& app);
  /// For each run that has the step, its "folder" and "stores" and what `examine` adds.
  /// One that is not "ok" is examined again if a job has changed it meanwhile.
  using Examine = std::function<Json(const checkpoint::StoredRun&, const checkpoint::Catalog&)>;
  Json examine_runs(const std::vector<checkpoint::StoredRun>& runs, const Examine& examine) const;

  std::vector<checkpoint::Path> paths;
  checkpoint::Path folder;
  std::optional<std::int64_t> step;
  bool json = false;
};

/// The checkpoint's name, step and incarnation, and whatever its manifest says.
Json describe(const checkpoint::Catalog& catalog,
              const checkpoint::Catalog::Checkpoint& checkpoint);
/// The copies on machines, or the archive's if no machine's store was given.
int shown(const checkpoint::Catalog& catalog, const checkpoint::Catalog::Count& copies);

/// One run as it is, and several as the list "runs".
Json as_document(const Json& runs);

}  // namespace sbx::cli
