#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "store/format/records.hpp"
#include "stream/obstacle.hpp"

namespace sbx::stream {

/// A stream replaces its file at each start, so it must know that the file is its own. A note
/// beside the file says so. This is rank 0's. Each call returns what is wrong, or nothing. See
/// journal/streams.md.
class Ownership {
 public:
  /// `folder` is the output folder, or empty. Both paths are resolved.
  Ownership(std::filesystem::path file, const std::filesystem::path& folder);

  /// The checkpoint that was restored has this stream.
  void resume(const checkpoint::SeriesIndex& stored) { restored_ = stored.parts; }
  /// For a run that has a store. Any other is a new run in each start.
  void set_run(std::uint64_t run, bool has_stores_in_folder) {
    own_.run = run;
    has_stores_in_folder_ = has_stores_in_folder;
  }

  [[nodiscard]] Obstacle why_anothers() const;
  /// Call it before the file is replaced, so that no kill leaves the file without its note.
  [[nodiscard]] std::string note_begun() const { return write(own_); }
  [[nodiscard]] std::string note_whole(std::optional<checkpoint::SetId> last_part) const;

 private:
  [[nodiscard]] bool owns(const std::optional<checkpoint::StreamNote>& note) const;
  [[nodiscard]] std::string write(const checkpoint::StreamNote& note) const;

  std::filesystem::path file_;
  bool is_in_folder_;
  bool has_stores_in_folder_ = false;  ///< A copy of the folder then has the same run.
  checkpoint::StreamNote own_;
  std::optional<std::vector<checkpoint::SeriesIndex::Part>> restored_;
};

}  // namespace sbx::stream
