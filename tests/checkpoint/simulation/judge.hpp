#pragma once

#include <set>

#include "job.hpp"

namespace sbx::checkpoint::simulation {

/// Holds what jobs report against promises 1 and 2 and the fencing rule, and throws `Violation`.
class Judge final : public Observer {
 public:
  explicit Judge(Site& site) : site_(site) {}

  /// A machine's disk has lost data, or may fail to give it.
  void harmed(int machine);
  /// The same for the shared file system.
  void shared_harmed();
  void launched(const Job& job);
  /// A file of a series has a damaged copy, which nobody need notice before it is read.
  void damaged(const std::string& name) { damaged_.insert(name); }
  /// From now on, a job may lack the frames that only absent machines hold.
  void allow_missing_frames() { frames_may_be_missing_ = true; }

  /// For the part's list and each of its pieces, by name: the good copies on these machines.
  std::map<std::string, std::size_t> good_copies(const SetId& part,
                                                 const std::vector<int>& machines) const;
  bool is_readable(const SetId& part, const std::vector<int>& machines) const;

  void started(const Job& job) override;
  void saved(const Job& job, double begun_s) override;
  void recalled(const Job& job, const SetId& part, bool found) override;
  void archived(const Job& job) override;
  void refused(const Job& job, const Error& error) override;

  /// The machines of the latest incarnation that started.
  const std::vector<int>& machines() const { return machines_; }
  /// Those of every incarnation that started.
  const std::vector<std::vector<int>>& history() const { return history_; }

 private:
  /// What a start of `job` must at least restore.
  std::set<SetId> owed_to(const Job& job) const;
  bool makes_up_for(const SetId& restored, const SetId& owed) const;
  void confirm(const Job& job);
  void check_durable(const Job& job) const;
  void check_parts(const Job& job) const;

  Site& site_;
  const Job* latest_ = nullptr;  ///< The one job that may save.
  double latest_started_s_ = 0;
  std::vector<int> machines_;
  std::vector<std::vector<int>> history_;
  std::optional<SetId> confirmed_;
  std::set<SetId> ever_saved_;  ///< Reported, or found durable on most of a start's machines.
  std::set<int> harmed_;        ///< Since it was confirmed.
  /// Its parent, if the job had four or more machines.
  std::optional<SetId> parent_;
  std::optional<SetId> archived_;
  bool shared_healthy_ = true;
  std::set<std::string> damaged_;
  bool frames_may_be_missing_ = false;
  bool marked_ = false;
  const Job* last_launched_ = nullptr;
};

}  // namespace sbx::checkpoint::simulation
