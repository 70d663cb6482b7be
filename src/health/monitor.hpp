#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/stopwatch.hpp"
#include "checkpoint/checkpointer.hpp"
#include "comm/late_sum.hpp"
#include "health/benchmark.hpp"
#include "health/earlier_runs.hpp"
#include "record/observer.hpp"
#include "seating/watcher.hpp"

namespace sbx::run::health {

/// Names a slow machine. Under `sbx node` it also has the run save and change machines when that
/// pays: to leave slow ones out, to cut the boxes anew, or to take idle ones back.
class Monitor final : public Observer {
 public:
  Monitor(const comm::Communicator& comm, checkpoint::Checkpointer& checkpointer,
          const Options& options);
  Monitor(const Monitor&) = delete;
  Monitor& operator=(const Monitor&) = delete;
  ~Monitor() override;

  void begin(std::int64_t steps_done) override;
  void after_step(const Standing& standing) override;
  void finish(const Standing& standing) override;
  /// After each test step of an audit or a verdict that a save would keep. `step` is the last real
  /// one, and `taken` counts the test steps since a real one or a save.
  void after_test_step(std::int64_t step, std::int64_t taken, std::int64_t steps_left);

 private:
  void look_for_straggler(std::int64_t step, std::int64_t steps_left);
  void drop_if_it_pays(std::int64_t step, const Straggler& straggler, const Prospect& rest);
  /// Tells the launcher, for whenever it next restarts the job. Not collective.
  void list_slow_machines(const seating::Watcher& watcher) const;
  void watch_seats(std::int64_t step, std::int64_t steps_left);
  /// `leave` is called on those of the machines that the checkpoint can do without.
  void migrate(std::int64_t step, const std::string& reason, std::span<const int> leaving = {},
               const std::function<void()>& leave = {});
  /// Each save asks whether any rank has an offer of more machines, and the next step acts on it.
  void grow_if_it_pays(std::int64_t step, std::int64_t steps_left);
  Benchmark& benchmark();
  Prospect prospect(std::int64_t steps_left);

  const comm::Communicator& comm_;
  checkpoint::Checkpointer& checkpointer_;
  bool may_migrate_;
  bool may_reseat_;
  int copies_;
  checkpoint::Pace pace_;
  Policy policy_;
  std::optional<Benchmark> benchmark_;
  std::optional<seating::Watcher> watcher_;
  std::optional<comm::LateSum> offers_to_grow_;
  std::set<int> named_;
  base::Stopwatch test_watch_;
  std::int64_t timed_from_ = 0;  ///< The test step at which that began.
  std::int64_t listed_at_save_ = 0;
  double start_up_s_ = 0;
  double made_at_s_ = 0;
  double between_runs_s_ = 0;  ///< A restart may repeat what the program did there.
  EarlierRuns earlier_;
  bool migrating_ = false;
};

}  // namespace sbx::run::health
