// Predicts a run from its solver and its machines. docs/plan.md gives its errors.
#pragma once

#include <cstdint>
#include <optional>

#include "constants.hpp"
#include "input/settings.hpp"

namespace sbx::cli {

/// A run file, and what another solver on that grid has in place of sbx-wave's.
struct Work {
  wave::Settings settings;
  int arrays = 2;           ///< That a checkpoint holds.
  int other_arrays = 2;     ///< Coefficients and work arrays, apart from sbx's own.
  double ffts = 2;          ///< A step, forward and backward. A Laplacian of any kind is two.
  bool needs_twin = false;  ///< Its energy does not balance, so its verdict takes many steps.
  std::int64_t frames = 0;  ///< Of one array each, in all series.
  double frame_bits = 2;    ///< A value.
};

/// The rates are for each rank.
struct Cluster {
  int machines = 0;
  int ranks = 0;
  std::optional<int> cores{};  ///< Of a machine, if its ranks have to share them.
  double link_mb_s = 0;
  double disk_mb_s = 100;
  double compute_ns = kComputeNs;
  std::optional<double> codec_ns{};  ///< In place of the way's.
  double message_us = kMessageUs;
  double latency_ms = kLatencyMs;
  std::optional<double> bits{};  ///< For each value sent, where a short run has measured them.
};

struct Forecast {
  int slabs = 0;
  double values = 0;  ///< That a rank sends to other machines in a step.
  double bits = 0;
  double memory_bytes = 0;  ///< For each rank, over an idle one's.
  double link_s = 0;        ///< A step's bytes on the link.
  double cpu_s = 0;         ///< A step's work on a core.
  double messages_s = 0;    ///< A step's messages, and its waits for the last of them.
  double step_s = 0;
  double checkpoint_bytes = 0;  ///< One copy.
  double save_s = 0;            ///< In the background.
  double series_bytes = 0;      ///< One copy.
  double checks_s = 0;
  double total_s = 0;
};

/// The link and the cores work at once for most of a step, but not at its turns.
double overlapped(double link_s, double work_s);
double looks_in(std::int64_t steps);
/// For each value, once the waves have filled their box.
double bits_of_a_filled_checkpoint(double tolerance,
                                   double of_a_restart = CheckpointOptions{}.tolerance);

Forecast forecast_raw(const Work& work, const Cluster& cluster);

/// With the run file's settings. Exchanges go raw where that is faster.
Forecast forecast_compressed(const Work& work, const Cluster& cluster);

}  // namespace sbx::cli
