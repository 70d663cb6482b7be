// How a file that may outlast the time between two faults is written. See
// journal/output-in-turns.md.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "file.hpp"
#include "sbx/run.hpp"
#include "stopwatch.hpp"

namespace wave {

/// A file that grows from front to back, over any number of starts. A note beside it says how much
/// of it is durable. Its path must name its content: a start that was replaced may wake and write
/// on, which is harmless only because it writes the same bytes in the same places.
class Draft {
 public:
  /// In `--out`.
  static constexpr const char* kFolder = ".progress";
  static constexpr const char* kNoteSuffix = ".note";
  /// Names what this release makes of the data of `origin`.
  static std::string key_of(const std::string& origin);

  /// Goes on from the note, or begins anew if that does not hold.
  explicit Draft(std::filesystem::path path);

  [[nodiscard]] std::int64_t size() const { return note_.size; }
  /// A number of the writer's own, which is noted too.
  double& memo() { return note_.memo; }
  /// Begins an empty draft, or corrects the first bytes of another.
  void put_head(std::string_view head);
  void append(std::span<const std::byte> bytes);
  /// The next start goes on from here.
  void commit();
  /// Makes it durable, and renames it.
  void finish(const std::filesystem::path& target);
  /// `proof_of` the finished file, which need not be read again for that.
  [[nodiscard]] std::string proof(const std::filesystem::path& path) const;

 private:
  struct Note {
    std::int64_t size = 0;
    std::int64_t digested = 0;  ///< Whole windows of `File::digest`.
    std::uint64_t digest = 0;
    double memo = 0;
    std::uint64_t beginner = 0;  ///< A random number of the process that began the file.
    std::uint64_t checksum = 0;
  };

  static Note take_up(const std::filesystem::path& path);
  void require_at(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  Note note_;
  File file_;
  std::uint64_t whole_digest_ = 0;
};

/// How much to write between two commits. A fault costs the batch under way, and each batch costs a
/// sync and some round trips. So a batch takes a 64th of the time that this start has lasted, but
/// three times what the quickest took.
class Pace {
 public:
  Pace(const Stopwatch& since_start, std::int64_t first_bytes)
      : since_start_(since_start), bytes_(first_bytes) {}

  [[nodiscard]] std::int64_t batch_bytes() const { return bytes_; }
  /// How long ranks write before they meet, and may end their turn. A slow disk must not add to it.
  [[nodiscard]] double round_s() const { return 2 * by_age_s(); }
  void note(std::int64_t bytes, double seconds);

 private:
  [[nodiscard]] double by_age_s() const;
  [[nodiscard]] double batch_s() const;

  const Stopwatch& since_start_;
  std::int64_t bytes_;
  double least_s_ = HUGE_VAL;
};

/// Asked between batches: whether to write on now. It is collective.
using GoesOn = std::function<bool()>;

/// For a run that has ended.
inline GoesOn until_a_stop(sbx::Run& run) {
  return [&run] {
    run.heed_stop();
    return true;
  };
}

}  // namespace wave
