#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "input/table.hpp"
#include "input/wavelet_file.hpp"
#include "model/model.hpp"
#include "problem.hpp"
#include "sbx/decomposition.hpp"
#include "sbx/options.hpp"

namespace wave {

/// How the Laplacian is worked out. `edges` and `fft_edges` send a third of the bytes, and a step
/// at 25 MB/s takes two thirds of the time. They are off because no block then crosses within a
/// declared bound. Choose one wherever only the run's tolerance matters. See journal/edge-modes.md
/// and journal/each-block-once.md.
enum class LaplacianKind { fft, transposes, edges, fft_edges };

/// Digests that stay the same over a launcher's restarts. Both are empty under any other launcher.
struct JobInputs {
  std::string command;
  std::string files;
};

/// A run file, checked. docs/wave.md describes the keys.
struct Settings {
  Problem problem;
  std::optional<Source> wavelet;  ///< What all sources fire, if they have none of their own.
  /// `Acquisition` reads these into the problem.
  std::optional<WaveletFile> wavelet_file;
  std::optional<TableFile> shots_file;
  std::optional<TableFile> receivers_file;
  bool was_nearest_up_to_0_5 = false;  ///< Their default for `positions`, with no tables.
  /// It is the same however the run file's path is spelled.
  std::string archive_as_written;
  Model model;
  Index3 model_grid{};  ///< The model repeats from there on, if that is less than the grid.
  std::int64_t steps = 0;
  std::int64_t snapshot_every_steps = 0;  ///< 0: none.
  std::optional<double> snapshot_bound;   ///< With it, all but the last are only a series of `u`.
  double snapshot_file_limit_gb = 16;     ///< A larger snapshot is written in parts.
  double memory_factor = 1.5;
  LaplacianKind laplacian = LaplacianKind::transposes;
  sbx::DecompositionOptions layout;
  sbx::Options options;  ///< Without what depends on the model, the rank or `--out`.
  JobInputs job_inputs;  ///< On the root.
  std::string dt_label;  ///< Where `dt_s` was given, since only the model can show it unstable.

  [[nodiscard]] bool lossy() const {
    return options.compress == sbx::Compress::automatic ||
           options.compress == sbx::Compress::always || is_at_round_off();
  }
  [[nodiscard]] bool is_at_round_off() const {
    return options.compress == sbx::Compress::round_off;
  }
  /// Whether it is `lossy`, and its tolerance leaves room beside the round-off.
  [[nodiscard]] bool may_lose() const;
  [[nodiscard]] bool exchanges_may_lose() const { return may_lose() && options.block_bound != 0.0; }
};

/// `refuse` gets the end of a sentence on a position that cannot be, and must throw.
Point locate(const Vector3& position_m, const Problem& problem,
             const std::function<void(const std::string&)>& refuse);

/// Under `--out`, and under the archive.
inline std::string folder_of_shot(std::int64_t shot) { return fmt::format("shot_{:04}", shot); }

/// The text of a run file of up to 64 MiB.
std::string read_run_file(const std::filesystem::path& path);

/// Whether two run files have the same keys and values. Throws if the first is no TOML.
bool say_the_same(std::string_view text, std::string_view other, const std::filesystem::path& path);

/// `path` names the file in messages, and anchors relative paths. No file is opened.
/// `rest` gets a run file that says the same with no overrides, but has no receivers.
Settings parse_settings(std::string_view text, const std::filesystem::path& path,
                        const std::vector<std::string>& overrides, std::string* rest = nullptr);

}  // namespace wave
