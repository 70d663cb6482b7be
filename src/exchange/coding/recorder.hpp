// Writes down what a rank sent and delivered, so that a checker can hold a run against its
// promises. The format is in docs/formats/history.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>

#include "exchange/coding/frame.hpp"
#include "sbx/plan.hpp"

namespace sbx::exchange {

/// The frames of one exchange in one direction. Sums over ranks agree for the two directions.
struct Tally {
  /// Of consecutive ranks. Those between two groups can be checked with no other group's records.
  static constexpr int kGroups = 16;

  std::int64_t frames = 0;
  /// The sums of their checksums, modulo 2^64, by the peer's group.
  std::array<std::uint64_t, kGroups> digests{};

  void add(const Frame& frame, std::int64_t peer, int ranks) {
    ++frames;
    digests.at(peer * kGroups / ranks) += frame.checksum;
  }
  void add(const Tally& other) {
    frames += other.frames;
    for (int group = 0; group < kGroups; ++group) digests.at(group) += other.digests.at(group);
  }
};

/// How much is recorded.
struct Detail {
  std::uint64_t window = 1;        ///< This many exchanges of a plan share one line of digests.
  std::uint64_t values_every = 0;  ///< Every such exchange of a plan has its values; 0 means none.
  std::uint64_t sample = 1;        ///< Of those, one chunk in this many.
};

class Recorder {
 public:
  /// Null unless `SBX_HISTORY` names a folder.
  /// It is off since it writes a record of each exchange. Set it to hold a run to its promises
  /// afterwards. See journal/promise-check.md.
  static std::unique_ptr<Recorder> from_environment(int rank);
  Recorder(std::filesystem::path folder, int rank, const Detail& detail);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  /// Writes the windows that are still open.
  ~Recorder();

  /// Records a chunk of the client's array: before it is sent, or after it was delivered.
  void chunk(const Identity& identity, const Frame& frame, const std::byte* array,
             const Block& block, int value_bytes);
  /// Records that an exchange is finished on this rank.
  void exchange(const Identity& identity, const Tally& sent, const Tally& delivered);
  /// Records that nothing of the plan's last exchange was used.
  void withdraw(std::uint64_t plan);

 private:
  struct Window {
    Identity last;
    std::uint64_t exchanges = 0;
    Tally sent;
    Tally delivered;
  };

  void write_window(const Window& window);
  void close_windows();
  void open_files(std::uint64_t incarnation);
  void write_line(const std::string& line);

  std::map<std::uint64_t, std::uint64_t> last_sequences_;  ///< By plan.
  std::filesystem::path folder_;
  int rank_;
  Detail detail_;
  std::map<std::uint64_t, Window> windows_;  ///< The open ones, by plan.
  std::uint64_t incarnation_ = 0;
  std::ofstream lines_;
  std::ofstream values_;
};

}  // namespace sbx::exchange
