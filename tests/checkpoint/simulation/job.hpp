// One start of the ranks: the real participants and coordinator, under a client whose every byte
// tells which set it belongs to.
#pragma once

#include <deque>
#include <set>

#include "checkpoint/protocol/coordinator.hpp"
#include "site.hpp"

namespace sbx::checkpoint::simulation {

class Job;

/// Hears what a job tells its user.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void started(const Job& job) = 0;
  virtual void saved(const Job& job, double begun_s) = 0;
  virtual void recalled(const Job& job, const SetId& part, bool found) = 0;
  virtual void archived(const Job& job) = 0;
  virtual void finished(const Job& job) = 0;
  virtual void refused(const Job& job, const Error& error) = 0;
};

struct JobPlan {
  std::vector<int> machines;
  int ranks = 0;
  int saves = 3;
  double keep_rate = 0;                  ///< Of a kept array before each save.
  bool has_series = false;               ///< With a new part before each save.
  std::optional<int> series_copies = 2;  ///< What a new series asks for.
  /// As in a loop on `end_step`: the state is offered first, and its commit waits for the results.
  bool holds_commits = false;
  bool records_end = false;
  bool doubts_archive = false;    ///< It reads all of that again at its end.
  std::set<int> without_archive;  ///< The machines that have not mounted it.
  double pause_s = 0;             ///< Before each save, besides a random time.
  bool finishes = false;          ///< Its last save is a result.
  bool only_tends = false;        ///< It opens no run, and looks after those in the stores.
  bool has_members = false;    ///< Each machine keeps its place in the list, whichever seat it has.
  double stall_rate = 0;       ///< Of one rank's disk thread, just before a part is erased.
  std::string racks;           ///< A letter for each machine of the site, or empty.
  std::size_t most_parts = 2;  ///< Then the oldest is erased.
  bool reads_series = true;    ///< All of it, as it starts.
  bool reads_results = true;   ///< A kept array as it starts, and all copies as it ends.
  bool starts_over = false;    ///< It gives up the steps that it has restored.
  std::int64_t padding_bytes = 0;  ///< In each piece.
  std::int64_t lasting_bytes = 0;  ///< More of it, in those of kept arrays and frames.
  bool tends_others = false;       ///< Behind its steps.
  double others_s = kUntilHung;    ///< What its end gives them.
  double hung_after_s = 2;
  bool shared_out = false;
  bool cached_names = false;  ///< Every store is on NFS with its default options.
  Settings settings;
  Roots roots{{"/a/store", "/out/.sbx", "/archive"}};
};

class Job {
 public:
  Job(Site& site, JobPlan plan, Observer& observer);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  /// Called before each system call, with its machine.
  std::function<void(int machine, Disk::Call call)> before_call = [](int, Disk::Call) {};

  void note(const std::string& text) const;
  void kill() { dead_ = true; }
  void pause() {
    paused_ = true;
    ++pauses_;
  }
  void resume();

  bool over() const { return dead_ || client_.done(); }
  bool finished() const { return finished_; }
  /// Whether it has reported that the archive has its newest checkpoint.
  bool archived() const { return archived_; }
  bool has_kept_work() const { return has_kept_work_; }
  const std::string& failure() const { return failure_; }
  /// What it found in the roster.
  const FailedStarts& failed_before() const { return failed_before_; }
  const JobPlan& plan() const { return plan_; }
  /// Those whose disks did not fail at the start.
  int working_machines() const;
  double launched_s() const { return launched_s_; }
  Incarnation incarnation() const;
  const std::optional<Manifest>& newest() const { return coordinator_->newest(); }
  const std::optional<Manifest>& anchor() const { return coordinator_->anchor(); }
  double longest_stop_s() const { return coordinator_->longest_stop_s(); }
  void expect_restart() { coordinator_->expect_restart(); }

  std::int64_t bytes_between_machines() const { return bytes_between_machines_; }
  /// By one rank to other machines.
  std::int64_t most_bytes_sent() const { return most_bytes_sent_; }
  std::size_t most_peers() const;
  std::int64_t reads() const { return reads_; }
  /// The system calls that may have changed a file or a folder.
  std::int64_t changes() const { return changes_; }

 private:
  class Rank;

  /// Runs `action` on a rank later, unless the job is dead by then.
  void later(double time_s, Rank& rank, std::function<void()> action);
  Task<> client();
  Task<> tend();
  Task<> work();
  SetId offer(std::int64_t step, std::int64_t more_bytes = 0);
  Task<> extend_series(SeriesIndex& series, std::int64_t step);
  void expect(const Item& item);
  void check_loaded(const SetId& id) const;

  Site& site_;
  JobPlan plan_;
  Observer& observer_;
  double launched_s_;
  std::vector<std::unique_ptr<Rank>> ranks_;
  std::unique_ptr<Coordinator> coordinator_;
  std::vector<std::function<void()>> postponed_;
  std::map<const Disk*, Disk::CachedNames> cached_names_;
  std::int64_t serial_ = 0;
  std::int64_t bytes_between_machines_ = 0;
  std::int64_t most_bytes_sent_ = 0;
  std::int64_t reads_ = 0;
  std::int64_t changes_ = 0;
  std::int64_t pauses_ = 0;
  bool dead_ = false;
  bool paused_ = false;
  bool finished_ = false;
  bool archived_ = false;
  bool has_kept_work_ = false;
  std::string failure_;
  FailedStarts failed_before_;
  Task<> client_;
};

}  // namespace sbx::checkpoint::simulation
