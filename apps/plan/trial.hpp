// What a short run of any program has measured, by the events in its stores.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "sbx/box.hpp"

namespace sbx::cli {

/// What the plan scales by.
struct Size {
  Index3 grid{};
  std::int64_t steps = 0;
  int machines = 0;
  int ranks = 0;
  double link_bytes_per_s = 0;  ///< For each rank. 0 if nothing has crossed a link.
};

/// It is of the first pass. A restart's checks and repeated steps are left out.
struct Trial {
  std::filesystem::path folder;
  Size size;
  double tolerance = 0;

  double step_s = 0;        ///< The median of the last quarter.
  double early_step_s = 0;  ///< The mean of all the medians.
  double unevenness = 1;    ///< The steps' whole time, with their output, over their medians'.
  double bytes_sent = 0;    ///< In a late step, between machines, by all ranks.
  double bytes_raw = 0;

  double start_s = 0;
  double checks_s = 0;
  double sweep_share = 0;  ///< Of the checks: the part that grows with the steps.
  double looks_s = 0;
  double save_s = 0;  ///< For which one save holds the steps.
  double audit_s = 0;
  double verdict_s = 0;
  bool has_long_verdict = false;
  bool lacks_proof = false;  ///< It is lossy, and has ended or started over before its verdict.
  double finish_s = 0;

  bool is_lossy = false;
  bool rounds_checkpoints = false;
  std::vector<Index3> arrays{};  ///< The grids of the state's, if a checkpoint is at hand.
  int value_bytes = 4;
  double state_bytes = 0;       ///< Raw.
  double checkpoint_bytes = 0;  ///< The largest that was rounded, or 0.
  double result_bytes = 0;      ///< The largest that was not, or 0.
};

/// `folder` is a run's output folder or holds its stores, which may also be among `stores`, or
/// beside it. Throws `Exit::bad_input` if that is no trial.
Trial read_trial(const std::filesystem::path& folder, std::vector<std::filesystem::path> stores);

}  // namespace sbx::cli
