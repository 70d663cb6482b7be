#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "series/steps.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;

/// Those that it was saved with.
std::size_t copies_of(const checkpoint::Manifest& manifest, const checkpoint::PieceSet& set,
                      int piece) {
  if (set.is_of_series()) return manifest.series_named(set.items[0].name)->copies;
  return set.pieces[piece].holders.size();
}

Json verify_one(const Catalog& catalog, const Catalog::Checkpoint& checkpoint) {
  Json json = describe(checkpoint);
  std::vector<Catalog::Copy> damaged = checkpoint.damaged_manifests;
  json["missing"] = json["missing_of_series"] = json["short_of_copies"] = json["damaged"] =
      Json::array();
  int good_copies = 0;
  if (checkpoint.manifest) {
    std::set<checkpoint::SetId> unlisted;
    for (const auto& part : checkpoint.manifest->parts()) unlisted.insert(part.set);
    for (const auto& set : checkpoint.manifest->sets) {
      unlisted.erase(set.id);
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        const Catalog::Piece piece = catalog.read(set, p);
        std::ranges::copy(piece.damaged, std::back_inserter(damaged));
        good_copies += piece.good_copies;
        const std::string name = checkpoint::piece_name({set.id, p});
        if (piece.good_copies == 0) {
          json[set.is_of_series() ? "missing_of_series" : "missing"].push_back(name);
        } else if (piece.good_copies == 1 && copies_of(*checkpoint.manifest, set, p) > 1) {
          json["short_of_copies"].push_back(name);
        }
      }
    }
    for (const auto& id : unlisted) json["missing_of_series"].push_back(list_name(id));
  }
  for (const auto& copy : damaged)
    json["damaged"].push_back({{"store", copy.store}, {"file", copy.name}});
  json["good_copies"] = good_copies;
  json["restorable"] = checkpoint.manifest && json["missing"].empty();
  return json;
}

/// Any damage fails. The newest checkpoint must also have all that the given stores should hold of
/// it: an archive has one copy, and one machine's store, named by itself, only a share.
bool passes(const Catalog& catalog, bool named_one_store, const Json& checkpoints) {
  const auto undamaged = [](const Json& checkpoint) { return checkpoint["damaged"].empty(); };
  if (checkpoints.empty() || !std::all_of(checkpoints.begin(), checkpoints.end(), undamaged))
    return false;
  const Json& newest = checkpoints.front();
  if (!newest.contains("machines")) return false;
  const bool is_whole = newest["restorable"] && newest["missing_of_series"].empty();
  if (catalog.stores().size() == 1 && catalog.has_archive()) return is_whole;
  if (named_one_store && newest["machines"].size() > 1) return newest["good_copies"] > 0;
  return is_whole && newest["short_of_copies"].empty();
}

void print_one(const Json& checkpoint) {
  fmt::print("step {} (incarnation {}): ", checkpoint["step"].dump(),
             checkpoint["incarnation"].dump());
  if (!checkpoint.contains("machines")) {
    fmt::print("no readable manifest\n");
  } else if (!checkpoint["restorable"]) {
    fmt::print("{} good copies, but {} pieces have none in these stores\n",
               checkpoint["good_copies"].dump(), checkpoint["missing"].size());
  } else {
    fmt::print("restorable; {} good copies; {} pieces are short of a second\n",
               checkpoint["good_copies"].dump(), checkpoint["short_of_copies"].size());
  }
  if (const auto count = checkpoint["missing_of_series"].size(); count > 0) {
    fmt::print("  {} files of series have no good copy in these stores\n", count);
  }
  for (const Json& copy : checkpoint["damaged"]) {
    fmt::print("  DAMAGED in {}: {}\n", copy["store"].get<std::string>(),
               copy["file"].get<std::string>());
  }
}

Json verify_run(const StoreArguments& arguments, const Catalog& catalog) {
  Json checkpoints = Json::array();
  for (const auto* checkpoint : series::select(catalog, arguments.step)) {
    checkpoints.push_back(verify_one(catalog, *checkpoint));
  }
  const bool named_one_store =
      arguments.paths.size() == 1 && exists(arguments.paths[0] / checkpoint::kCheckpointsFolder);
  return {{"ok", passes(catalog, named_one_store, checkpoints)}, {"checkpoints", checkpoints}};
}

int verify(const StoreArguments& arguments) {
  const Json runs = arguments.examine_runs(std::bind_front(verify_run, arguments));
  const auto failed =
      std::count_if(runs.begin(), runs.end(), [](const Json& run) { return !run["ok"]; });
  if (arguments.json) {
    Json document = as_document(runs);
    document["ok"] = failed == 0;
    print_json(document);
    return failed == 0 ? 0 : 1;
  }
  for (const Json& run : runs) {
    fmt::print("run {}\n", run["folder"].get<std::string>());
    for (const Json& checkpoint : run["checkpoints"]) print_one(checkpoint);
    fmt::print("{}\n", run["ok"]                    ? "ok"
                       : run["checkpoints"].empty() ? "FAILED: no checkpoint"
                                                    : "FAILED");
  }
  if (runs.size() > 1 && failed > 0) fmt::print("FAILED: {} of {} runs\n", failed, runs.size());
  return failed == 0 ? 0 : 1;
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<StoreArguments>();
  arguments->add_to(app);
  return [arguments] { return verify(*arguments); };
}

const Command kVerify("verify", "Read every copy of the checkpoints, and check it", define);

}  // namespace
}  // namespace sbx::cli
