// What a checkpoint holds of the runs that came before its own. See journal/one-result-id.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/checksum.hpp"

namespace sbx::run {

/// One pass of the run in one store.
struct Pass {
  std::uint64_t run = 0;
  std::int64_t steps_given_up = 0;
  friend bool operator==(const Pass&, const Pass&) = default;
  static auto fields(auto& s) { return std::tie(s.run, s.steps_given_up); }
};

/// Names a finished run's results. Any step that is taken anew gives them another id.
struct ResultId {
  Pass pass{};
  std::optional<std::int64_t> steps{};  ///< An upgraded record may not say.
  std::int64_t start = 0;               ///< See `Leeway::stepped_in`.
  static auto fields(auto& s) { return std::tie(s.pass, s.steps, s.start); }
};

/// A kept array of a finished run, as it was read. See run/late_arrays.hpp.
struct KeptValues {
  std::uint64_t store = 0;
  std::string name{};          ///< If it is empty, an earlier release may have read any.
  std::vector<double> sums{};  ///< Empty while the array is as that run's steps have left it.
  static auto fields(auto& s) { return std::tie(s.store, s.name, s.sums); }
};

/// Release 0.6 knew most runs of a long list only by an `old_pass_id`. That is then in `store`, and
/// the result has no pass.
struct UpstreamRun {
  std::uint64_t store = 0;   ///< One entry with 0 stands for all runs that save nothing.
  std::uint64_t folder = 0;  ///< A `digest_of_folder`.
  ResultId result{};
  bool is_read = false;  ///< The steps have read its frames or kept arrays.
  /// It ended on another thread after the restore, or the user has let a start leave it out.
  bool may_be_absent = false;
  /// One number of its problem's `Outline`, or 0. It only tells a restart that two problems differ.
  /// The runs that save nothing have the steps of those with a folder here.
  double trait = 0;
  static auto fields(auto& s) {
    return std::tie(s.store, s.folder, s.result, s.is_read, s.may_be_absent, s.trait);
  }
};

struct UpstreamRecord {
  std::vector<UpstreamRun> runs{};
  /// The list may lack runs whose last step was saved in this format or an earlier one.
  std::uint8_t unlisted_format = 0;
  std::int64_t job_ranks = 0;
  /// A digest of what the lossy runs that save nothing had ended with.
  std::uint64_t unsaved_noise = 0;
  /// The rest are in a later section.
  std::optional<std::vector<KeptValues>> arrays{};  ///< That were read. None before 0.8.
  std::uint64_t old_pass_id = 0;                    ///< What 0.6 called this run's own pass, or 0.
  /// How often a restart has started over since an earlier run had taken the place of another.
  std::int64_t swaps = 0;
  static auto fields(auto& s) {
    return std::tie(s.runs, s.unlisted_format, s.job_ranks, s.unsaved_noise);
  }
};

/// `folder` is absolute, or empty.
inline std::uint64_t digest_of_folder(const std::filesystem::path& folder) {
  const std::string text = (folder / "").lexically_normal().string() + ' ';
  return folder.empty() ? 0 : base::checksum(std::as_bytes(std::span(text)));
}

}  // namespace sbx::run
