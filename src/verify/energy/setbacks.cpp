#include "verify/energy/setbacks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <string>

#include "base/checksum.hpp"
#include "checkpoint/host/environment.hpp"
#include "pulse/job_notes.hpp"
#include "pulse/pulse.hpp"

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
constexpr Bits kOrigin{8, 3};  ///< Of a lone value, which has no machine.
constexpr Bits kMachine{10, 13};
constexpr Bits kStart{23, 18};
constexpr Bits kStepAfterFirst{41, 22};
/// In place of a cause: the note has the lone value of its start's sighting.
constexpr std::uint8_t kOfLoneValue = 255;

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

std::string as_job_note(const Words& words, std::uint64_t key) {
  const auto [first, second, third, fourth] = std::bit_cast<std::array<std::uint64_t, 4>>(words);
  return fmt::format("{:x}:{:x}:{:x}:{:x}:{:x}", first, second, third, fourth,
                     static_cast<std::uint32_t>(checksum_of(words, key)));
}

/// Anything, if it is a note of another kind.
Words words_in(const std::string& job_note) {
  std::istringstream in(job_note);
  std::array<std::uint64_t, 4> words{};
  for (std::uint64_t& word : words) (in >> std::hex >> word).ignore();
  return std::bit_cast<Words>(words);
}

}  // namespace

SetbackNotes::SetbackNotes(const comm::Communicator& comm, const CheckpointOptions& options)
    : comm_(&comm),
      key_(digest_of(checkpoint::fingerprint_of(options))),
      folder_key_(digest_of(options.folder)),
      suffix_(fmt::format("{}-{:x}", kFileName, folder_key_)) {
  if (comm.rank() == 0 && !options.folder.empty()) in_folder_ = options.folder / kFileName;
}

bool SetbackNotes::add(const Sighting& sighting) const {
  const std::int64_t offset = sighting.step > 0 ? sighting.step - sighting.first_step : 0;
  const Words words{
      sighting.cause | kSpread.put(static_cast<int>(sighting.spread)) |
          kMachine.put(sighting.machine) | kStart.put(start_) | kStepAfterFirst.put(offset),
      sighting.first_step, sighting.last_step, std::bit_cast<std::int64_t>(sighting.size)};
  if (const LoneValue& lone = sighting.lone; lone.step > 0) {
    write({kOfLoneValue | kOrigin.put(static_cast<int>(lone.origin)) | kStart.put(start_) |
               kStepAfterFirst.put(lone.step - sighting.first_step),
           std::bit_cast<std::int64_t>(lone.place), std::bit_cast<std::int64_t>(lone.mended),
           std::bit_cast<std::int64_t>(lone.after - lone.before)});
  }
  return write(words);
}

bool SetbackNotes::write(const Words& words) const {
  const Note note{words, checksum_of(words, key_)};
  const auto append = [&](const std::filesystem::path& path) {
    std::ofstream file(path, std::ios::binary | std::ios::app);
    return file.write(reinterpret_cast<const char*>(&note), sizeof note).flush().good();
  };
  const bool is_in_folder = append(in_folder_);
  if (append(pulse::job_file(suffix_).get())) return true;
  // A supervisor has no folder on its other hosts.
  if (!pulse::is_supervised_rank()) return is_in_folder;
  pulse::leave_job_note(as_job_note(words, key_ ^ folder_key_));
  return true;
}

std::vector<Sighting> SetbackNotes::read() {
  std::set<Words> own;
  const auto on_machine = pulse::job_file(suffix_);
  for (const auto& path : {in_folder_, on_machine.get()}) {
    std::ifstream file(path, std::ios::binary);
    for (Note note; file.read(reinterpret_cast<char*>(&note), sizeof note);) {
      if (note.checksum == checksum_of(note.words, key_)) own.insert(note.words);
    }
  }
  for (const std::string& note : pulse::job_notes()) {
    if (const Words words = words_in(note); note == as_job_note(words, key_ ^ folder_key_))
      own.insert(words);
  }
  // The first rank that has any left hands them to all.
  std::vector<Sighting> all;
  std::map<std::int64_t, std::size_t> by_start;
  std::vector<Words> lone_values;
  for (int from = 0; (from = comm_->all_reduce(own.empty() ? comm_->size() : comm_->rank(),
                                               MPI_MIN)) < comm_->size();) {
    std::vector<Words> found(own.begin(), own.end());
    comm_->broadcast(found, from);
    for (const Words& words : found) {
      own.erase(words);
      // Several ranks may have seen the same. The notes of 0.7 and before number no start.
      const std::int64_t start = kStart.get(words[0]);
      const std::int64_t offset = kStepAfterFirst.get(words[0]);
      start_ = std::max(start_, start + 1);
      if (static_cast<std::uint8_t>(words[0]) == kOfLoneValue) {
        lone_values.push_back(words);
        continue;
      }
      if (start > 0 && !by_start.emplace(start, all.size()).second) continue;
      all.push_back({{static_cast<std::uint8_t>(words[0]), words[1], words[2],
                      std::bit_cast<double>(words[3])},
                     static_cast<Spread>(kSpread.get(words[0])),
                     offset > 0 ? words[1] + offset : 0,
                     static_cast<int>(kMachine.get(words[0]))});
    }
  }
  for (const Words& words : lone_values) {
    const auto found = by_start.find(kStart.get(words[0]));
    if (found == by_start.end()) continue;
    Sighting& sighting = all[found->second];
    // A probe leaves a note before its step, and its answer after.
    if (sighting.lone.origin == Origin::flip || sighting.lone.origin == Origin::added) continue;
    sighting.lone = {.step = sighting.first_step + kStepAfterFirst.get(words[0]),
                     .place = std::bit_cast<std::uint64_t>(words[1]),
                     .after = std::bit_cast<double>(words[3]),
                     .mended = std::bit_cast<double>(words[2]),
                     .origin = static_cast<Origin>(kOrigin.get(words[0]))};
  }
  return all;
}

void SetbackNotes::remove() const {
  std::error_code ignored;
  std::filesystem::remove(in_folder_, ignored);
  std::filesystem::remove(pulse::job_file(suffix_).get(), ignored);
}

}  // namespace sbx::run
