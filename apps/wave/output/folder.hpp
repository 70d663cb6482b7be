#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "output/draft.hpp"
#include "output/receipts.hpp"
#include "team.hpp"

namespace wave {

/// `--out`, as rank 0 writes to it. A file is written in a staging folder of this start's own, and
/// then renamed into place, so it is never seen half written. The next start removes the staging
/// folder, so a paused rank that wakes after it was replaced can publish nothing.
class OutputFolder {
 public:
  static constexpr std::string_view kSuperseded = "superseded";
  static constexpr const char* kSummary = "summary.json";
  static constexpr const char* kNote = "UNFINISHED.txt";

  /// Call this before `Run::restore`, and `fence_earlier_starts` after it. A start that was
  /// overtaken in between then cannot fence its successor, which it has never seen.
  explicit OutputFolder(std::filesystem::path folder);
  OutputFolder(const OutputFolder&) = delete;
  OutputFolder& operator=(const OutputFolder&) = delete;
  ~OutputFolder();

  void fence_earlier_starts();
  /// Leaves a note that the files are not final. It stays on a machine that is lost, so that
  /// nobody takes that one's files for the results.
  void mark_unfinished() const;
  void mark_finished() const;
  /// A name that no other start has.
  [[nodiscard]] const std::string& start() const { return start_; }
  /// Whether this machine's `folder` is the one in which that `start` writes.
  static bool is_in_use_by(const std::filesystem::path& folder, const std::string& start);
  /// Whether a later start has fenced this one.
  [[nodiscard]] bool taken_over() const;

  /// Where to write `name`, before `publish`.
  [[nodiscard]] std::filesystem::path staged(const std::string& name) const {
    return staging_ / name;
  }
  /// The file must still be open: NFS reports a failed write only once, to `close` if that is
  /// first. With an `origin`, which names the content, the file gets a receipt.
  void publish(const std::string& name, const std::string& origin = "") const;
  void write(const std::string& name, std::string_view content,
             const std::string& origin = "") const;
  /// Where a large file is written, over as many starts as it takes. The drafts of `name` from
  /// other origins are deleted, and with `is_new` all are.
  [[nodiscard]] std::filesystem::path draft_of(const std::string& name, const std::string& origin,
                                               bool is_new) const;
  void publish(Draft& draft, const std::string& name, const std::string& origin) const;
  /// Deletes the files of the drafts that are `stale`. A start that was fenced can delete none.
  void drop_drafts(const std::function<bool(const std::string&)>& stale) const;
  [[nodiscard]] const Receipts& receipts() const { return receipts_; }

  /// Moves the files whose names are `stale` into the subfolder `kSuperseded`, and counts them.
  /// They pass through the staging folder, so a start that was fenced can move none.
  std::size_t set_aside(const std::function<bool(const std::string&)>& stale) const;

 private:
  std::filesystem::path folder_;
  Receipts receipts_;
  std::string start_;
  std::filesystem::path staging_;
  std::vector<std::filesystem::path> earlier_;
};

/// `Receipts::has` for the root, which alone has a `folder`. Collective.
inline bool has_receipt(const Team& team, const OutputFolder* folder, const std::string& name,
                        const std::string& origin) {
  return team.max(folder != nullptr && folder->receipts().has(name, origin) ? 1 : 0) > 0;
}

/// The summary that an earlier start left in `--out` on a machine that is no longer rank 0's.
class OldSummary {
 public:
  /// Call this before `Run::restore`, so that a start which is replaced later cannot take its
  /// successor's summary for the old one.
  explicit OldSummary(std::filesystem::path folder, const char* name = OutputFolder::kSummary);

  /// Call this once rank 0 has set its own aside, which may be the same file.
  void set_aside();

 private:
  [[nodiscard]] std::optional<std::uint64_t> stamp() const;

  std::filesystem::path folder_;
  const char* name_;
  std::optional<std::uint64_t> found_;
};

}  // namespace wave
