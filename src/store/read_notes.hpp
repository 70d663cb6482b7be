// How far a launcher's job has got with its last test of the archives, so that a restart goes on
// from there. See journal/the-last-test-goes-on.md.
#pragma once

#include <functional>
#include <map>

#include "base/stopwatch.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {

/// One machine's notes on one run's archive. They count only in the job that wrote them, and only
/// for files whose size and times are the same.
class ReadNotes {
 public:
  /// It calls `on_noted` after each note. `own` must outlive this.
  ReadNotes(const Store& own, std::string job, std::function<void()> on_noted);
  ReadNotes(const ReadNotes&) = delete;
  ReadNotes& operator=(const ReadNotes&) = delete;
  ~ReadNotes();

  /// Reads what this job has not yet read of the piece, and adds those bytes to `read_bytes`.
  /// Returns whether it is the listed one. `folder` is where the archive now has its files.
  bool is_sound(const Store& archive, const Path& folder, const PieceId& id,
                const PieceEntry& entry, std::int64_t& read_bytes);

 private:
  void store();

  const Store* own_;
  std::string head_;
  std::function<void()> on_noted_;
  std::map<std::uint64_t, Digest> read_;  ///< By a digest of each file's name, size and times.
  std::map<std::uint64_t, Digest> unstored_;
  bool is_of_this_job_ = false;  ///< The stored file.
  base::Stopwatch since_stored_;
};

}  // namespace sbx::checkpoint
