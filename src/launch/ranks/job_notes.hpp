// A launcher's copy of the notes of pulse/job_notes.hpp.
#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "pulse/job_notes.hpp"

namespace sbx::launch {

/// A set that only grows, so nodes may hear a note in any order and any number of times.
class JobNotes {
 public:
  /// Returns whether any was new.
  bool add(std::span<const std::string> notes) {
    const std::size_t before = notes_.size();
    for (const std::string& note : notes) {
      if (note.size() <= pulse::kLongestNote && std::ranges::count(notes_, note) == 0)
        notes_.push_back(note);
    }
    return notes_.size() > before;
  }

  /// Adds what the ranks on this host have left since the last call.
  bool hear_ranks(const std::filesystem::path& roll) {
    const base::PrivatePath path(roll.native() + pulse::kNotesSuffix);
    std::error_code absent;
    const auto size = std::filesystem::file_size(path.get(), absent);
    if (absent || std::exchange(bytes_heard_, size) == size) return false;
    std::vector<std::string> lines;
    std::ifstream file(path.get());
    for (std::string line; std::getline(file, line) && !file.eof();) lines.push_back(line);
    return add(lines);
  }

  /// What each heartbeat repeats, for a member that has missed it or is new.
  [[nodiscard]] std::vector<std::string> latest() const { return last(8); }
  /// The value of `pulse::kNotesVariable`. The kernel allows one variable 128 KB.
  [[nodiscard]] std::string for_ranks() const { return fmt::to_string(fmt::join(last(1000), " ")); }

 private:
  [[nodiscard]] std::vector<std::string> last(std::ptrdiff_t count) const {
    return {notes_.end() - std::min(count, std::ssize(notes_)), notes_.end()};
  }

  std::uintmax_t bytes_heard_ = 0;
  std::vector<std::string> notes_;  ///< In the order of their arrival.
};

}  // namespace sbx::launch
