// The large files that pass through the root: the traces, and a snapshot that is one file.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "output/draft.hpp"
#include "output/folder.hpp"
#include "team.hpp"

namespace wave {

/// A head, and then lines of one length. No byte may depend on how the lines are batched.
struct RootFile {
  /// The root asks before the first line and after the last. Its length must stay.
  std::function<std::string(Draft&)> head;
  std::int64_t lines = 0;
  std::int64_t line_bytes = 0;  ///< Only the root's counts.
  /// Appends one to `count` lines from `first` on, and returns how many. Only the root has a draft.
  /// Collective.
  std::function<std::int64_t(std::int64_t first, std::int64_t count, Draft*)> append;
  bool is_new = false;  ///< No earlier draft counts.
};

class RootFiles {
 public:
  /// Only the root has a `folder`.
  RootFiles(const Team& team, const OutputFolder* folder, const Stopwatch& since_start)
      : team_(team), folder_(folder), pace_(since_start, kFirstBatchBytes) {}

  /// Goes on with the draft of `name` from `origin`, and returns whether it is published.
  /// Collective.
  bool write(const std::string& name, const std::string& origin, const RootFile& file,
             const GoesOn& goes_on);

 private:
  static constexpr std::int64_t kFirstBatchBytes = 64 << 10;

  const Team& team_;
  const OutputFolder* folder_;
  Pace pace_;
};

}  // namespace wave
