// The part of `Saver` that is about other output folders' runs.
#include "base/process_wide.hpp"
#include "checkpoint/host/teams.hpp"
#include "checkpoint/saver.hpp"

namespace sbx::checkpoint {
namespace {

/// What the process's runs, on any thread, leave for the later ones.
struct Leftovers {
  std::set<Path> archives_behind;  ///< They lack their runs' newest checkpoints.
  std::set<std::uint64_t> opened;
  /// The stores, each with a set of machines, whose other runs have been looked after.
  std::set<std::pair<Path, std::vector<std::string>>> tended;
};
using EarlierRuns = base::ProcessWide<Leftovers>;

struct VisitNews {
  ManifestHead head;
  std::int64_t starts = 0;
  bool has_more = false;
  std::string why_unfit;
  static auto fields(auto& s) { return std::tie(s.head, s.starts, s.has_more, s.why_unfit); }
};

}  // namespace

void Saver::watch_archive() {
  teams::note_store();
  Coordinator* coordinator = session_.coordinator();
  if (coordinator == nullptr) return;
  coordinator->on_drain([archive = roots_[Place::archive]](bool is_archived) {
    const EarlierRuns runs;
    is_archived ? void(runs->archives_behind.erase(archive))
                : void(runs->archives_behind.insert(archive));
  });
}

std::string Saver::why_disks_are_needed() {
  std::string archive;
  // A slower team may yet open and archive such a run.
  if (!stores_get_tested()) {
    // A run on the job's other ranks may be archiving just now, and answers for itself.
    const auto opened = EarlierRuns()->opened;
    session_.await(
        [opened, only_at_rest = !session_.comm().is_whole_job()](Coordinator& coordinator) {
          return coordinator.other_runs().find_unarchived(opened, only_at_rest);
        });
    if (Coordinator* coordinator = session_.coordinator())
      archive = coordinator->other_runs().archive_behind();
  }
  if (const EarlierRuns runs; !runs->archives_behind.empty())
    archive = *runs->archives_behind.begin();
  return session_.comm().first_of(
      archive.empty()
          ? ""
          : "asked to stop, but another run of this program is not archived in " + archive +
                ". Keep the machines' stores, and give the command again with that run");
}

void Saver::ask_for(const Asking& asking) {
  if (Coordinator* coordinator = session_.coordinator()) coordinator->ask_for(asking);
}

std::optional<Visited> Saver::visit() {
  if (!session_.from_root<bool>([this] { return session_.settings().shares_stores; })) return {};
  session_.await([](Coordinator& coordinator) { return coordinator.visit().next(); });
  return visited();
}

void Saver::visit_running_job(const std::function<void(const Visited&)>& compare) {
  session_.await(
      [](Coordinator& coordinator) { return coordinator.visit().call_on_running_job(); });
  if (const auto found = visited(); found && found->why_unfit.empty()) compare(*found);
  if (Coordinator* coordinator = session_.coordinator()) coordinator->visit().leave();
}

std::optional<Visited> Saver::visited() {
  const auto found = session_.from_root<VisitNews>([this]() -> VisitNews {
    const Visit& visit = session_.coordinator()->visit();
    const auto& manifest = visit.manifest();
    if (!manifest) return {};
    return {ManifestHead(*manifest), visit.starts(), visit.has_more(), why_unfit(*manifest)};
  });
  const ManifestHead& head = found.head;
  if (!head.exists()) return {};
  return Visited{restored_from(head, found.starts), found.has_more, !head.series.empty(),
                 std::ranges::any_of(head.kept, is_clients, &ManifestHead::KeptArray::name),
                 found.why_unfit};
}

std::string Saver::why_unfit(const Manifest& visited) const {
  if (!has_same_items(items_.wants(), visited.state())) return "it has other arrays";
  if (!visited.summary.cut.is_empty()) return "it was stepped in turn with another run";
  // That run could neither be compared with its store, nor take its steps again.
  if (std::ranges::any_of(visited.sets,
                          [](const PieceSet& set) { return set.items[0].name == kErasedInput; }))
    return "it has erased frames that another run's step reads";
  for (const SeriesIndex& index : visited.series) {
    if (!kept_.accepts(index))
      return "its series " + index.item.name + " has another grid, type or norm, or a looser bound";
  }
  // Following would take the store from a run that is using it.
  const int size = session_.comm().size();
  const auto beside = std::min<std::int64_t>(size, std::ssize(visited.state().pieces));
  return size + beside <= comm::job_size() ? "other ranks of this job may be running it" : "";
}

bool Saver::can_read_visited() {
  session_.await([](Coordinator& coordinator) { return coordinator.visit().read(); });
  return session_.from_root<bool>([this] { return session_.coordinator()->visit().is_readable(); });
}

bool Saver::follow_visited(bool branches) {
  session_.await([=](Coordinator& coordinator) { return coordinator.visit().follow(branches); });
  return session_.from_root<bool>([this] { return session_.coordinator()->visit().is_readable(); });
}

void Saver::tend_other_runs() {
  EarlierRuns()->opened.insert(resumed_.incarnation.run());
  const auto is_first = [this] {
    const Cluster& cluster = session_.coordinator()->cluster();
    std::vector<std::string> disks;
    for (int m = 0; m < std::ssize(cluster.names()); ++m) {
      if (!cluster.placement().is_excluded(m)) disks.push_back(cluster.names()[m]);
    }
    return EarlierRuns()->tended.emplace(roots_[Place::machine], std::move(disks)).second;
  };
  if (!session_.from_root<bool>(is_first)) return;
  const auto has_more = [this] { return session_.coordinator()->other_runs().has_unmaintained(); };
  while (session_.from_root<bool>(has_more) && !session_.comm().any(wants_stop())) {
    session_.await(
        [](Coordinator& coordinator) { return coordinator.other_runs().maintain_next(); });
  }
}

}  // namespace sbx::checkpoint
