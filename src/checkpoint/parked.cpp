#include "checkpoint/parked.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <thread>

#include "base/assert.hpp"
#include "base/checksum.hpp"
#include "checkpoint/protocol/cluster.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {

struct ParkedCopy {
  struct Segment {
    Buffer bytes;
    std::optional<std::int64_t> offset;  ///< In the file. With no bytes either, it is all zeros.
    std::int64_t size = 0;
    std::uint64_t checksum = 0;
  };

  std::string file;  ///< Empty if there is none.
  std::vector<Segment> segments;
};

namespace {

/// A file costs more than it saves below this.
constexpr std::int64_t kLeastForDisk = 256 << 10;
constexpr Errand kBrisk{Place::machine, kLeastPatience_s};
/// A hung disk must not hang the program's exit.
constexpr std::chrono::seconds kLastWait{2};

template <class Byte>
std::span<Byte> segment_of(std::span<Byte> bytes, std::int64_t number) {
  const std::int64_t first = number * kSegmentBytes;
  return bytes.subspan(first, std::min(kSegmentBytes, std::ssize(bytes) - first));
}

bool all_zero(std::span<const std::byte> bytes) {
  return bytes[0] == std::byte{} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

template <class T>
T wait_for(Task<T> task) {
  comm::wait_until([&] { return task.done(); });
  return task.result();
}

Task<Buffer> fetch(Disks& disks, const std::string& file, ParkedCopy::Segment segment) {
  auto read =
      disks.run(Place::machine, &Store::read_stash, file, segment.offset.value(), segment.size);
  Buffer stored = co_await read;
  if (std::ssize(stored) != segment.size || base::checksum(stored) != segment.checksum)
    throw Error(Exit::halted, "this machine's disk has damaged the state that waited on it");
  co_return stored;
}

/// The job is queued at once, and needs no task to wait for it.
Task<> discard(Disks& disks, ParkedCopy& copy) {
  return disks.run(Place::machine, &Store::discard, std::exchange(copy.file, {}), std::uint64_t{0});
}

}  // namespace

Parking::Parking(Participant& participant, int rank) : participant_(&participant), rank_(rank) {
  participant.on_vacate([this] { return vacate(); });
}

Parking::~Parking() {
  participant_->on_vacate({});
  const Disks& disks = participant_->disks();
  const auto deadline = std::chrono::steady_clock::now() + kLastWait;
  while (count_ > 0 && !disks.is_idle(Place::machine) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

// An array may be read, parked or dropped meanwhile. The disk takes the calls in their order.
Task<bool> Parking::vacate() {
  Disks& disks = participant_->disks();
  if (disks.is_slow(Place::machine)) throw Error(Exit::halted, "the disk is slow");
  is_closed_ = true;
  for (const auto copies = copies_; const auto& weak : copies) {
    const auto copy = weak.lock();
    if (!copy) continue;
    for (ParkedCopy::Segment& segment : copy->segments) {
      if (!segment.offset || copy->file.empty()) continue;
      auto read = fetch(disks, copy->file, segment);
      segment.bytes = co_await read;
      segment.offset.reset();
    }
    if (!copy->file.empty()) co_await discard(disks, *copy);
  }
  co_return count_ > 0;
}

Parked::Parked(Parking* parking, std::span<const std::byte> bytes)
    : parking_(parking), size_(bytes.size()), copy_(std::make_shared<ParkedCopy>()) {
  auto& segments = copy_->segments;
  segments.resize((bytes.size() + kSegmentBytes - 1) / kSegmentBytes);
  bool disk_works = parking != nullptr && std::ssize(bytes) >= kLeastForDisk;
  std::int64_t file_size = 0;
  for (std::int64_t i = 0; i < std::ssize(segments); ++i) {
    const auto part = segment_of(bytes, i);
    if (all_zero(part)) continue;
    disk_works = disk_works && !parking->is_closed_ && stash(part);
    if (!disk_works) {
      segments[i].bytes.assign(part.begin(), part.end());
      continue;
    }
    segments[i] = {{}, file_size, std::ssize(part), base::checksum(part)};
    file_size += std::ssize(part);
  }
}

bool Parked::stash(std::span<const std::byte> part) {
  if (copy_->file.empty()) {
    copy_->file = fmt::format("parked-rank{}-{}", parking_->rank_, ++parking_->count_);
    parking_->copies_.remove_if([](const auto& weak) { return weak.expired(); });
    parking_->copies_.push_back(copy_);
  }
  try {
    wait_for(parking_->participant_->disks().run(kBrisk, &Store::stash, copy_->file,
                                                 Buffer(part.begin(), part.end())));
  } catch (const Error& error) {
    if (!tells_of_full_disk(error.what())) return false;
    // It has taken the last of the room, which the log and the votes need too.
    const Task<bool> vacated = parking_->vacate();
    comm::wait_until([&] { return vacated.done(); });
    return false;
  }
  return !parking_->is_closed_;
}

Parked::~Parked() {
  if (copy_ && !copy_->file.empty()) std::ignore = discard(parking_->participant_->disks(), *copy_);
}

void Parked::read(std::span<std::byte> bytes) const {
  SBX_ASSERT(bytes.size() == size_);
  for (std::int64_t i = 0; i < std::ssize(copy_->segments); ++i) {
    const auto part = segment_of(bytes, i);
    const ParkedCopy::Segment& segment = copy_->segments[i];
    if (segment.offset) {
      try {
        std::ranges::copy(wait_for(fetch(parking_->participant_->disks(), copy_->file, segment)),
                          part.begin());
      } catch (const Error& error) {
        if (error.exit() == Exit::halted)
          pulse::unfit("has a failed disk, on which a state waited");
        throw;
      }
    } else if (segment.bytes.empty()) {
      std::ranges::fill(part, std::byte{});
    } else {
      SBX_ASSERT(segment.bytes.size() == part.size());
      std::ranges::copy(segment.bytes, part.begin());
    }
  }
}

}  // namespace sbx::checkpoint
