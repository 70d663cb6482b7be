#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>
#include <tuple>

#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "cli/events.hpp"
#include "series/steps.hpp"
#include "store/store_finder.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Catalog;
using checkpoint::Manifest;
using checkpoint::PieceSet;

/// What one machine's log says that it was given.
struct Share {
  std::set<std::string> pieces;
  std::optional<checkpoint::SetId> last_saved;
  bool has_shed = false;  ///< It has given up its extra copies since its last save or restart.
  /// The incarnation and step of the last try to archive, and whether it failed.
  std::tuple<std::int64_t, std::int64_t, bool> last_drain{};
};

Share share_of(const checkpoint::Path& store) {
  Share share;
  for (const Json& event : events_of(store, kWholeLog)) {
    const auto text = [&](const char* key) {
      return event.contains(key) && event[key].is_string() ? event[key].get<std::string>() : "";
    };
    if (event["event"] == "copy_written" || event["event"] == "copy_linked")
      share.pieces.insert(text("piece"));
    if (event["event"] == "copy_shed") {
      share.pieces.erase(text("piece"));
      share.has_shed = true;
    }
    const auto number = [&](const char* key) {
      return event.contains(key) && event[key].is_number() ? event[key].get<std::int64_t>() : 0;
    };
    const bool has_failed = event["event"] == "archive_failed";
    if (has_failed || event["event"] == "checkpoint_archived")
      share.last_drain = {number("incarnation"), number("step"), has_failed};
    if (event.contains("checkpoint")) {
      share.last_saved = checkpoint::parse_set_prefix(text("checkpoint"));
      share.has_shed = false;
    }
  }
  return share;
}

bool has_shed(const Catalog& catalog) {
  return std::ranges::any_of(catalog.machines(),
                             [](auto& root) { return share_of(root).has_shed; });
}

/// The log of a machine that has left the job ends with an older try.
bool has_archive_failed(const Catalog& catalog) {
  auto last = Share().last_drain;
  for (const auto& root : catalog.machines()) last = std::max(last, share_of(root).last_drain);
  return std::get<bool>(last);
}

Json as_json(const std::vector<Catalog::Copy>& copies) {
  Json list = Json::array();
  for (const auto& copy : copies) list.push_back({{"store", copy.store}, {"file", copy.name}});
  return list;
}

void print_damaged(const Json& copies) {
  for (const Json& copy : copies) {
    fmt::print("  DAMAGED in {}: {}\n", copy["store"].get<std::string>(),
               copy["file"].get<std::string>());
  }
}

/// Reads every copy, and names each file that the given stores should have more of.
Json verify_one(const Catalog& catalog, const Catalog::Checkpoint& checkpoint,
                const std::optional<Share>& share) {
  Json json = describe(catalog, checkpoint);
  std::vector<Catalog::Copy> damaged = checkpoint.damaged_manifests;
  for (const char* key :
       {"missing", "missing_of_series", "short_of_copies", "missing_here", "missing_in_archive"}) {
    json[key] = Json::array();
  }
  const bool is_archived = checkpoint.manifest_copies.archived > 0;
  const auto note = [&](const std::string& name, Catalog::Count good, int wanted, bool of_series) {
    if (is_archived && good.archived == 0) json["missing_in_archive"].push_back(name);
    if (good.total() == 0) {
      json[of_series ? "missing_of_series" : "missing"].push_back(name);
    } else if (!catalog.machines().empty() && good.on_machines < wanted) {
      json["short_of_copies"].push_back(name);
    }
  };
  int good_copies = 0;
  if (checkpoint.manifest) {
    const Manifest& manifest = *checkpoint.manifest;
    const int machines = catalog.machine_count().value_or(std::ssize(manifest.machines));
    json["erased_parts"] = manifest.discarded.size();
    const int majority = machines / 2 + 1;
    note(manifest_name(checkpoint.id), checkpoint.manifest_copies, majority, false);
    for (const auto& [id, good] : checkpoint.list_copies) note(list_name(id), good, majority, true);
    const bool is_lean = has_shed(catalog);
    std::set<std::string> read;
    for (const PieceSet& set : manifest.sets) {
      const int saved = is_lean ? manifest.least_copies_of(set) : manifest.copies_of(set);
      const int wanted = std::min(saved, machines);
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        const Catalog::Piece piece = catalog.read(set, p);
        const std::string name = checkpoint::piece_name({set.id, p});
        std::ranges::copy(piece.damaged, std::back_inserter(damaged));
        good_copies += piece.good_copies.total();
        note(name, piece.good_copies, wanted, set.is_of_series());
        if (share && piece.good_copies.on_machines > 0) read.insert(name);
      }
    }
    std::set<checkpoint::SetId> listed;
    for (const PieceSet& set : manifest.sets) listed.insert(set.id);
    for (const auto& part : manifest.parts()) listed.insert(part.set);
    for (const std::string& name : share ? share->pieces : std::set<std::string>()) {
      const auto id = checkpoint::parse_piece_name(name);
      if (!id || !listed.contains(id->set) || read.contains(name)) continue;
      // A machine that joined late may hold pieces of a part without its list.
      const auto list = checkpoint.list_copies.find(id->set);
      const bool has_no_list = list != checkpoint.list_copies.end() && list->second.total() == 0;
      if (!has_no_list || catalog.count_copies(*id).total() == 0)
        json["missing_here"].push_back(name);
    }
  }
  json["damaged"] = as_json(damaged);
  json["good_copies"] = good_copies;
  json["archived"] = is_archived;
  json["restorable"] = checkpoint.manifest && json["missing"].empty();
  return json;
}

/// Why the run fails, or nothing. Any damage counts. The archive must have its best checkpoint
/// whole, and the machines theirs with all its copies. One machine, named by itself, has only a
/// share.
std::string fault_of(const Catalog& catalog, const Json& checkpoints,
                     const std::optional<Share>& share, bool is_one_step) {
  if (checkpoints.empty()) return "no checkpoint";
  const auto first = [&](const auto& fits) {
    const auto found = std::find_if(checkpoints.begin(), checkpoints.end(), fits);
    return found == checkpoints.end() ? nullptr : &*found;
  };
  if (!catalog.damaged_records().empty() ||
      first([](const Json& one) { return !one["damaged"].empty(); }) != nullptr) {
    return "files are damaged";
  }
  // The archive's mark runs ahead of its files, and a restart from it passes that step over.
  const Json* archived = first([](const Json& one) { return one["archived"].get<bool>(); });
  if (archived != nullptr && !(*archived)["missing_in_archive"].empty()) {
    return "the archive lacks files";
  }
  if (catalog.machines().empty()) return archived != nullptr ? "" : "no readable manifest";
  if (archived == nullptr && catalog.has_archive() && !is_one_step) {
    return "the archive has no checkpoint";
  }

  const Json& newest = checkpoints.front();
  if (!newest.contains("machines")) return "no readable manifest";
  // An archive lags while it is written, but one whose last copy failed may never catch up.
  if (archived != nullptr && archived != &newest && has_archive_failed(catalog))
    return "the archive is behind, and the last copy to it failed";
  if (share && newest["machines"].size() > 1) {
    if (!share->last_saved) return "its log names no save, so what it should hold is not known";
    const auto is_no_older = [&](const auto& one) {
      return one.id == share->last_saved || (one.manifest && one.id > share->last_saved);
    };
    if (!is_one_step && std::ranges::none_of(catalog.checkpoints(), is_no_older)) {
      return "the manifest of its last save is not here";
    }
    return newest["missing_here"].empty() ? "" : "pieces that were written here are gone";
  }
  if (!newest["restorable"] || !newest["missing_of_series"].empty()) return "files are missing";
  return newest["short_of_copies"].empty() ? "" : "too few copies";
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
    fmt::print("restorable; {} good copies; {} files have too few\n",
               checkpoint["good_copies"].dump(), checkpoint["short_of_copies"].size());
  }
  if (const int count = checkpoint.value("erased_parts", 0); count > 0) {
    fmt::print("  {} parts of series were erased after the run's end\n", count);
  }
  if (const auto count = checkpoint["missing_of_series"].size(); count > 0) {
    fmt::print("  {} files of series have no good copy in these stores\n", count);
  }
  for (const Json& name : checkpoint["missing_here"]) {
    fmt::print("  GONE from this machine: {}\n", name.get<std::string>());
  }
  if (const auto count = checkpoint["missing_in_archive"].size(); count > 0) {
    fmt::print("  {} files have no good copy in the archive\n", count);
  }
  print_damaged(checkpoint["damaged"]);
}

Json verify_run(const StoreArguments& arguments, const Catalog& catalog) {
  const checkpoint::Path& path = arguments.paths.front();
  const bool named_one_store =
      arguments.paths.size() == 1 &&
      (exists(path / checkpoint::kCheckpointsFolder) || exists(path / checkpoint::kRunsFolder));
  std::optional<Share> share;
  if (named_one_store && catalog.machines().size() == 1) share = share_of(catalog.machines()[0]);
  Json checkpoints = Json::array();
  for (const auto* checkpoint : series::select(catalog, arguments.step)) {
    checkpoints.push_back(verify_one(catalog, *checkpoint, share));
  }
  const std::string fault = fault_of(catalog, checkpoints, share, arguments.step.has_value());
  return {{"ok", fault.empty()},
          {"fault", fault},
          {"damaged", as_json(catalog.damaged_records())},
          {"checkpoints", checkpoints}};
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
    print_damaged(run["damaged"]);
    for (const Json& checkpoint : run["checkpoints"]) print_one(checkpoint);
    fmt::print("{}\n", run["ok"] ? "ok" : "FAILED: " + run["fault"].get<std::string>());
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
