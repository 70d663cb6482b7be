// Predicts a run from trials of the same program. journal/plans-from-trials.md gives the model.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sbx/options.hpp"
#include "trial.hpp"

namespace sbx::cli {

struct Target {
  Size size;  ///< With no link, each machine has the one that a trial's had.
  CheckpointOptions checkpoint;
  std::optional<int> cores{};  ///< Of a machine, here and in the trials, if its ranks share them.
};

struct Prediction {
  double step_s = 0;  ///< A late one's median.
  double link_s = 0;  ///< What its bytes need.
  double start_s = 0;
  double checks_s = 0;
  double steps_s = 0;
  double looks_s = 0;
  double saves_s = 0;
  double audit_s = 0;
  double verdict_s = 0;
  double finish_s = 0;
  double total_s = 0;
  double checkpoint_bytes = 0;  ///< One copy of the largest that the steps save.
  double result_bytes = 0;      ///< One copy of the last, which is lossless.
  std::vector<std::string> doubts{};
};

Prediction predict(std::span<const Trial> trials, const Target& target);

}  // namespace sbx::cli
