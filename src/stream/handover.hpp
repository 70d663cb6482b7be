#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

namespace sbx::stream {

/// A note beside a stream's file, by which the next start on this host goes on in that file without
/// copying or reading it. It is never synced, since it holds only until the host boots. No failure
/// of it is an error: the next start then copies. See journal/bugs/restart-copies-a-stream.md.
class Handover {
 public:
  Handover(const std::filesystem::path& stream, std::int64_t header_bytes);
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;
  ~Handover();

  /// The checksums up to each whole block in the first `size` bytes of the steps. Nothing unless
  /// those were synced, the open `file` is as its last writer left it, and no other process has it
  /// open.
  [[nodiscard]] std::optional<std::vector<std::uint64_t>> read(int file, std::int64_t size,
                                                               std::int64_t blocks) const;

  /// Replaces the note. From here on, put each run of changes to the file between the next two.
  void begin();
  void before_change(int file);
  void after_change(int file, std::int64_t synced_size, std::span<const std::uint64_t> sums);

 private:
  [[nodiscard]] std::uint64_t stamp_of(int file) const;
  void end();

  std::filesystem::path path_;
  std::int64_t header_bytes_;
  int note_ = -1;
  std::optional<std::uint64_t> stamp_;  ///< Nothing during a change.
  std::size_t noted_sums_ = 0;
};

}  // namespace sbx::stream
