// A finished shot that no job opens again, and a shot under way, through many losses. Its checks go
// by the files on the disks, and know nothing of how they are placed.
#pragma once

#include "schedule.hpp"

namespace sbx::checkpoint::simulation {

/// Its methods throw `Violation`.
class History final : Observer {
 public:
  /// The seed's lowest bits choose among a launcher's spares, racks, a large job, and a slow
  /// archive for the shot under way.
  History(int seed, int machines, int events);

  void finish_a_shot();
  /// The shot under way is killed after so many saves, or a little later if it has an archive.
  void go_on(int saves);
  /// It saves so often, and ends well. Returns its newest checkpoint.
  Manifest stop_after(int saves);
  /// The same with the finished shot in its care, behind its steps. It is not awaited.
  Job& launch_survey(int saves);
  /// A job looks after the stores.
  void tend();
  /// The same with no checks. Returns how many calls changed anything.
  std::int64_t only_tend();

  /// A machine dies, comes back empty, or reboots and waits with its disk for another seat.
  void lose_one();
  /// These machines die in turn, and only the nodes make copies.
  void lose_faster_than_restarts(const std::set<int>& doomed);
  int take_spare();

  JobPlan plan_of(const char* store);
  Job& launch(const JobPlan& own) {
    return jobs_.emplace_back(site, own, static_cast<Observer&>(*this));
  }
  const Job& run(const JobPlan& own);

  using Holders = std::map<std::string, std::set<int>>;
  /// By the name of each piece, among the job's machines.
  Holders holders() const;
  const Manifest& result() const { return result_.value(); }
  void check_result() { check(result(), copies_of_kept(), "the finished shot"); }
  void check_anchor() { check(anchor_.value(), kGroupSize, "the anchor"); }
  /// Those that the archive has had whole, at the end of any start.
  const std::set<SetId>& archived() const { return archived_; }
  bool has_archive() const { return (seed_ & 8) != 0; }

  Schedule schedule;
  Site& site = schedule.site();
  JobPlan& plan = schedule.plan;
  std::int64_t pieces = 0;  ///< Of all checks.
  std::int64_t surplus = 0;
  /// Called as each start of a shot has restored its checkpoint.
  std::function<void(const Job&)> on_start = [](const Job&) {};

 private:
  /// Each rack or, with none, each row of under N/2 - 1 neighbours.
  std::vector<std::set<int>> harmless_losses() const;
  /// With `may_be_behind`, a kept array or a frame need only outlive one machine or one rack.
  void check(const Manifest& manifest, int copies_of_state, const char* what,
             bool may_be_behind = false);
  /// A large job must have an anchor, or an archived checkpoint, under eight saves back.
  void check_last_resort(const Job& job);
  /// Returns the furthest that it has whole.
  std::optional<SetId> check_archive();
  int copies_of_kept() const { return plan.settings.is_large ? 4 : 3; }

  void started(const Job& job) override;
  void saved(const Job& job, double begun_s) override;
  void recalled(const Job& /*job*/, const SetId& /*part*/, bool /*found*/) override {}
  void archived(const Job& /*job*/) override {}
  void finished(const Job& job) override;
  void refused(const Job& /*job*/, const Error& /*error*/) override {}

  int seed_;
  std::vector<int> spares_;
  std::list<Job> jobs_;
  std::optional<Manifest> result_;
  std::optional<Manifest> anchor_;
  std::set<SetId> saves_;
  std::set<SetId> archived_;
  bool has_started_ = false;
  std::int64_t votes_ = 0;
};

inline constexpr const char* kFinishedStore = "/a/store/runs/finished";
inline constexpr const char* kRunningStore = "/a/store/runs/running";

}  // namespace sbx::checkpoint::simulation
