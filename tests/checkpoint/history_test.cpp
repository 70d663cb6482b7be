// Whether the promises on copies, racks, neighbours and anchors still hold after a long history of
// single losses. It goes by the files on the disks, and knows nothing of how they are placed.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "checkpoint/protocol/anchor.hpp"
#include "simulation/schedule.hpp"
#include "store/rescue.hpp"

namespace sbx::checkpoint::simulation {
namespace {

/// A finished shot that no job opens again, and a shot under way.
class History final : Observer {
 public:
  /// The seed's lowest bits choose among a launcher's spares, racks, and a large job.
  History(int seed, int machines, int events)
      : schedule(seed, machines, events), seed_(seed), spares_(events) {
    std::iota(spares_.begin(), spares_.end(), machines);
    plan_.has_members = (seed & 1) == 0;
    for (int m = 0; (seed & 2) != 0 && m < machines + events; ++m)
      plan_.racks += static_cast<char>('a' + (seed % 3 == 0 ? m / 2 : m) % 3);
    plan_.settings.is_large = (seed & 4) != 0;
    plan_.settings.has_out = false;
    plan_.has_series = true;
    plan_.series_copies.reset();
    plan_.reads_series = false;
    plan_.most_parts = 4;
    plan_.keep_rate = 0.3;
  }

  void finish_a_shot() {
    JobPlan plan = plan_of("/a/store/runs/finished");
    plan.finishes = plan.records_end = true;
    result_ = run(plan).newest();
    saves_.clear();
    check_result();
  }

  void go_on(int saves) {
    JobPlan plan = plan_of("/a/store/runs/running");
    plan.saves = saves;
    const Job& job = run(plan);
    if (!plan_.settings.is_large || saves == 0) return;
    const Manifest& anchor = job.anchor().value();
    check(anchor.state().id, kGroupSize, "the anchor");
    if (std::distance(saves_.upper_bound(anchor.id()), saves_.end()) >= kSavesPerAnchor)
      throw Violation{"the anchor is eight saves behind"};
  }

  void tend() {
    JobPlan plan = plan_of("/a/store");
    plan.only_tends = plan.settings.shares_stores = true;
    run(plan);
    check_result();
    // A second look must find nothing to do, or each start would repair.
    if (run(plan).changes() > 0) throw Violation{"a whole shot was repaired"};
  }

  /// A machine dies, comes back empty, or reboots and waits with its disk for another seat.
  void lose_one() {
    int& seat = plan_.machines[site_.below(plan_.machines.size())];
    const int kind = site_.below(4);
    site_.note(fmt::format("loss of kind {} of {}", kind, seat));
    if (kind < 3) site_.machines[seat].disk.wipe();
    if (kind == 2) return;
    const int gone = std::exchange(seat, take_spare());
    if (kind == 3) spares_.push_back(gone);
  }

  /// The holders of one of the result's pieces die in turn, and only the nodes make copies.
  void lose_faster_than_restarts() {
    const Manifest& result = result_.value();
    const std::set<int> doomed = holders()[piece_name({result.id(), 0})];
    for (const int machine : doomed) {
      site_.machines[machine].disk.wipe();
      *std::ranges::find(plan_.machines, machine) = take_spare();
      for (const auto& [name, machines] : holders()) {
        if (machines.size() > 1) continue;
        int taker = *machines.begin();
        while (machines.contains(taker)) taker = plan_.machines[site_.below(plan_.machines.size())];
        const Buffer bytes = *site_.machines[*machines.begin()].disk.durable_files().at(name);
        Disk& disk = site_.machines[taker].disk;
        Rescue(disk, "/a/store")
            .write({result.id().incarnation.run(), parse_piece_name(name).value()}, 0, bytes, true);
        for (const char* level : {"/", "/a"}) disk.sync_folder(level);
      }
    }
  }

  Schedule schedule;
  std::int64_t pieces = 0;  ///< Of all checks.
  std::int64_t surplus = 0;

 private:
  int take_spare() {
    const bool is_back = spares_.back() < spares_.front() && site_.chance(0.5);
    const auto spare = is_back ? spares_.end() - 1 : spares_.begin();
    const int machine = *spare;
    spares_.erase(spare);
    return machine;
  }

  JobPlan plan_of(const char* store) {
    JobPlan plan = plan_;
    plan.roots.paths = {store, "", ""};
    plan.ranks = static_cast<int>(plan.machines.size()) + seed_ % 5;
    plan.settings.vote = ++votes_;
    return plan;
  }

  const Job& run(const JobPlan& plan) {
    Job& job = jobs_.emplace_back(site_, plan, static_cast<Observer&>(*this));
    schedule.await(job);
    job.kill();
    if (!job.finished()) throw Violation{job.failure()};
    return job;
  }

  /// By the name of each piece, among the job's machines.
  std::map<std::string, std::set<int>> holders() const {
    std::map<std::string, std::set<int>> found;
    for (const int machine : plan_.machines) {
      for (const auto& file : site_.machines[machine].disk.durable_files()) {
        if (parse_piece_name(file.first)) found[file.first].insert(machine);
      }
    }
    return found;
  }

  /// Each rack or, with none, each row of under N/2 - 1 neighbours.
  std::vector<std::set<int>> harmless_losses() const {
    std::vector<int> list = plan_.machines;
    if (plan_.has_members) std::ranges::sort(list);
    std::vector<std::set<int>> losses(list.size());
    for (std::size_t first = 0; first < list.size(); ++first) {
      for (std::size_t i = 0; i < list.size(); ++i) {
        const int machine = list[(first + i) % list.size()];
        if (plan_.racks.empty() ? 2 * (i + 2) < list.size()
                                : plan_.racks[machine] == plan_.racks[list[first]])
          losses[first].insert(machine);
      }
    }
    std::erase_if(losses, [&](const auto& loss) { return loss.size() == list.size(); });
    return losses;
  }

  void check(const SetId& set, int copies, const char* what) {
    auto found = holders();
    const auto losses = harmless_losses();
    for (int rank = 0; rank < std::ssize(plan_.machines) + seed_ % 5; ++rank) {
      const std::string name = piece_name({set, rank});
      const std::set<int>& machines = found[name];
      const auto takes_it = [&](const auto& loss) { return std::ranges::includes(loss, machines); };
      const bool is_short = std::ssize(machines) < copies;
      if (is_short || std::ranges::any_of(losses, takes_it)) {
        throw Violation{fmt::format("{} of {}: {} lies on {}",
                                    is_short              ? "too few copies"
                                    : plan_.racks.empty() ? "only neighbours have a piece"
                                                          : "only one rack has a piece",
                                    what, name, machines)};
      }
      ++pieces;
      surplus += std::ssize(machines) - copies;
    }
  }

  void check(const Manifest& manifest, int copies_of_state, const char* what) {
    Retention listed;
    retain(listed, manifest);
    for (const SetId& set : listed.pieces)
      check(set, set == manifest.state().id ? copies_of_state : copies_of_kept(), what);
  }
  void check_result() { check(result_.value(), copies_of_kept(), "the finished shot"); }
  int copies_of_kept() const { return plan_.settings.is_large ? 4 : 3; }

  void started(const Job& job) override {
    if (job.newest()) check(*job.newest(), 2, "a restored checkpoint");
  }
  void saved(const Job& job, double /*begun_s*/) override {
    saves_.insert(job.newest().value().id());
    check(*job.newest(), 2, "a new checkpoint");
  }
  void recalled(const Job& /*job*/, const SetId& /*part*/, bool /*found*/) override {}
  void archived(const Job& /*job*/) override {}
  void finished(const Job& /*job*/) override {}
  void refused(const Job& /*job*/, const Error& /*error*/) override {}

  Site& site_ = schedule.site();
  JobPlan& plan_ = schedule.plan;
  int seed_;
  std::vector<int> spares_;
  std::list<Job> jobs_;
  std::optional<Manifest> result_;
  std::set<SetId> saves_;
  std::int64_t votes_ = 0;
};

int number_in(const char* variable, int otherwise) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::atoi(text) : otherwise;
}

TEST(Histories, EveryPieceKeepsThePromisesAfterEachRepair) {
  constexpr int kLosses = 30;
  std::int64_t pieces = 0;
  std::int64_t surplus = 0;
  for (int seed = 0; seed < number_in("SBX_SCHEDULES", 8); ++seed) {
    History history(seed, 7 + seed % 13, kLosses);
    const auto story = [&] {
      history.finish_a_shot();
      history.go_on(2);
      for (int loss = 0; loss < kLosses; ++loss) {
        history.lose_one();
        history.tend();
        history.go_on(history.schedule.site().below(4));
      }
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
    pieces += history.pieces;
    surplus += history.surplus;
  }
  std::printf("%ld pieces had %ld copies over their number\n", pieces, surplus);
  // The promises must not be kept by piling up copies.
  EXPECT_LT(surplus, pieces / 4);
}

TEST(Histories, AFinishedShotTakesInWhatTheNodesHaveRescued) {
  for (int seed = 0; seed < number_in("SBX_SCHEDULES", 32); ++seed) {
    History history(seed, 10 + seed % 7, 5);
    const auto story = [&] {
      history.finish_a_shot();
      history.lose_faster_than_restarts();
      history.tend();
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
