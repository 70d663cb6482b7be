#include "verify/energy/setbacks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <set>
#include <string>

#include "base/checksum.hpp"
#include "base/environment.hpp"
#include "checkpoint/host/environment.hpp"
#include "pulse/page.hpp"

namespace sbx::run {
namespace {

constexpr const char* kFileName = ".sbx-setbacks";

using Words = std::array<std::int64_t, 4>;

/// Some bits of the first word. The cause has its lowest byte.
struct Bits {
  int first;
  int count;
  [[nodiscard]] std::int64_t put(std::int64_t value) const { return (value & mask()) << first; }
  [[nodiscard]] std::int64_t get(std::int64_t word) const { return word >> first & mask(); }
  [[nodiscard]] std::int64_t mask() const { return (std::int64_t{1} << count) - 1; }
};
constexpr Bits kSpread{8, 2};
constexpr Bits kMachine{10, 13};
constexpr Bits kStart{23, 18};
constexpr Bits kStepAfterFirst{41, 22};

struct Note {
  Words words{};
  std::uint64_t checksum = 0;
};

std::uint64_t checksum_of(const Words& words, std::uint64_t key) {
  return base::checksum(std::as_bytes(std::span(words)), key);
}

std::uint64_t digest_of(const std::string& text) {
  return base::checksum(std::as_bytes(std::span(text)));
}

}  // namespace

SetbackNotes::SetbackNotes(const comm::Communicator& comm, const CheckpointOptions& options)
    : comm_(&comm), key_(digest_of(checkpoint::fingerprint_of(options))) {
  if (comm.rank() == 0 && !options.folder.empty()) files_.push_back(options.folder / kFileName);
  if (const auto roll = base::environment_text(pulse::kRollVariable); !roll.empty())
    files_.emplace_back(fmt::format("{}{}-{:x}", roll, kFileName, digest_of(options.folder)));
}

bool SetbackNotes::add(const Sighting& sighting) const {
  const std::int64_t offset = sighting.step > 0 ? sighting.step - sighting.first_step : 0;
  const Words words{
      sighting.cause | kSpread.put(static_cast<int>(sighting.spread)) |
          kMachine.put(sighting.machine) | kStart.put(start_) | kStepAfterFirst.put(offset),
      sighting.first_step, sighting.last_step, std::bit_cast<std::int64_t>(sighting.size)};
  const Note note{words, checksum_of(words, key_)};
  bool is_written = false;
  for (const auto& path : files_) {
    std::ofstream file(path, std::ios::binary | std::ios::app);
    is_written |= file.write(reinterpret_cast<const char*>(&note), sizeof note).flush().good();
  }
  return is_written;
}

std::vector<Sighting> SetbackNotes::read() {
  std::set<Words> own;
  for (const auto& path : files_) {
    std::ifstream file(path, std::ios::binary);
    for (Note note; file.read(reinterpret_cast<char*>(&note), sizeof note);) {
      if (note.checksum == checksum_of(note.words, key_)) own.insert(note.words);
    }
  }
  // The first rank that has any left hands them to all.
  std::vector<Sighting> all;
  std::set<std::int64_t> starts;
  for (int from = 0; (from = comm_->all_reduce(own.empty() ? comm_->size() : comm_->rank(),
                                               MPI_MIN)) < comm_->size();) {
    std::vector<Words> found(own.begin(), own.end());
    comm_->broadcast(found, from);
    for (const Words& words : found) {
      own.erase(words);
      // Several ranks may have seen the same. The notes of 0.7 and before number no start.
      const std::int64_t start = kStart.get(words[0]);
      const std::int64_t offset = kStepAfterFirst.get(words[0]);
      if (start > 0 && !starts.insert(start).second) continue;
      start_ = std::max(start_, start + 1);
      all.push_back({{static_cast<std::uint8_t>(words[0]), words[1], words[2],
                      std::bit_cast<double>(words[3])},
                     static_cast<Spread>(kSpread.get(words[0])),
                     offset > 0 ? words[1] + offset : 0,
                     static_cast<int>(kMachine.get(words[0]))});
    }
  }
  return all;
}

void SetbackNotes::remove() const {
  std::error_code ignored;
  for (const auto& path : files_) std::filesystem::remove(path, ignored);
}

}  // namespace sbx::run
