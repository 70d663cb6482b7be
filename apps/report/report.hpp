// `sbx report`: one self-contained HTML page for a run.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

namespace report {

struct Source {
  std::filesystem::path out;  ///< A run's output folder, or a folder of stores.
  std::vector<std::filesystem::path> stores;
  std::filesystem::path folder;  ///< Of several runs in a folder of stores, the one to show.
};

/// What the page shows, thinned to what a screen can hold: the results of sbx-wave in `out`, and
/// the events in that run's stores. Either kind may be missing, but not both. For a folder of
/// several runs, it has a row for each in `runs`.
nlohmann::json collect(const Source& source);

/// Those of the one run that `source` means. None if it has no store.
std::set<std::filesystem::path> stores_of_run(const Source& source);

std::string render(const nlohmann::json& data);

}  // namespace report
