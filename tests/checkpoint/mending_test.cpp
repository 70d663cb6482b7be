// The nodes' mending between two starts. Real jobs fill the simulated disks, real menders copy
// among them over a network that loses, delays and repeats, and a real start must then find its
// files.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "launch/mending/mender.hpp"
#include "simulation/schedule.hpp"
#include "store/store_finder.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using launch::CensusNote;
using launch::Chunk;
using launch::ChunkAsk;
using launch::MemberId;
using launch::Time;

/// A node for each machine, which all run ranks.
class Nodes {
 public:
  /// `racks` has a letter for each machine, or none.
  Nodes(Site& site, int ranks, std::string racks = "") : site_(site), racks_(std::move(racks)) {
    settings_.members.resize(site.machines.size());
    settings_.ranks = ranks;
    for (MemberId member = 0; member < settings_.size(); ++member) {
      known_.view.active.insert(member);
      nodes_.push_back(std::make_shared<Node>(*this, member));
    }
    known_.roll_call.survivors = known_.view.active;
    known_.view.cause = "a machine went silent";
  }

  /// The machine comes back as a new node, which makes its store's folder to vote in.
  void replace(MemberId member) {
    Disk& disk = site_.machines[member].disk;
    disk.make_folder("/a/store");
    for (const char* level : {"/a", "/"}) disk.sync_folder(level);
    nodes_[member] = std::make_shared<Node>(*this, member);
  }

  /// Each node hears of the new view in its own time.
  void vote_and_run_for(double duration_s) {
    known_.roll_call.round = ++known_.view.round;
    for (const auto& node : nodes_) {
      later(node->self, site_.uniform(0, 1), [known = known_](Node& late) {
        if (known.view.round > late.known.view.round) late.known = known;
      });
    }
    run_for(duration_s);
  }
  void let_ranks_step() {
    for (const auto& node : nodes_) node->known.activity.position.step = 1;
  }
  void run_for(double duration_s) {
    for (const double end_s = site_.now_s() + duration_s; site_.now_s() < end_s;) {
      for (const auto& node : nodes_)
        node->mender.advance(Time{std::lround(1000 * site_.now_s())}, node->known);
      site_.run_for(0.25);
    }
  }

  std::size_t most_peers() const {
    std::size_t most = 0;
    for (const auto& node : nodes_) most = std::max(most, node->peers.size());
    return most;
  }

  double loss_rate = 0;
  std::set<MemberId> hung;  ///< Their disks.
  std::int64_t copies_made = 0;

 private:
  struct Node final : launch::Mender::Effects {
    Node(Nodes& owner, MemberId member)
        : all(owner),
          self(member),
          rescue(all.site_.machines[self].disk, "/a/store"),
          mender(all.settings_, self, all.racks_.empty() ? "" : all.racks_.substr(self, 1), *this) {
    }

    void carry(MemberId to, const std::function<void(Node&)>& arrive) {
      peers.insert(to);
      for (int times = all.site_.chance(0.05) ? 2 : 1; times > 0; --times) {
        if (all.site_.chance(all.loss_rate)) continue;
        all.later(to, all.site_.uniform(0, all.site_.chance(all.loss_rate) ? 3 : 0.01), arrive);
      }
    }
    void on_disk(const std::function<void(Node&)>& work) const {
      if (!all.hung.contains(self)) all.later(self, all.site_.uniform(0, 0.02), work);
    }

    void send(MemberId to, const CensusNote& note) override {
      carry(to, [from = self, note](Node& node) { node.mender.receive(from, note); });
    }
    void send(MemberId to, const ChunkAsk& ask) override {
      carry(to, [from = self, ask](Node& source) {
        source.on_disk([=](Node& node) { node.answer(from, ask); });
      });
    }
    void answer(MemberId to, const ChunkAsk& ask) {
      Chunk chunk{ask, {}};
      try {
        chunk.bytes = rescue.read(ask.piece, ask.offset, launch::kChunkBytes);
      } catch (const std::system_error&) {
        chunk.bytes.reset();
      }
      carry(to, [from = self, chunk](Node& node) { node.mender.receive(from, chunk); });
    }
    void list(std::uint64_t view) override {
      on_disk([view](Node& node) { node.mender.listed(view, node.rescue.list()); });
    }
    void write(const Chunk& chunk, bool is_last) override {
      on_disk([=](Node& node) {
        node.rescue.write(chunk.ask.piece, chunk.ask.offset, chunk.bytes.value(), is_last);
        node.all.copies_made += is_last ? 1 : 0;
        node.mender.written(true);
      });
    }

    Nodes& all;
    MemberId self;
    Rescue rescue;
    launch::Mender mender;
    launch::Knowledge known;
    std::set<MemberId> peers;
  };

  /// Unless that node has gone by then.
  void later(MemberId member, double delay_s, const std::function<void(Node&)>& action) {
    site_.at(site_.now_s() + delay_s, [node = std::weak_ptr(nodes_[member]), action] {
      if (const auto alive = node.lock()) action(*alive);
    });
  }

  Site& site_;
  std::string racks_;
  launch::Settings settings_;
  launch::Knowledge known_;
  std::vector<std::shared_ptr<Node>> nodes_;
};

struct NoIdleMembers final : Members {
  std::vector<int> alive() const override { return {}; }
  std::unique_ptr<FileSystem> files_of(int /*member*/) const override { return nullptr; }
};

void put_under_nodes(Schedule& schedule) {
  schedule.plan.roots.members = std::make_shared<NoIdleMembers>();
  schedule.plan.settings.has_members = true;
  schedule.plan.settings.vote = 1;
}

std::int64_t count_rescued(Site& site) {
  std::int64_t count = 0;
  const Path folder = Path("/a/store") / kRescuedFolder;
  for (Volume& volume : site.machines) {
    for (const auto& run : volume.disk.list(folder))
      count += std::ssize(volume.disk.list(folder / run));
  }
  return count;
}

/// Twelve disks of twenty go in turn, with no start between. Returns whether the run goes on from
/// its newest checkpoint.
bool outlives_twelve_disks(int seed, bool mends) {
  Schedule schedule(seed, 20, 0);
  Site& site = schedule.site();
  put_under_nodes(schedule);
  schedule.plan.ranks += seed % 25;
  schedule.plan.keep_rate = 0.5;
  schedule.plan.has_series = seed % 2 == 0;
  schedule.plan.padding_bytes = seed % 10 == 1 ? launch::kChunkBytes + 100 : 0;
  const SetId newest = schedule.run().newest().value().id();

  std::vector<int> machines(20);
  std::iota(machines.begin(), machines.end(), 0);
  Nodes nodes(site, schedule.plan.ranks);
  nodes.loss_rate = seed % 3 == 0 ? 0.02 : 0;
  for (int lost = 0; lost < 12; ++lost) {
    std::swap(machines[lost], machines[lost + site.below(20 - lost)]);
    schedule.wipe(machines[lost]);
    nodes.replace(machines[lost]);
    // A view may be cut short, in its census or in its copying.
    if (mends && site.chance(0.3)) nodes.vote_and_run_for(site.uniform(0, 1.5));
    if (mends) nodes.vote_and_run_for(nodes.loss_rate > 0 ? 40 : 4);
    site.machines[site.below(20)].disk.lose_power(site.random);
  }
  schedule.plan.settings.vote = 20;
  schedule.plan.saves = 1;
  bool goes_on = false;
  const auto history = [&] {
    const Job& job = schedule.run();
    goes_on = job.finished() && job.newest().value().parent == newest;
  };
  const std::string violation = verdict(schedule, history);
  if (mends) {
    EXPECT_EQ(violation, "");
    EXPECT_TRUE(goes_on) << site.story;
    site.run_for(1);
    EXPECT_EQ(count_rescued(site), 0);
  }
  return goes_on;
}

TEST(Mending, TwelveDisksLostInTurnLoseNothing) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 30); ++seed)
    ASSERT_TRUE(outlives_twelve_disks(seed, true)) << "seed " << seed;
}

TEST(Mending, WithoutItTheyLoseTheNewestCheckpoint) {
  for (int seed = 0; seed < 5; ++seed) EXPECT_FALSE(outlives_twelve_disks(seed, false)) << seed;
}

TEST(Mending, CopiesOnlyWhatWasLostAndEachNodeTalksToFew) {
  constexpr int kMachines = 300;
  Schedule schedule(1, kMachines, 0);
  put_under_nodes(schedule);
  schedule.plan.ranks = 4 * kMachines;
  ASSERT_EQ(schedule.run().failure(), "");
  Nodes nodes(schedule.site(), schedule.plan.ranks);
  nodes.loss_rate = 0.02;
  nodes.vote_and_run_for(40);
  EXPECT_EQ(nodes.copies_made, 0);
  const auto lost = schedule.site().machines[77].pieces();
  schedule.wipe(77);
  for (int views = 0; views < 2; ++views) {
    nodes.vote_and_run_for(60);
    EXPECT_EQ(nodes.copies_made, lost);
  }
  EXPECT_LE(nodes.most_peers(), 30);
}

TEST(Mending, PutsEachCopyBeyondTheRackOrTheNeighboursOfTheOther) {
  constexpr int kMachines = 16;
  for (const std::string racks : {"", "aabbaabbaabbaabb", "aaaaaaaaaaaaabbb"}) {
    Schedule schedule(1, kMachines, 0);
    Site& site = schedule.site();
    put_under_nodes(schedule);
    schedule.plan.racks = racks;
    schedule.plan.ranks = 4 * kMachines;
    const SetId newest = schedule.run().newest().value().id();
    Nodes nodes(site, schedule.plan.ranks, racks);
    for (const int lost : {14, 3, 8}) {
      schedule.wipe(lost);
      nodes.replace(lost);
      nodes.vote_and_run_for(10);
    }
    std::map<std::string, std::vector<int>> holders;
    for (int m = 0; m < kMachines; ++m) {
      for (const std::string& name : site.machines[m].disk.file_names()) holders[name].push_back(m);
    }
    for (int rank = 0; rank < schedule.plan.ranks; ++rank) {
      const std::vector<int>& pair = holders[piece_name({newest, rank})];
      ASSERT_EQ(pair.size(), 2);
      const int row = std::min(pair[1] - pair[0], kMachines - pair[1] + pair[0]) + 1;
      EXPECT_TRUE(racks.empty() ? row >= kMachines / 2 - 1 : racks[pair[0]] != racks[pair[1]])
          << pair[0] << " and " << pair[1] << " of " << racks;
    }
  }
}

TEST(Mending, KeepsATeamsCopiesWhereItsRanksCanTakeOrDropThem) {
  constexpr int kTeam = 6;
  Site site(1, 2 * kTeam, Bug::none);
  std::list<Job> jobs;
  std::list<Judge> judges;
  for (const int first : {0, kTeam}) {
    JobPlan plan;
    plan.machines.resize(plan.ranks = kTeam);
    std::iota(plan.machines.begin(), plan.machines.end(), first);
    plan.settings.vote = 1;
    const Job& job = jobs.emplace_back(site, plan, judges.emplace_back(site));
    site.run_until([&] { return job.over(); });
  }
  const auto lost = site.machines[2].pieces();
  site.machines[2].disk.wipe();
  Nodes nodes(site, 2 * kTeam);
  nodes.vote_and_run_for(10);
  EXPECT_EQ(nodes.copies_made, lost);
  for (int m = kTeam; m < 2 * kTeam; ++m)
    EXPECT_TRUE(list_rescued(site.machines[m].disk, "/a/store").empty()) << m;
}

TEST(Mending, CoversAFinishedRunBesideAnother) {
  Schedule schedule(1, 6, 0);
  put_under_nodes(schedule);
  schedule.plan.records_end = true;
  ASSERT_EQ(schedule.run().failure(), "");
  const auto lost = schedule.site().machines[2].pieces();
  ASSERT_GT(lost, 0);
  schedule.wipe(2);
  for (Volume& volume : schedule.site().machines)
    volume.disk.make_folder(Path("/a/store") / kRunsFolder / "next");
  Nodes nodes(schedule.site(), schedule.plan.ranks);
  nodes.vote_and_run_for(10);
  EXPECT_EQ(nodes.copies_made, lost);
}

TEST(Mending, LeavesAloneWhatWasSavedWithOneCopy) {
  Schedule schedule(1, 4, 0);
  put_under_nodes(schedule);
  schedule.plan.has_series = true;
  schedule.plan.series_copies = 1;
  ASSERT_EQ(schedule.run().failure(), "");
  Nodes nodes(schedule.site(), schedule.plan.ranks);
  nodes.vote_and_run_for(10);
  EXPECT_EQ(nodes.copies_made, 0);
}

TEST(Mending, AHungDiskHoldsUpNoOther) {
  Schedule schedule(1, 12, 0);
  put_under_nodes(schedule);
  ASSERT_EQ(schedule.run().failure(), "");
  Nodes nodes(schedule.site(), schedule.plan.ranks);
  nodes.hung = {0};
  nodes.vote_and_run_for(10);
  EXPECT_EQ(nodes.copies_made, schedule.site().machines[0].pieces());
}

TEST(Mending, EndsWhenTheRanksStep) {
  Schedule schedule(1, 6, 0);
  put_under_nodes(schedule);
  ASSERT_EQ(schedule.run().failure(), "");
  schedule.wipe(2);
  Nodes nodes(schedule.site(), schedule.plan.ranks);
  nodes.loss_rate = 1;
  nodes.vote_and_run_for(5);
  nodes.let_ranks_step();
  nodes.loss_rate = 0;
  nodes.run_for(30);
  EXPECT_EQ(nodes.copies_made, 0);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
