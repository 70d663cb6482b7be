// Drives the membership protocol through random schedules of faults.
//   membership_schedules FIRST_SEED COUNT      With a count of 1, it tells the story.
#include <fmt/format.h>

#include <array>
#include <map>
#include <set>

#include "cluster.hpp"

namespace sbx::launch::sim {
namespace {

using namespace std::chrono_literals;

class Schedule {
 public:
  Schedule(std::uint64_t seed, bool verbose)
      : members_(kSizes[seed % kSizes.size()]),
        cluster_(members_, static_cast<int>(seed / kSizes.size() % 3) % ((members_ + 1) / 2),
                 seed) {
    cluster_.verbose = verbose;
    cluster_.settings.timeout = 1s;
    cluster_.settings.patience = 60s;
    cluster_.settings.limits = {.stall = 12s, .failures = 20};
    cluster_.cut = [this](MemberId from, MemberId to) { return cuts_.contains({from, to}); };
    cluster_.program.steps = 5 + cluster_.draw(60);
  }

  /// After any faults, once all is mended, the job finishes and every node exits.
  void stormy() {
    weather_a_storm();
    mend();
    // Only a node that was away at the very end can miss it.
    const bool in_time = !cluster_.finished();
    const Time mended = cluster_.now();
    if (!cluster_.run_until_all_left(120s)) throw Violation("a node never exited");
    if (!cluster_.finished()) throw Violation("the job never finished");
    for (MemberId member = 0; in_time && member < members_; ++member) {
      const Ending& ending = *cluster_.ending(member);
      if (ending.exit_code != 0 && paused_until_[member] < mended) throw Violation(ending.cause);
    }
  }

  /// Slowness, short pauses, clocks that jump, and anything that befalls a spare cost no restart.
  void mild() {
    cluster_.boot_all();
    cluster_.program.steps = 1'000'000;
    if (!cluster_.run_until_step(2s)) throw Violation("the job did not start");
    cluster_.conditions = {
        .loss = 0.02, .repeats = 0.1, .stragglers = 0.1, .straggle = 2s, .delay = 50ms};
    for (int faults = 10; faults > 0; --faults) {
      const MemberId member = cluster_.draw(members_);
      cluster_.jump_clock(cluster_.draw(members_), cluster_.draw(200s) - 100s);
      if (cluster_.last_view().active.contains(member)) {
        cluster_.pause(member, cluster_.draw(400ms));
      } else if (cluster_.chance(0.5)) {
        cluster_.boot(member, static_cast<Disk>(cluster_.draw(3)));
      } else {
        isolate(member, true, true);
      }
      cluster_.run_for(700ms + cluster_.draw(1s));
      if (cluster_.chance(0.5)) cuts_.clear();
    }
    if (cluster_.views().size() > 1) throw Violation("a restart: " + cluster_.last_view().cause);
  }

  /// Every disk may forget. The job may then fail, but never with a false success or mixed ranks.
  void amnesiac() {
    cluster_.amnesia = true;
    weather_a_storm();
    mend();
    if (!cluster_.run_until_all_left(180s)) throw Violation("a node never exited");
  }

  /// Some nodes sleep through the end of their job, and wake during the next on the same members.
  void two_jobs() {
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(30ms)};
    cluster_.boot_all();
    if (cluster_.chance(0.3)) {
      cluster_.run_for(cluster_.draw(1s));
    } else {
      cluster_.run_until([this] { return cluster_.finished(); }, 30s);
    }
    std::set<MemberId> sleepers;
    for (int count = 1 + cluster_.draw(2); count > 0; --count) {
      cluster_.run_for(cluster_.draw(100ms));
      const MemberId member = cluster_.draw(members_);
      // Until a node knows of a view, it is in no job.
      if (!cluster_.alive(member) || cluster_.known(member).view.round == 0) continue;
      note("pauses", member);
      sleepers.insert(member);
      cluster_.pause(member, 15s);
    }
    cluster_.run_for(cluster_.chance(0.5) ? cluster_.draw(100ms) : 12s);

    const Disk disk = cluster_.chance(0.5) ? Disk::empty : Disk::kept;
    cluster_.amnesia = disk == Disk::empty;
    // The same command on the same stores would be the same job.
    cluster_.begin_next_job(disk == Disk::empty && cluster_.chance(0.5));
    cluster_.program.steps += cluster_.draw(200);
    for (MemberId member = 0; member < members_; ++member) {
      if (sleepers.contains(member)) continue;
      note(fmt::format("boots for the next job, disk {}", static_cast<int>(disk)), member);
      cluster_.boot(member, disk);
    }
    if (!cluster_.run_until_all_left(240s)) throw Violation("a node never exited");
    // A node that was started again votes only once more than half of the others have answered.
    const bool can_run = disk == Disk::kept && 2 * std::ssize(sleepers) < members_ - 1;
    for (MemberId member = 0; can_run && member < members_; ++member) {
      const Ending& ending = *cluster_.ending(member);
      if (ending.exit_code != 0 && !sleepers.contains(member)) throw Violation(ending.cause);
    }
  }

  /// Some machines are sick for good, and others die meanwhile. The job ends well all the same.
  void ailing() {
    cluster_.settings.limits = {};
    cluster_.program.steps = 300;
    cluster_.program.takes_back = true;
    cluster_.program.holder_wait = 4s;
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    if (!cluster_.run_until_step(3s)) throw Violation("the job did not start");
    std::set<MemberId> harmed;
    for (int faults = std::min((members_ - 1) / 2, 4); faults > 0; --faults) {
      cluster_.run_for(cluster_.draw(5s));
      const MemberId member = cluster_.draw(members_);
      if (!harmed.insert(member).second) continue;
      const int kind = cluster_.draw(5);
      note(fmt::format("falls ill, kind {}", kind), member);
      if (kind < 3) cluster_.sick[member] = static_cast<Ailment>(kind);
      if (kind == 3) cluster_.crash(member);
      if (kind == 4) cluster_.break_disk(*(cluster_.program.needs = member), true);
    }
    if (!cluster_.run_until_all_left(180s)) throw Violation("a node never exited");
    if (!cluster_.finished()) throw Violation("sick machines ended the job");
    for (const auto& [round, view] : cluster_.views()) {
      for (const MemberId member : view.drained.list()) {
        if (!harmed.contains(member)) throw Violation("a healthy machine was drained");
      }
    }
  }

  /// A survey crashes in every shot, and some of its restarts meet a cut link. Then a machine dies,
  /// and all spares may share a fault. The job ends well all the same.
  void survey() {
    constexpr int kShotSteps = 20;
    cluster_.settings.limits = {.stall = 4s, .failures = 3 + cluster_.draw(3)};
    // The sound machines that are left must be enough.
    cluster_.program.copies = std::clamp(cluster_.settings.machines() - 1, 1, 2);
    cluster_.program.shot_steps = kShotSteps;
    cluster_.program.steps = 16 * kShotSteps;
    cluster_.program.start = cluster_.draw(1s);
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    const int loss_in_shot = members_ > 2 ? cluster_.draw(14) : -1;
    for (int shot = 0; shot < 14; ++shot) {
      const auto under_way = [&] { return cluster_.step() >= shot * kShotSteps + 15; };
      if (!cluster_.run_until(under_way, 600s)) throw Violation("a survey stuck or gave up");
      const std::vector<MemberId> active = cluster_.last_view().active.list();
      const MemberId member = active[cluster_.draw(static_cast<int>(active.size()))];
      if (shot == loss_in_shot) {
        break_the_spares(cluster_.chance(0.5) ? Ailment::crashes : Ailment::hangs);
        note("crashes", member);
        cluster_.crash(member);
        continue;
      }
      note("sees a rank crash", member);
      cluster_.fail_rank(member, Trouble::crash, shot);
      if (loss_in_shot >= 0 && shot > loss_in_shot) continue;
      cluster_.run_for(cluster_.draw(1s));
      isolate(member, true, true);
      cluster_.run_for(cluster_.draw(300ms));
      cuts_.clear();
    }
    if (!cluster_.run_until_all_left(600s)) throw Violation("a node never exited");
    if (!cluster_.finished()) throw Violation("a survey gave up");
  }

  /// Machines are drained and then sound, others die, and links are cut for good. Some machines, as
  /// many as the copies, live and reach each other throughout. So the job ends well.
  void dwindling() {
    Program& program = cluster_.program;
    program = {.steps = 1'000'000, .all_to_all = true};
    program.copies = 1 + cluster_.draw(std::min(cluster_.settings.machines(), 4));
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    std::set<MemberId> core;
    while (std::ssize(core) < program.copies) core.insert(cluster_.draw(members_));
    // One of them reaches everybody, so that those that live can vote.
    const MemberId hub = *std::next(core.begin(), cluster_.draw(program.copies));
    const auto goes_on = [&] {
      const std::int64_t goal = cluster_.step() + 2 * program.save_every;
      const std::size_t views = cluster_.views().size();
      if (!cluster_.run_until([&] { return cluster_.step() >= goal; }, 20s)) {
        throw Violation("a job that could go on did not");
      }
      // Where every link is watched, every cut is known.
      if (std::ssize(neighbours(0, members_)) == members_ - 1 &&
          cluster_.views().size() > views + 1) {
        throw Violation("one fault cost two restarts");
      }
    };
    goes_on();
    int may_die = (members_ - 1) / 2;
    for (int faults = 2 + cluster_.draw(8); faults > 0; --faults) {
      const MemberId member = cluster_.draw(members_);
      const MemberId other = cluster_.draw(members_);
      const int kind = cluster_.draw(3);
      if (kind == 0) {
        for (int crash = 0; crash < 2; ++crash) {
          note("sees a rank crash", member);
          cluster_.fail_rank(member, Trouble::crash, member);
          goes_on();
        }
      } else if (kind == 1 && !core.contains(member) && may_die-- > 0) {
        note("crashes", member);
        cluster_.crash(member);
      } else if (kind == 2 && member != other && member != hub && other != hub &&
                 !(core.contains(member) && core.contains(other))) {
        note(fmt::format("loses its link to {}", other), member);
        cuts_.emplace(member, other);
        if (cluster_.chance(0.5)) cuts_.emplace(other, member);
      }
      goes_on();
    }
    program.steps = cluster_.step() + 5;
    if (!cluster_.run_until_all_left(180s)) throw Violation("a node never exited");
    if (!cluster_.finished()) throw Violation("a job that could go on ended");
    for (MemberId member = 0; member < members_; ++member) {
      const auto is_witness = [&](MemberId other) {
        return cluster_.last_view().active.contains(other) && !cuts_.contains({member, other}) &&
               !cuts_.contains({other, member});
      };
      const auto& ending = cluster_.ending(member);
      if (ending && ending->exit_code != 0 &&
          std::ranges::any_of(neighbours(member, members_), is_witness)) {
        throw Violation("a node that was in touch missed the end: " + ending->cause);
      }
    }
  }

  /// Machines leave and return with their disks, links are cut for a while, and the list is
  /// reordered. There may be one rank a machine. No save is passed over.
  void holders() {
    cluster_.program = {.holder_wait = 20s, .all_to_all = true, .has_pieces = true};
    if (cluster_.chance(0.7)) cluster_.settings.ranks = cluster_.settings.machines();
    cluster_.program.copies = std::min(cluster_.settings.machines(), 2);
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    const auto saves = [&] {
      const std::int64_t goal = cluster_.step() + 2 * cluster_.program.save_every;
      if (!cluster_.run_until([&] { return cluster_.step() >= goal; }, 40s)) {
        throw Violation("a job with all its pieces did not go on");
      }
      if (cluster_.saves_passed_over() > 0) throw Violation("a save was passed over");
    };
    saves();
    for (int faults = 2 + cluster_.draw(5); faults > 0; --faults) {
      if (cluster_.chance(0.2)) {
        reorder();
      } else {
        take_away_holders();
      }
      for (MemberId member = 0; member < members_; ++member) {
        if (cluster_.alive(member)) continue;
        note("boots", member);
        cluster_.boot(member);
      }
      cluster_.run_for(cluster_.draw(4s));
      cuts_.clear();
      saves();
    }
  }

  /// A machine hangs inside the Run or behind a firewall, or a spare lacks an input. The job ends
  /// well.
  void stuck_or_refused() {
    cluster_.settings.limits = {.stall = 4s};
    cluster_.program = {.steps = 100, .copies = 1};
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    if (!cluster_.run_until([this] { return cluster_.step() > 20; }, 10s))
      throw Violation("the job did not start");
    const MemberId member = cluster_.draw(cluster_.settings.machines());
    const Ailment ailment =
        std::array{Ailment::blocks, Ailment::walled, Ailment::refuses}[cluster_.draw(3)];
    note(fmt::format("meets kind {}", static_cast<int>(ailment)), member);
    if (ailment == Ailment::refuses) {
      break_the_spares(ailment);
      cluster_.crash(member);
    } else {
      cluster_.sick[member] = ailment;
    }
    if (!cluster_.run_until_all_left(180s)) throw Violation("a node never exited");
    if (!cluster_.finished()) throw Violation("one sick machine ended the job");
  }

  /// A stop comes among failures. The job ends soon, with 75 only by its ranks' own word if it has
  /// an archive. A bare majority then goes on from its save.
  void stopping() {
    cluster_.program = {.copies = 1, .has_archive = cluster_.chance(0.7)};
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    if (!cluster_.run_until([this] { return cluster_.step() > 15; }, 10s))
      throw Violation("the job did not start");
    const int machines = cluster_.settings.machines();
    const MemberId asked = cluster_.draw(machines);
    const bool fails_first = cluster_.chance(0.5);
    if (fails_first) cluster_.fail_rank(cluster_.draw(machines), Trouble::crash);
    cluster_.run_for(cluster_.draw(300ms));
    note("is asked to stop", asked);
    cluster_.request_stop(asked);
    if (!fails_first) cluster_.fail_rank(cluster_.draw(machines), Trouble::interference);
    cluster_.run_for(3s);
    if (cluster_.program.has_archive && !cluster_.alive(asked))
      throw Violation("a stop left the archive behind");
    cluster_.fail_rank(asked, Trouble::stopped);
    if (!cluster_.run_until_all_left(5s)) throw Violation("a stop did not end the job");
    for (MemberId member = 0; member < members_; ++member) {
      if (cluster_.ending(member)->exit_code != 75) throw Violation(cluster_.ending(member)->cause);
    }
    const std::int64_t saved = cluster_.saved();
    for (MemberId member = 0; member <= members_ / 2; ++member) cluster_.boot(member);
    if (!cluster_.run_until_step(50s) || cluster_.step() <= saved)
      throw Violation("a bare majority did not go on");
  }

  /// A job fails, and is started over on empty disks. Then a member comes back with its old one.
  void old_disk() {
    cluster_.amnesia = true;
    cluster_.program.steps = 1'000'000;
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    const auto run_with_restarts = [&](int restarts) {
      for (; restarts >= 0; --restarts) {
        if (!cluster_.run_until_step(10s)) throw Violation("the job did not start");
        cluster_.run_for(1s);
        if (restarts > 0) cluster_.fail_rank(0, Trouble::lost);
      }
    };
    cluster_.boot_all();
    run_with_restarts(cluster_.draw(4));
    if (cluster_.chance(0.7)) {
      cluster_.fail_rank(0, Trouble::fatal);
      cluster_.run_until_all_left(10s);
    }
    const MemberId member = cluster_.draw(members_);
    cluster_.set_disk_aside(member);
    cluster_.begin_next_job(true);
    for (MemberId each = 0; each < members_; ++each) cluster_.boot(each, Disk::empty);
    run_with_restarts(cluster_.draw(3));
    const MemberId other = member == 0 ? 1 : 0;
    const JobId job = cluster_.known(other).view.job;
    note("boots with the first job's disk", member);
    cluster_.put_disk_back(member);
    cluster_.boot(member);
    cluster_.run_for(5s);
    cluster_.program.steps = cluster_.step() + 30;
    if (!cluster_.run_until_all_left(120s)) throw Violation("a node never exited");
    for (MemberId each = 0; each < members_; ++each) {
      const Ending& ending = *cluster_.ending(each);
      if (ending.exit_code != 0 || ending.job != job) {
        throw Violation("an old disk ended the job: " + ending.cause);
      }
    }
  }

  /// A member is cut off with a roll call that lacks only one answer. The others go on, and then
  /// the one whose answer it lacks forgets that round, and meets it alone. Storms seldom draw this.
  void stale_roll_call() {
    cluster_.program.steps = 1'000'000;
    cluster_.boot_all();
    if (!cluster_.run_until_step(2s)) throw Violation("the job did not start");
    const Round next = cluster_.last_view().round + 1;
    const MemberId last = members_ - 1;
    cluster_.pause(0, 100ms + cluster_.draw(300ms));
    cluster_.fail_rank(1, Trouble::crash);
    cluster_.run_until(
        [&] {
          const RollCall& roll_call = cluster_.known(last).roll_call;
          return roll_call.round == next && roll_call.present.size() == last;
        },
        1s);
    isolate(last, true, true);
    cluster_.run_for(cluster_.draw(3s));
    cluster_.crash(0);
    cluster_.boot(0, cluster_.chance(0.5) ? Disk::old : Disk::empty);
    cuts_.clear();
    isolate(1, true, true);
    cluster_.run_for(5s);
  }

  /// A first start lacks some members. So does the next, after a stop and a wipe of many disks.
  void absentees() {
    cluster_.settings.patience = 10s;
    cluster_.settings.is_new_run = cluster_.chance(0.5);
    cluster_.program = {.has_archive = true};
    cluster_.conditions = {.delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    const auto start_with_most = [&](MemberId keeper) {
      std::set<MemberId> absent;
      const int most = keeper == kNobody ? cluster_.settings.most_absent_at_first()
                                         : cluster_.settings.most_absent_after_stop();
      for (int count = most; count > 0; --count) absent.insert(cluster_.draw(members_));
      for (MemberId member = 0; member < members_; ++member) {
        if (member == keeper) {
          cluster_.boot(member);
        } else if (!absent.contains(member)) {
          cluster_.boot(member, cluster_.chance(0.7) ? Disk::empty : Disk::kept);
        }
      }
      if (!cluster_.run_until_step(30s)) throw Violation("absent members held up a start");
      cluster_.run_for(2s);
    };
    start_with_most(kNobody);
    const MemberId asked = cluster_.last_view().active.list().front();
    cluster_.request_stop(asked);
    cluster_.fail_rank(asked, Trouble::stopped);
    if (!cluster_.run_until_all_left(10s)) throw Violation("a stop did not end the job");
    cluster_.begin_next_job(true);
    start_with_most(asked);
  }

  /// New machines take the places of more members than the job has. Those were killed, paused or
  /// cut off, and come back at any time, also all at once and among themselves.
  void newcomers() {
    cluster_.program = {.holder_wait = 20s, .has_pieces = true};
    cluster_.program.takes_back = cluster_.chance(0.5);
    // With no spare, the job then waits for each newcomer.
    if (cluster_.chance(0.3)) cluster_.program.copies = cluster_.settings.machines();
    cluster_.conditions = {
        .repeats = 0.1, .delay = 1ms + cluster_.draw(30ms), .sync = 1ms + cluster_.draw(100ms)};
    cluster_.boot_all();
    const auto saves = [&] {
      const std::int64_t goal = cluster_.step() + 2 * cluster_.program.save_every;
      if (!cluster_.run_until([&] { return cluster_.step() >= goal; }, 60s))
        throw Violation("a job that was given machines did not go on");
      if (cluster_.saves_passed_over() > 0) throw Violation("a save was passed over");
    };
    saves();
    std::set<MemberId> away;
    cluster_.cut = [&](MemberId from, MemberId to) {
      return away.contains(from) != away.contains(to);
    };
    for (int losses = std::min(2 * members_, 12); losses > 0; --losses) {
      const MemberId member = cluster_.draw(members_);
      note("goes", member);
      away.insert(member);
      if (cluster_.chance(0.5)) cluster_.crash(member);
      const Time deadline = cluster_.now() + 40s;
      for (;; cluster_.run_for(cluster_.draw(200ms))) {
        const MemberId asked = cluster_.draw(members_);
        if (cluster_.now() > deadline) throw Violation("a newcomer got no place");
        const auto place = cluster_.alive(asked) ? cluster_.join(asked) : std::nullopt;
        if (place && place != member) throw Violation("a live member's place was offered");
        if (place) break;
      }
      away.erase(member);
      away.insert(cluster_.machines() - 1);
      note("has a successor", member);
      for (int faults = cluster_.draw(4); faults > 0; --faults) {
        cluster_.run_for(cluster_.draw(100ms));
        const MemberId any = cluster_.draw(members_);
        const MemberId former = members_ + cluster_.draw(cluster_.machines() - members_);
        const int kind = cluster_.draw(5);
        note(fmt::format("meets kind {}, with former machine {}", kind, former), any);
        if (kind == 0) cluster_.boot(member);
        if (kind == 1) cluster_.fail_rank(any, Trouble::interference);
        if (kind == 2 && former < cluster_.machines() - 1) away.erase(former);
        for (MemberId each = members_; kind == 3 && each < cluster_.machines(); ++each)
          cluster_.boot(each);
      }
      cluster_.run_for(3s);
      saves();
      if (!cluster_.chance(0.1)) continue;
      note("the job is killed, and given again", 0);
      for (MemberId each = 0; each < cluster_.machines(); ++each) cluster_.boot(each);
      saves();
    }
    away.clear();
    cluster_.run_for(3s);
    cluster_.program.steps = cluster_.step() + 30;
    if (!cluster_.run_until_all_left(180s)) throw Violation("a node never exited");
    for (MemberId member = 0; member < members_; ++member) {
      const Ending& ending = *cluster_.ending(member);
      if (ending.exit_code != 0) throw Violation("a job with newcomers failed: " + ending.cause);
    }
  }

  [[nodiscard]] bool had_rivals() const { return cluster_.had_rivals(); }

 private:
  static constexpr std::array kSizes{2, 3, 3, 4, 5, 5, 6, 7, 9, 3, 4, 23};

  void weather_a_storm() {
    cluster_.conditions = {.loss = 0.1 * cluster_.draw(4),
                           .repeats = 0.1,
                           .stragglers = 0.1 * cluster_.draw(3),
                           .straggle = 2s,
                           .delay = 1ms + cluster_.draw(30ms),
                           .sync = 1ms + cluster_.draw(400ms)};
    forgetful_ = cluster_.draw(members_);
    cluster_.boot_all();
    cluster_.run_for(100ms + cluster_.draw(2s));
    for (int faults = 1 + cluster_.draw(30); faults > 0; --faults) {
      strike();
      cluster_.run_for(cluster_.draw(cluster_.chance(0.5) ? 100ms : 2s));
    }
  }

  void reorder() {
    note("the job is killed, and gets another list", 0);
    for (MemberId member = 0; member < members_; ++member) cluster_.crash(member);
    for (MemberId member = 1; member < members_; ++member) {
      cluster_.swap_places(member, cluster_.draw(member + 1));
    }
  }

  /// Some machines with ranks go, but not all, and one of the rest may lose a link.
  void take_away_holders() {
    std::vector<MemberId> active = cluster_.last_view().active.list();
    for (int count = 1 + cluster_.draw((members_ + 1) / 2); count > 0 && active.size() > 1;
         --count) {
      const auto gone = active.begin() + cluster_.draw(static_cast<int>(active.size()));
      note("crashes", *gone);
      cluster_.crash(*gone);
      active.erase(gone);
    }
    if (cluster_.chance(0.3)) {
      const MemberId member = active[cluster_.draw(static_cast<int>(active.size()))];
      for (int links = 2; links > 0; --links) {
        const MemberId other = cluster_.draw(members_);
        note(fmt::format("loses its link to {}", other), member);
        if (other != member) cuts_.insert({{member, other}, {other, member}});
      }
    }
    cluster_.run_for(cluster_.draw(8s));
  }

  void break_the_spares(Ailment ailment) {
    for (MemberId spare = cluster_.settings.machines(); spare < members_; ++spare) {
      if (cluster_.last_view().active.contains(spare)) continue;
      note(fmt::format("falls ill, kind {}", static_cast<int>(ailment)), spare);
      cluster_.sick[spare] = ailment;
    }
  }

  void mend() {
    note("all is mended", 0);
    cuts_.clear();
    cluster_.conditions = {};
    for (MemberId member = 0; member < members_; ++member) {
      cluster_.break_disk(member, false);
      revive(member);
    }
  }

  void strike() {
    const MemberId member = cluster_.draw(members_);
    switch (cluster_.draw(12)) {
      case 0:
        note("crashes", member);
        if (cluster_.alive(member)) cluster_.crash(member, cluster_.chance(0.5));
        return;
      case 1:
        for (MemberId each = 0; each < members_; ++each) revive(each);
        return;
      case 2:
        if (cluster_.alive(member)) cluster_.crash(member);
        return revive(member);
      case 3:
        for (MemberId each = 0; each < members_; ++each) {
          if (cluster_.amnesia ? cluster_.chance(0.3) : each != forgetful_) continue;
          if (cluster_.alive(each)) cluster_.crash(each);
          revive(each);
        }
        return;
      case 4:
        note("pauses", member);
        paused_until_[member] = cluster_.now() + cluster_.draw(4s);
        return cluster_.pause(member, paused_until_[member] - cluster_.now());
      case 5:
        return isolate(member, cluster_.chance(0.7), cluster_.chance(0.7));
      case 6:
        return split();
      case 7:
        note("loses a link", member);
        cuts_.emplace(member, cluster_.draw(members_));
        std::erase_if(cuts_, [](const auto& link) { return link.first == link.second; });
        return;
      case 8:
        note("sees a rank crash", member);
        return cluster_.fail_rank(member, Trouble::crash);
      case 9:
        note("changes its disk's health", member);
        return cluster_.break_disk(member, cluster_.chance(0.5));
      default:
        note("sees the network heal", 0);
        cuts_.clear();
    }
  }

  /// No vote can be safe if a majority forgets it at once, so as a rule only one disk does.
  void revive(MemberId member) {
    if (cluster_.alive(member) || cluster_.ending(member)) return;
    const bool forgets = member == forgetful_ || cluster_.amnesia;
    const Disk disk = forgets ? static_cast<Disk>(cluster_.draw(3)) : Disk::kept;
    note(fmt::format("boots, disk {}", static_cast<int>(disk)), member);
    cluster_.boot(member, disk);
  }

  void isolate(MemberId member, bool mute, bool deaf) {
    note(fmt::format("is mute: {}, deaf: {}", mute, deaf), member);
    for (MemberId other = 0; other < members_; ++other) {
      if (mute && other != member) cuts_.emplace(member, other);
      if (deaf && other != member) cuts_.emplace(other, member);
    }
  }

  void split() {
    std::vector<int> side(members_);
    for (int& one : side) one = cluster_.draw(2);
    note("sees the network split", 0);
    cuts_.clear();
    for (MemberId from = 0; from < members_; ++from) {
      for (MemberId to = 0; to < members_; ++to) {
        if (side[from] != side[to]) cuts_.emplace(from, to);
      }
    }
  }

  void note(const std::string& what, MemberId member) const {
    if (cluster_.verbose) fmt::print("{:8.3f} * {} {}\n", seconds(cluster_.now()), member, what);
  }

  int members_;
  Cluster cluster_;
  MemberId forgetful_ = 0;
  std::set<std::pair<MemberId, MemberId>> cuts_;
  std::map<MemberId, Time> paused_until_;
};

}  // namespace
}  // namespace sbx::launch::sim

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const std::uint64_t first = std::stoull(argv[1]);
  const std::uint64_t count = std::stoull(argv[2]);
  int with_rivals = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      sbx::launch::sim::Schedule schedule(seed, count == 1);
      seed % 5 == 4 ? schedule.mild() : schedule.stormy();
      sbx::launch::sim::Schedule beyond_votes(seed, count == 1);
      seed % 5 < 2 ? beyond_votes.amnesiac() : beyond_votes.two_jobs();
      if (seed % 3 == seed / 12 % 3) sbx::launch::sim::Schedule(seed, count == 1).ailing();
      if (seed % 7 == 0) sbx::launch::sim::Schedule(seed, count == 1).survey();
      if (seed % 5 < 2) sbx::launch::sim::Schedule(seed, count == 1).dwindling();
      // The largest size takes most of the time.
      const bool is_due = seed % 12 != 11 || seed % 7 == 0;
      if (seed % 5 == 2 && is_due) sbx::launch::sim::Schedule(seed, count == 1).holders();
      if (seed % 5 == 3 && is_due) sbx::launch::sim::Schedule(seed, count == 1).old_disk();
      if (seed % 11 == 0 && is_due && seed % 12 != 0) {
        sbx::launch::sim::Schedule(seed, count == 1).stuck_or_refused();
        sbx::launch::sim::Schedule(seed, count == 1).stopping();
      }
      if (seed % 12 == 1) sbx::launch::sim::Schedule(seed, count == 1).stale_roll_call();
      if (seed % 13 == 0 && is_due && seed % 12 != 0)
        sbx::launch::sim::Schedule(seed, count == 1).newcomers();
      if (seed % 13 == 1 && is_due) sbx::launch::sim::Schedule(seed, count == 1).absentees();
      with_rivals += beyond_votes.had_rivals() ? 1 : 0;
    } catch (const sbx::launch::sim::Violation& violation) {
      fmt::print("violation with seed {}: {}\n", seed, violation.what());
      return 1;
    }
  }
  fmt::print("{} seeds passed, {} of them with two views of one round\n", count, with_rivals);
}
