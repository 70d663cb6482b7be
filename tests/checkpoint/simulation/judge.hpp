#pragma once

#include <limits>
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
  /// With no fault or other job left: the next start must get as far as any saved checkpoint that
  /// is whole on these machines, of whichever branch.
  void owe_furthest(const std::vector<int>& machines);
  /// A file has a damaged copy, which nobody need notice during that many saves.
  void damaged(const std::string& name, int saves = std::numeric_limits<int>::max()) {
    grace_[name] = {saves, 1};
  }
  /// The same for all of its copies.
  void ruined(const std::string& name, int saves = std::numeric_limits<int>::max()) {
    grace_[name] = {saves, 0};
  }
  /// From now on, a job may lack the frames that only absent machines hold.
  void allow_missing_frames() { frames_may_be_missing_ = true; }

  using Copies = std::map<std::string, std::size_t>;
  /// For the part's list and each of its pieces, by name: the good copies on these machines.
  Copies good_copies(const SetId& part, const std::vector<int>& machines) const;
  /// The same for every piece and list that the manifest names.
  Copies good_copies(const Manifest& manifest, const std::vector<int>& machines) const;
  /// The job's machines, without those whose disks have broken down. One that did so after it
  /// took the newest manifest still counts, since the job cannot know.
  std::vector<int> working(const Job& job) const;
  bool is_readable(const SetId& part, const std::vector<int>& machines) const;

  void started(const Job& job) override;
  void saved(const Job& job, double begun_s) override;
  void recalled(const Job& job, const SetId& part, bool found) override;
  void archived(const Job& job) override;
  void finished(const Job& job) override;
  void refused(const Job& job, const Error& error) override;

  /// The machines of the latest incarnation that started.
  const std::vector<int>& machines() const { return machines_; }
  /// Those of every incarnation that started.
  const std::vector<std::vector<int>>& history() const { return history_; }

 private:
  /// For so many more saves, a file need have only so many good copies.
  struct Grace {
    int saves = 0;
    std::size_t copies = 0;
  };

  /// What a start of `job` must at least restore.
  std::set<SetId> owed_to(const Job& job) const;
  void confirm(const Job& job);
  void check_durable(const Job& job) const;
  void check_racks(const Job& job) const;
  void check_parts(const Job& job, const std::vector<int>& disks) const;
  Copies good_copies(const PieceSet& set, const std::vector<int>& machines) const;
  std::size_t least(const std::string& name, std::size_t promised) const;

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
  std::optional<SetId> furthest_;
  int copies_ = 2;       ///< Of the confirmed checkpoint.
  bool is_calm_ = true;  ///< No disk has ever been harmed.
  bool shared_healthy_ = true;
  std::map<std::string, Grace> grace_;
  bool frames_may_be_missing_ = false;
  bool marked_ = false;
  const Job* last_launched_ = nullptr;
};

}  // namespace sbx::checkpoint::simulation
