#pragma once

#include <optional>
#include <set>
#include <string>

#include "checkpoint/checkpointer.hpp"
#include "run/health/benchmark.hpp"
#include "run/observer.hpp"

namespace sbx::run::health {

/// Names a slow machine. Under `sbx node` it also has the run save and change machines when that
/// pays: to leave a slow one out, or to take idle ones back.
class Monitor final : public Observer {
 public:
  Monitor(const comm::Communicator& comm, checkpoint::Checkpointer& checkpointer,
          const CheckpointOptions& options);

  void begin(std::int64_t steps_done) override;
  void after_step(const Standing& standing) override;

 private:
  void look_for_straggler(std::int64_t step, std::int64_t steps_left);
  void migrate(std::int64_t step, const std::string& reason);
  /// These two are collective.
  Benchmark& benchmark();
  Prospect prospect(std::int64_t steps_left);

  const comm::Communicator& comm_;
  checkpoint::Checkpointer& checkpointer_;
  bool may_migrate_;
  int copies_;
  checkpoint::Pace pace_;
  Policy policy_;
  std::optional<Benchmark> benchmark_;
  std::set<int> named_;
  double start_up_s_ = 0;
  bool migrating_ = false;
};

}  // namespace sbx::run::health
