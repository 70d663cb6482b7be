// Whole histories: jobs that start, save and die one after another, or at the same time.
#pragma once

#include <list>
#include <set>

#include "judge.hpp"

namespace sbx::checkpoint::simulation {

enum class Crash : std::uint8_t { kill, power_of_one, power_of_all };

/// Its methods throw `Violation`.
class Schedule {
 public:
  Schedule(std::uint64_t seed, int machines, int spares, Bug bug = Bug::none);

  Site& site() { return site_; }
  Judge& judge() { return judge_; }
  /// What `launch` starts; change it between launches.
  JobPlan plan;
  double slow_rate = 0;         ///< Of each disk, whenever disks are harmed.
  bool changes_copies = false;  ///< Each random job asks for one, two or three.

  Job& launch();
  /// Launches a job and waits for its end.
  Job& run();
  void await(Job& job);

  /// Calls `fault` with the machine, just before the job's system call of that number.
  void at_call(Job& job, int number, std::function<void(int machine)> fault);
  void crash(Crash kind, int machine);
  void wipe(int machine);

  /// A few jobs under random faults, then one under none, which must save and tidy up.
  void run_random();

 private:
  bool remembers_the_run(const std::vector<int>& machines) const;
  void choose_machines();
  void harm_disks();
  void harm_network();
  void heal();
  void run_faulty_job();
  void run_split();
  void run_last_job();

  Site site_;
  Judge judge_;
  std::list<Job> jobs_;
  std::int64_t votes_ = 0;
  int data_losses_ = 0;
  std::set<int> lost_data_;
  std::set<int> filled_when_new_;
  bool has_rotted_ = false;
};

/// What was violated and how it came to that, or nothing.
std::string verdict(Schedule& schedule, const std::function<void()>& history);

}  // namespace sbx::checkpoint::simulation
