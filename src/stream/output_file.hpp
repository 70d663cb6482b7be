#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/disk_work.hpp"
#include "stream/handover.hpp"
#include "stream/obstacle.hpp"

namespace sbx::stream {

/// A stream's file, on rank 0. A start goes on in the old one if a `Handover` allows that.
/// Otherwise it makes a new one and renames it over the old, so an earlier start that was only
/// paused writes on into a file that has no name.
///
/// No call throws, since the other ranks are in collective calls meanwhile. Ask for `failure`.
class OutputFile {
 public:
  /// The steps' bytes begin at `header_bytes`.
  OutputFile(std::filesystem::path path, std::int64_t header_bytes);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  /// Why no such file could be made, if that is plain already. It makes the folder.
  static Obstacle why_unwritable(const std::filesystem::path& path);

  /// Takes the first bytes of the steps from the old file. Returns whether they have that
  /// checksum.
  bool take_over(std::int64_t size, std::uint64_t expected);
  /// Whether `take_over` has left some of them unread.
  [[nodiscard]] bool has_unread_blocks() const { return unread_blocks_ > 0; }
  /// Reads those, once the file is published. Returns whether the disk has changed or lost any.
  [[nodiscard]] bool finds_rot() const;
  /// Replaces the old file. With `hands_over`, the next start may go on in this one.
  void publish(bool hands_over);
  void write(std::int64_t offset, std::span<const std::byte> bytes);
  /// Of the first bytes of the steps. It reads only what the last call has not, so `size` must not
  /// fall. It syncs them too.
  std::uint64_t checksum(std::int64_t size);
  /// Call it after a run of writes and checksums, for the next start's sake.
  void rest();
  /// Makes it durable, and fails if it has lost its name.
  void sync();

  /// The first, or nothing.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  /// Notes `errno` unless the call has succeeded. Returns whether all have so far.
  bool check(bool has_succeeded, const char* verb);
  bool go_on_in_old_file(std::int64_t size, std::uint64_t expected);
  void publish_in_old_file();
  void publish_new_file();

  std::filesystem::path path_;
  std::filesystem::path draft_;  ///< Empty once it is published.
  std::int64_t header_bytes_;
  bool replaces_ = false;
  int descriptor_ = -1;
  PacedWriter writer_;
  int old_ = -1;  ///< If the file goes on in that, until it is published.
  std::int64_t old_end_ = 0;
  std::vector<std::uint64_t> sums_;  ///< Up to each whole block.
  std::int64_t synced_size_ = 0;     ///< Of the steps' bytes.
  std::int64_t unread_blocks_ = 0;
  Handover handover_;
  bool has_durable_name_ = false;
  std::string failure_;
};

}  // namespace sbx::stream
