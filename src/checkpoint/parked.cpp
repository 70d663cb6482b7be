#include "checkpoint/parked.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "base/checksum.hpp"
#include "checkpoint/protocol/participant.hpp"
#include "comm/wait.hpp"

namespace sbx::checkpoint {
namespace {

/// A file costs more than it saves below this.
constexpr std::int64_t kLeastForDisk = 256 << 10;
constexpr Errand kBrisk{Place::machine, kLeastPatience_s};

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

}  // namespace

Parked::Parked(Participant* participant, std::string name, std::span<const std::byte> bytes)
    : participant_(std::ssize(bytes) < kLeastForDisk ? nullptr : participant),
      name_(std::move(name)),
      size_(bytes.size()),
      segments_((bytes.size() + kSegmentBytes - 1) / kSegmentBytes) {
  bool disk_works = participant_ != nullptr;
  std::int64_t file_size = 0;
  for (std::int64_t i = 0; i < std::ssize(segments_); ++i) {
    const auto part = segment_of(bytes, i);
    if (all_zero(part)) continue;
    Buffer copy(part.begin(), part.end());
    if (!disk_works) {
      segments_[i].bytes = std::move(copy);
      continue;
    }
    try {
      wait_for(participant_->disks().run(kBrisk, &Store::stash, name_, std::move(copy)));
      segments_[i] = {{}, file_size, base::checksum(part)};
      file_size += std::ssize(part);
    } catch (const Error&) {
      disk_works = false;
      segments_[i].bytes.assign(part.begin(), part.end());
    }
  }
}

Parked::~Parked() {
  if (participant_ == nullptr || segments_.empty()) return;
  // The job is queued at once, and needs no task to wait for it.
  std::ignore = participant_->disks().run(Place::machine, &Store::discard, name_, std::uint64_t{0});
}

void Parked::read(std::span<std::byte> bytes) const {
  SBX_ASSERT(bytes.size() == size_);
  for (std::int64_t i = 0; i < std::ssize(segments_); ++i) {
    const auto part = segment_of(bytes, i);
    const auto& [held, offset, checksum] = segments_[i];
    if (offset) {
      const Buffer stored = wait_for(participant_->disks().run(Place::machine, &Store::read_stash,
                                                               name_, *offset, std::ssize(part)));
      if (stored.size() != part.size() || base::checksum(stored) != checksum) {
        throw Error(Exit::halted, "this machine's disk has damaged the state that waited on it");
      }
      std::ranges::copy(stored, part.begin());
    } else if (held.empty()) {
      std::ranges::fill(part, std::byte{});
    } else {
      SBX_ASSERT(held.size() == part.size());
      std::ranges::copy(held, part.begin());
    }
  }
}

}  // namespace sbx::checkpoint
