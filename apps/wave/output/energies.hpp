#pragma once

#include <cstdint>
#include <vector>

#include "output/folder.hpp"
#include "physics/step_energies.hpp"
#include "sbx/state.hpp"
#include "team.hpp"

namespace wave {

/// The rows of energy.csv. Each rank keeps its shares, which are summed once, at the end.
class Energies {
 public:
  static constexpr std::int64_t kEverySteps = 50;

  /// For `Run::protect`. The item also has the last `steps`.
  sbx::Bytes checkpointed(StepEnergies& steps);

  void record(std::int64_t steps_done, double share);

  /// The last record must be that of `steps`. Only the root has a `folder`. Collective.
  void write(const Team& team, const OutputFolder* folder, std::int64_t steps,
             const std::string& origin) const;

 private:
  std::vector<double> rows_;
  double latest_ = 0;
};

}  // namespace wave
