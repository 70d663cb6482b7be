#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;

Json verify_one(const Catalog& catalog, const Catalog::Checkpoint& checkpoint) {
  Json json = describe(checkpoint);
  std::vector<Catalog::Copy> damaged = checkpoint.damaged_manifests;
  json["missing"] = json["short_of_copies"] = json["damaged"] = Json::array();
  int good_copies = 0;
  if (checkpoint.manifest) {
    for (const auto& set : checkpoint.manifest->sets) {
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        const Catalog::Piece piece = catalog.read(set, p);
        std::ranges::copy(piece.damaged, std::back_inserter(damaged));
        good_copies += piece.good_copies;
        const std::string name = checkpoint::piece_name({set.id, p});
        if (piece.good_copies == 0) {
          json["missing"].push_back(name);
        } else if (piece.good_copies == 1 && set.pieces[p].holders.size() > 1) {
          json["short_of_copies"].push_back(name);
        }
      }
    }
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
  if (catalog.stores().size() == 1 && catalog.has_archive()) return newest["restorable"];
  if (named_one_store && newest["machines"].size() > 1) return newest["good_copies"] > 0;
  return newest["restorable"] && newest["short_of_copies"].empty();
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
  for (const Json& copy : checkpoint["damaged"]) {
    fmt::print("  DAMAGED in {}: {}\n", copy["store"].get<std::string>(),
               copy["file"].get<std::string>());
  }
}

int verify(const StoreArguments& arguments) {
  const Catalog catalog(arguments.paths, arguments.folder);
  Json checkpoints = Json::array();
  for (const auto* checkpoint : arguments.choose(catalog)) {
    checkpoints.push_back(verify_one(catalog, *checkpoint));
  }
  const bool named_one_store = arguments.paths.size() == 1 &&
                               std::filesystem::equivalent(arguments.paths[0], catalog.stores()[0]);
  const bool ok = passes(catalog, named_one_store, checkpoints);
  if (arguments.json) {
    print_json({{"ok", ok}, {"stores", catalog.stores()}, {"checkpoints", checkpoints}});
  } else {
    for (const Json& checkpoint : checkpoints) print_one(checkpoint);
    fmt::print("{}\n", ok ? "ok" : checkpoints.empty() ? "FAILED: no checkpoint" : "FAILED");
  }
  return ok ? 0 : 1;
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<StoreArguments>();
  arguments->add_to(app);
  return [arguments] { return verify(*arguments); };
}

const Command kVerify("verify", "Read every copy of the checkpoints, and check it", define);

}  // namespace
}  // namespace sbx::cli
