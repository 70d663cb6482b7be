#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <string>

namespace sbx {

enum class Compress {
  automatic,  ///< Between machines, where that is faster than raw.
  always,     ///< Every block between ranks. Two such runs give identical bits.
  lossless,   ///< Bit-exact, checkpoints included.
  off,        ///< Raw, checkpoints included.
  /// Each smooth float operator of `Fft` and `Derivatives` stays within twice an FFT's round-off,
  /// with no test steps: 3 times as quick with a PML. It is off since THE WHOLE RUN HAS NO BOUND.
  /// Choose it on a slow link, if the bound costs too much or fails. See journal/round-off.md.
  round_off,
};

struct CheckpointOptions {
  /// The run's output folder. Empty, with no `SBX_STORE` set, means that nothing is stored.
  /// A machine's store is `SBX_STORE`, or else a folder for that machine in here.
  std::filesystem::path folder{};
  /// Names the problem. A store with another fingerprint is refused.
  std::string fingerprint{};
  double every_s = 600;             ///< 0: not by the clock.
  std::int64_t every_steps = 0;     ///< 0: not by the step.
  double tolerance = 1e-4;          ///< The most that one restart may add, in the energy norm.
  int copies = 2;                   ///< Machines that hold each piece.
  std::filesystem::path archive{};  ///< A folder on a shared file system, or empty.
  double wall_time_limit_s = 0;     ///< Save and stop with `Exit::run_again` by then. 0: never.
  /// Says what the steps keep, such as "a snapshot every 100 steps". If it is not empty, a new
  /// output folder goes on only from a run that gave the same text.
  std::string results{};
};

/// The same on every rank, except for `memory_bytes`.
struct Options {
  double tolerance = 1e-3;  ///< The whole run's error in the energy norm, against the peak energy.
  std::int64_t steps = 0;   ///< The error budget is spread over this many steps.
  /// The least that a step's rounding is taken to add, in the energy norm and in units of the
  /// type's round-off. sbx measures it too, so this only spares a run that will round far more
  /// later a second pass.
  double round_off = 8;
  /// Exchanges add only this share of the error energy that they may. Unlike a lower tolerance, it
  /// never makes a run lossless.
  double noise_share = 1;
  Compress compress = Compress::automatic;
  /// A cap on each exchanged value's absolute error. 0 makes every block bit-exact.
  std::optional<double> block_bound{};
  /// Encoding time for one exchange, after which the rest is compressed less or not at all.
  /// Default: under `automatic` the time that raw bytes take on the link, and otherwise none.
  std::optional<double> time_budget_s{};
  /// What this rank may spend on compression. Default: twice the protected state, or the four
  /// largest arrays that its plans send if that is more, and 5 MB besides.
  std::optional<std::int64_t> memory_bytes{};
  CheckpointOptions checkpoint{};
  /// In an absorbing run, the tolerance follows the energy down to so many dB under its peak.
  /// Default: 60 with `float`, and 80 with only `double`. 0 sends fewer bytes.
  std::optional<double> fading_db{};
  std::FILE* progress = stderr;  ///< Where rank 0 prints the progress line. Null: nowhere.
  /// Declares that every step is the same and gives no error energy. It skips the verdict,
  /// and the sweep of the steps only compares what they send.
  /// Each may take as many steps as the run. It is off since a false claim is unseen. Turn it on
  /// only for a scheme that you have proved. See journal/verdict.md.
  bool validated = false;
  /// If over 0, it takes the place of `tolerance`: each exchanged block's rms error is at most this
  /// share of its own rms, and THE WHOLE RUN HAS NO BOUND. That is why it is off. Set it to
  /// compress a nonlinear solver, which is otherwise exact. See journal/a-bound-on-each-block.md.
  double block_tolerance = 0;
};

}  // namespace sbx
