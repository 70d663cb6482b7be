#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "cli/checkpoint_report.hpp"
#include "cli/command.hpp"
#include "cli/copy_judge.hpp"
#include "cli/logged_saves.hpp"
#include "series/steps.hpp"
#include "store/run_archive.hpp"
#include "store/store_finder.hpp"
#include "store/tape_marker.hpp"

namespace sbx::cli {
namespace {

using checkpoint::ArchiveState;
using checkpoint::Catalog;
using checkpoint::HeldRun;
using checkpoint::Manifest;
using checkpoint::Path;
using checkpoint::PieceSet;

constexpr const char* kNotSavedYet = "no checkpoint has been saved yet";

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
                const LoggedSaves& logged, const std::optional<Share>& share) {
  Json json = describe(catalog, checkpoint);
  std::vector<Catalog::Copy> damaged = checkpoint.damaged_manifests;
  for (const char* key : {"missing", "missing_of_series", "short_of_copies", "exposed",
                          "missing_here", "missing_in_archive"}) {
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
    std::set<std::string> read;
    const CopyJudge judge(catalog, checkpoint, logged);
    for (const PieceSet& set : manifest.sets) {
      const int wanted = judge.wanted(set);
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        const Catalog::Piece piece = catalog.read(set, p);
        const std::string name = checkpoint::piece_name({set.id, p});
        std::ranges::copy(piece.damaged, std::back_inserter(damaged));
        good_copies += piece.good_copies.total();
        note(name, piece.good_copies, wanted, set.is_of_series());
        if (wanted > 1 && judge.are_exposed(piece.holders)) json["exposed"].push_back(name);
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
  json["is_earlier_result"] = series::is_earlier_result(catalog, checkpoint);
  json["restorable"] = checkpoint.manifest && json["missing"].empty();
  return json;
}

/// The newest checkpoint, and a result that an unfinished pass has yet to replace.
std::vector<Json> needed_of(const Json& checkpoints) {
  std::vector<Json> needed;
  std::copy_if(checkpoints.begin(), checkpoints.end(), std::back_inserter(needed),
               [&](auto& one) { return &one == &checkpoints.front() || one["is_earlier_result"]; });
  return needed;
}

/// What the test for exit code 0 says of the archive that a run's last start has named.
struct NamedArchive {
  Path lost{};  ///< Its place, if that was searched and no archive of the run was found.
  bool is_on_tape = false;
};

NamedArchive look_at_named_archive(const Catalog& catalog, const std::vector<Path>& searched) {
  const auto files = checkpoint::posix_file_system();
  std::optional<HeldRun> last;
  for (const Path& root : catalog.machines()) {
    auto held = held_run(checkpoint::Store(*files, root), series::stage_reader());
    const auto age = [](const HeldRun& one) {
      return std::tuple(one.writer, one.id, one.has_ended());
    };
    if (held && (!last || age(*held) > age(*last))) last = std::move(held);
  }
  if (!last || last->archive().empty()) return {};
  std::error_code ignored;
  const Path archive = weakly_canonical(last->archive(), ignored);
  const auto has_it = [&](const Path& path) {
    const Path folder = canonical(path);
    return std::ranges::mismatch(folder, archive).in1 == folder.end();
  };
  const bool may_be_lost = !catalog.has_archive() && std::ranges::any_of(searched, has_it);
  if (!may_be_lost && !is_marked_as_moved(checkpoint::Store(*files, archive), last->run()))
    return {};
  const auto look = [&] {
    return look_at_archive(*files, *last, checkpoint::Mending::nothing, {.enough_bytes = 0}).kind;
  };
  auto kind = look();
  if (kind == ArchiveState::Kind::homeless) {
    last->roster.archived_in = archives_in(*files, archive.parent_path())[last->writer];
    if (last->was_archived()) kind = look();
  }
  return {may_be_lost && kind > ArchiveState::Kind::moved ? archive : Path(),
          kind == ArchiveState::Kind::moved};
}

/// It must have its best checkpoint whole, and nothing older than it was last given.
std::string fault_of_archive(const NamedArchive& named, const Catalog& catalog,
                             const Json& checkpoints, const LoggedSaves& logged, bool is_one_step) {
  Json archived = Json::array();
  std::copy_if(checkpoints.begin(), checkpoints.end(), std::back_inserter(archived),
               [](const Json& one) { return one["archived"].get<bool>(); });
  for (const Json& one : needed_of(archived)) {
    if (!one["missing_in_archive"].empty()) return "the archive lacks files";
  }
  if (!named.lost.empty()) {
    return fmt::format(fmt::runtime(logged.archived_step ? "its archive is gone from {}"
                                                         : "it was never archived in {}"),
                       named.lost.string());
  }
  if (archived.empty() && catalog.machines().empty()) return "no readable manifest";
  if (is_one_step || !catalog.has_archive() || named.is_on_tape) return "";
  if (archived.empty()) return "the archive has no checkpoint";

  const auto best = std::ranges::find_if(
      catalog.checkpoints(), [](const auto& one) { return one.manifest_copies.archived > 0; });
  // The archive's own mark runs ahead of its files, and a restart from it passes that step over.
  if (const auto marked = catalog.marked();
      catalog.machines().empty() && marked && marked->step > best->id.step)
    return "the output folder tells of a later save than the archive has. Only the machines hold "
           "it";
  if (logged.archived_step > best->id.step) return "the archive has lost its last checkpoint";
  // An archive lags while it is written, but one whose last copy failed may never catch up.
  return best != catalog.checkpoints().begin() && logged.has_archive_failed
             ? "the archive is behind, and the last copy to it failed"
             : "";
}

/// They must have all their copies. One machine, named by itself, has only a share.
std::string fault_of_machines(const Catalog& catalog, const Json& checkpoints,
                              const std::optional<Share>& share, bool is_one_step) {
  const Json& newest = checkpoints.front();
  if (!newest.contains("machines")) return "no readable manifest";
  const bool is_share = share && newest["machines"].size() > 1;
  if (is_share) {
    if (!share->last_saved) return "its log names no save, so what it should hold is not known";
    const auto is_no_older = [&](const auto& one) {
      return one.id == share->last_saved || (one.manifest && one.id > share->last_saved);
    };
    if (!is_one_step && std::ranges::none_of(catalog.checkpoints(), is_no_older)) {
      return "the manifest of its last save is not here";
    }
  }
  for (const Json& one : needed_of(checkpoints)) {
    if (is_share && !one["missing_here"].empty()) return "pieces that were written here are gone";
    if (is_share) continue;
    if (!one["restorable"] || !one["missing_of_series"].empty()) return "files are missing";
    if (!one["short_of_copies"].empty()) return "too few copies";
    if (!one["exposed"].empty()) return "one rack, or a few neighbours, have all copies of a piece";
  }
  return "";
}

/// A repair leaves such a store on a disk that fills just as it is made.
bool was_never_written(const Path& root) {
  const auto files = checkpoint::posix_file_system();
  const checkpoint::Store store(*files, root);
  const checkpoint::Inventory held = store.inventory();
  return store.folders().empty() && !held.start && held.pieces.empty() && held.damaged.empty();
}

/// Why the run fails, or nothing. Any damage counts.
std::string fault_of(const NamedArchive& named, const Catalog& catalog, const Json& checkpoints,
                     const LoggedSaves& logged, const std::optional<Share>& share,
                     bool is_one_step) {
  if (checkpoints.empty()) {
    const bool is_blank = !catalog.has_archive() && !catalog.machines().empty() &&
                          std::ranges::all_of(catalog.machines(), was_never_written);
    const bool is_unsaved = (logged.has_started || is_blank) && !logged.has_saved;
    return is_unsaved || catalog.is_unused() ? kNotSavedYet : "no checkpoint";
  }
  if (!catalog.damaged_records().empty() ||
      std::any_of(checkpoints.begin(), checkpoints.end(),
                  [](auto& one) { return !one["damaged"].empty(); })) {
    return "files are damaged";
  }
  std::string fault = fault_of_archive(named, catalog, checkpoints, logged, is_one_step);
  if (!fault.empty() || catalog.machines().empty()) return fault;
  return fault_of_machines(catalog, checkpoints, share, is_one_step);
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
  if (const auto count = checkpoint["exposed"].size(); count > 0) {
    fmt::print("  {} pieces have their copies too close together\n", count);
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

/// Whether all that the user named is this machine's store.
bool is_named_alone(const StoreArguments& arguments, const Path& store) {
  const Path named = canonical(arguments.paths.front());
  return arguments.paths.size() == 1 &&
         (store == named ||
          store.parent_path() == weakly_canonical(named / checkpoint::kRunsFolder));
}

Json verify_run(const StoreArguments& arguments, const checkpoint::StoredRun& run,
                const Catalog& catalog) {
  std::optional<Share> share;
  if (catalog.machines().size() == 1 && is_named_alone(arguments, catalog.machines()[0]))
    share = share_of(catalog.machines()[0]);
  const LoggedSaves logged(catalog.machines());
  Json checkpoints = Json::array();
  for (const auto* checkpoint : series::select(catalog, arguments.step)) {
    checkpoints.push_back(verify_one(catalog, *checkpoint, logged, share));
  }
  std::string fault = fault_of(look_at_named_archive(catalog, arguments.paths), catalog,
                               checkpoints, logged, share, arguments.step.has_value());
  for (const Path& backup : run.backups) {
    StoreArguments alone;
    alone.paths = {backup};
    checkpoint::StoredRun store;
    store.roles[backup] = checkpoint::Role::machine;
    store.places = {backup};
    const std::string own = verify_run(alone, store, Catalog(store))["fault"];
    if (fault.empty() && !own.empty()) fault = fmt::format("in {}, {}", backup.string(), own);
  }
  return {{"ok", fault.empty()},
          {"fault", fault},
          {"damaged", as_json(catalog.damaged_records())},
          {"checkpoints", checkpoints}};
}

int verify(const StoreArguments& arguments) {
  const checkpoint::Survey survey(arguments.paths, checkpoint::kCheckpointsFolder,
                                  checkpoint::SetAside::included);
  Json runs = arguments.examine_runs(survey.select_with_copies(arguments.folder),
                                     std::bind_front(verify_run, arguments));
  // A survey's newest shot has nothing to lose yet.
  if (std::any_of(runs.begin(), runs.end(),
                  [](auto& run) { return run["fault"] != kNotSavedYet; })) {
    for (Json& run : runs) {
      if (run["fault"] == kNotSavedYet) run.update({{"ok", true}, {"fault", ""}});
    }
  }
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
    if (run["ok"] && run["checkpoints"].empty()) fmt::print("{}\n", kNotSavedYet);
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
