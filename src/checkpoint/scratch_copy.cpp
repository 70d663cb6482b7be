#include "checkpoint/scratch_copy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <functional>
#include <map>
#include <thread>

#include "base/assert.hpp"
#include "base/checksum.hpp"
#include "checkpoint/host/transport.hpp"
#include "checkpoint/protocol/cluster.hpp"
#include "comm/abandon.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {

struct ScratchFile {
  struct Segment {
    Buffer bytes;
    std::optional<std::int64_t> offset;  ///< In the file. With no bytes either, it is all zeros.
    std::int64_t size = 0;
    std::uint64_t checksum = 0;
  };

  std::string file;  ///< Empty if there is none.
  std::vector<Segment> segments;
  bool is_spare = false;
  std::int64_t borrowed_bytes = 0;
  bool may_be_lost = false;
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

Task<Buffer> fetch(Disks& disks, const std::string& file, ScratchFile::Segment segment) {
  auto read =
      disks.run(Place::machine, &Store::read_stash, file, segment.offset.value(), segment.size);
  Buffer stored = co_await read;
  if (std::ssize(stored) != segment.size || base::checksum(stored) != segment.checksum)
    throw Error(Exit::halted, "this machine's disk has damaged the state that waited on it");
  co_return stored;
}

/// Returns the disk's own error. Any other, such as a hook's in the wait, is thrown.
std::optional<Error> read_back(Disks& disks, const ScratchFile& copy, std::size_t segment,
                               Buffer& stored) {
  Task<Buffer> task = fetch(disks, copy.file, copy.segments[segment]);
  comm::wait_until([&] { return task.done(); });
  try {
    stored = task.result();
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    return error;
  }
  return std::nullopt;
}

void require_read(const std::optional<Error>& error) {
  if (!error) return;
  pulse::unfit("has a failed disk, on which a state waited");
  throw Error(*error);
}

void discard(Disks& disks, ScratchFile& copy) {
  disks.leave(Place::machine, &Store::discard, std::exchange(copy.file, {}), std::uint64_t{0});
}

/// Sends what `give` returns to one rank, up to the first that is empty, and hands `take` what
/// another rank sends in the same way. A negative rank is nobody.
void trade(const comm::Communicator& comm, int to, const std::function<Buffer()>& give, int from,
           const std::function<void(const Buffer&)>& take) {
  constexpr int kTag = Transport::kTag + 2;
  Buffer given;
  try {
    while (to >= 0 || from >= 0) {
      given = to >= 0 ? give() : Buffer();
      comm::Request sending = to >= 0 ? comm.send(given, to, kTag) : comm::Request();
      const Buffer taken = from >= 0 ? comm.receive_all<std::byte>(from, kTag).second : Buffer();
      sending.wait();
      if (given.empty()) to = -1;
      if (taken.empty()) from = -1;
      if (from >= 0) take(taken);
    }
  } catch (...) {
    comm::abandon(std::move(given));
    throw;
  }
}

}  // namespace

ScratchSpace::ScratchSpace(Participant& participant, int rank)
    : participant_(&participant), rank_(rank) {
  participant.on_vacate([this] { return vacate(); });
}

ScratchSpace::~ScratchSpace() {
  participant_->on_vacate({});
  const Disks& disks = participant_->disks();
  const auto deadline = std::chrono::steady_clock::now() + kLastWait;
  while (count_ > 0 && !disks.is_idle(Place::machine) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

bool ScratchSpace::keeps_copies_during(const std::function<void()>& work) {
  const auto before = losses_;
  const auto put_back = [bore = std::exchange(bears_losses_, true)](bool* bears) { *bears = bore; };
  const std::unique_ptr<bool, decltype(put_back)> scope(&bears_losses_, put_back);
  work();
  return losses_ == before;
}

// An array may be read, parked or dropped meanwhile. The disk takes the calls in their order.
Task<bool> ScratchSpace::vacate() {
  Disks& disks = participant_->disks();
  if (disks.is_slow(Place::machine)) throw Error(Exit::halted, "the disk is slow");
  is_closed_ = true;
  for (const auto copies = copies_; const auto& weak : copies) {
    const auto copy = weak.lock();
    if (!copy) continue;
    for (ScratchFile::Segment& segment : copy->segments) {
      if (!segment.offset || copy->file.empty() || copy->is_spare) continue;
      auto read = fetch(disks, copy->file, segment);
      segment.bytes = co_await read;
      segment.offset.reset();
    }
    if (copy->file.empty()) continue;
    auto freed =
        disks.run(Place::machine, &Store::discard, std::exchange(copy->file, {}), std::uint64_t{0});
    co_await freed;
  }
  co_return count_ > 0;
}

bool ScratchSpace::stash(const std::shared_ptr<ScratchFile>& copy,
                         std::span<const std::byte> part) {
  if (copy->file.empty()) {
    copy->file = fmt::format("parked-rank{}-{}", rank_, ++count_);
    copies_.remove_if([](const auto& weak) { return weak.expired(); });
    copies_.push_back(copy);
  }
  try {
    wait_for(participant_->disks().run(kBrisk, &Store::stash, copy->file,
                                       Buffer(part.begin(), part.end())));
  } catch (const Error& error) {
    if (Failure::of(error).kind() != Fault::disk_full || copy->is_spare) return false;
    // It has taken the last of the room, which the log and the votes need too.
    const Task<bool> vacated = vacate();
    comm::wait_until([&] { return vacated.done(); });
    return false;
  }
  return !is_closed_;
}

ScratchCopy::ScratchCopy(ScratchSpace* scratch_space, std::span<const std::byte> bytes)
    : scratch_space_(scratch_space), size_(bytes.size()), copy_(std::make_shared<ScratchFile>()) {
  auto& segments = copy_->segments;
  segments.resize((bytes.size() + kSegmentBytes - 1) / kSegmentBytes);
  bool disk_works = scratch_space != nullptr && std::ssize(bytes) >= kLeastForDisk;
  copy_->may_be_lost = disk_works && scratch_space->bears_losses_;
  std::int64_t file_size = 0;
  for (std::int64_t i = 0; i < std::ssize(segments); ++i) {
    const auto part = segment_of(bytes, i);
    if (all_zero(part)) continue;
    const bool fits = disk_works && scratch_space->borrowed_bytes_ + std::ssize(part) <=
                                        scratch_space->lent_bytes_;
    if (fits) {
      scratch_space->borrowed_bytes_ += std::ssize(part);
      copy_->borrowed_bytes += std::ssize(part);
    } else {
      disk_works = disk_works && !scratch_space->is_closed_ && scratch_space->stash(copy_, part);
    }
    if (fits || !disk_works) {
      segments[i].bytes.assign(part.begin(), part.end());
      continue;
    }
    segments[i] = {{}, file_size, std::ssize(part), base::checksum(part)};
    file_size += std::ssize(part);
  }
}

ScratchCopy::~ScratchCopy() {
  if (copy_ && copy_->borrowed_bytes > 0) scratch_space_->borrowed_bytes_ -= copy_->borrowed_bytes;
  if (copy_ && !copy_->file.empty()) discard(scratch_space_->participant_->disks(), *copy_);
}

std::optional<Error> ScratchCopy::load_segment(std::size_t number,
                                               std::span<std::byte> part) const {
  const ScratchFile::Segment& segment = copy_->segments[number];
  if (segment.offset) {
    Buffer stored;
    auto error = read_back(scratch_space_->participant_->disks(), *copy_, number, stored);
    std::copy(stored.begin(), stored.end(), part.data());
    if (!error || !copy_->may_be_lost || !scratch_space_->bears_losses_) return error;
    // A hung disk is waited for only once.
    for (ScratchFile::Segment& other : copy_->segments) other.offset.reset();
    scratch_space_->is_closed_ = true;
    ++scratch_space_->losses_;
  }
  if (segment.bytes.empty()) {
    std::memset(part.data(), 0, part.size());
  } else {
    SBX_ASSERT(segment.bytes.size() == part.size());
    std::memcpy(part.data(), segment.bytes.data(), part.size());
  }
  return std::nullopt;
}

std::optional<Error> ScratchCopy::load(std::span<std::byte> bytes) const {
  SBX_ASSERT(bytes.size() == size_);
  for (std::int64_t i = 0; i < std::ssize(copy_->segments); ++i) {
    if (auto error = load_segment(i, segment_of(bytes, i))) return error;
  }
  return std::nullopt;
}

void ScratchCopy::read(std::span<std::byte> bytes) const { require_read(load(bytes)); }

void ScratchCopy::read_parts(
    const std::function<void(std::span<const std::byte>, std::size_t)>& work) const {
  Buffer part;
  for (std::size_t i = 0, offset = 0; offset < size_; ++i, offset += kSegmentBytes) {
    if (const Buffer& in_memory = copy_->segments[i].bytes; !in_memory.empty()) {
      work(in_memory, offset);
      continue;
    }
    part.resize(std::min<std::size_t>(kSegmentBytes, size_ - offset));
    require_read(load_segment(i, part));
    work(part, offset);
  }
}

Spares::Spares(ScratchSpace& scratch_space, const comm::Communicator& comm,
               std::span<const ScratchCopy* const> arrays)
    : scratch_space_(&scratch_space), comm_(&comm) {
  std::vector<const Buffer*> own;
  for (const ScratchCopy* array : arrays) {
    if (array->size() < kLeastForDisk) continue;
    for (const auto& segment : array->copy_->segments)
      if (!segment.bytes.empty()) own.push_back(&segment.bytes);
  }
  if (comm.all_reduce(own.empty() ? 0 : 1, MPI_MAX) == 0) return;
  const auto machines = comm::machine_of_each_rank(comm);
  std::vector<std::vector<int>> ranks(std::ranges::max(machines) + 1);
  if (ranks.size() == 1) return;
  for (int rank = 0; rank < comm.size(); ++rank) ranks[machines[rank]].push_back(rank);
  const auto round = [&](std::size_t number) -> Round& {
    rounds_.resize(std::max(rounds_.size(), number + 1));
    return rounds_[number];
  };
  for (std::size_t machine = 0; machine < ranks.size(); ++machine) {
    const auto& next = ranks[(machine + 1) % ranks.size()];
    for (std::size_t i = 0; i < ranks[machine].size(); ++i) {
      const int ward = ranks[machine][i];
      const int holder = next[i % next.size()];
      if (ward == comm.rank()) round(i / next.size()).holder = holder;
      if (holder == comm.rank()) round(i / next.size()).ward = ward;
    }
  }
  for (Round& one : rounds_) {
    one.copy = std::make_shared<ScratchFile>(ScratchFile{{}, {}, true});
    std::size_t given = 0;
    bool disk_works = true;
    const auto keep = [&](const Buffer& part) {
      disk_works = disk_works && !scratch_space.is_closed_ && scratch_space.stash(one.copy, part);
      auto& kept = one.copy->segments;
      const auto offset = kept.empty() ? 0 : kept.back().offset.value() + kept.back().size;
      if (disk_works) kept.push_back({{}, offset, std::ssize(part), base::checksum(part)});
      if (!disk_works && !one.copy->file.empty())
        discard(scratch_space.participant_->disks(), *one.copy);
    };
    trade(
        comm, one.holder, [&] { return given < own.size() ? *own[given++] : Buffer(); }, one.ward,
        keep);
  }
}

Spares::~Spares() {
  for (const Round& round : rounds_) {
    if (!round.copy->file.empty()) discard(scratch_space_->participant_->disks(), *round.copy);
  }
}

// A segment is known by its checksum, which also covers both of its ways through the network.
void Spares::mend(std::span<const ScratchCopy* const> lost) {
  if (rounds_.empty() || comm_->all_reduce(lost.empty() ? 0 : 1, MPI_MAX) == 0) return;
  std::multimap<std::uint64_t, ScratchFile::Segment*> wanted;
  for (const ScratchCopy* array : lost) {
    for (auto& segment : array->copy_->segments)
      if (segment.offset) wanted.emplace(segment.checksum, &segment);
  }
  const auto take = [&](const Buffer& part) {
    for (auto [one, end] = wanted.equal_range(base::checksum(part)); one != end; ++one) {
      one->second->bytes = part;
      one->second->offset.reset();
    }
  };
  const auto in_need = comm_->all_gather(wanted.empty() ? 0 : 1);
  for (const Round& round : rounds_) {
    const ScratchFile& copy = *round.copy;
    std::size_t given = 0;
    const auto give = [&]() -> Buffer {
      if (copy.file.empty() || given == copy.segments.size()) return {};
      Buffer stored;
      return read_back(scratch_space_->participant_->disks(), copy, given++, stored) ? Buffer()
                                                                                     : stored;
    };
    trade(*comm_, round.ward >= 0 && in_need[round.ward] != 0 ? round.ward : -1, give,
          wanted.empty() ? -1 : round.holder, take);
  }
}

}  // namespace sbx::checkpoint
