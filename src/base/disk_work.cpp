#include "base/disk_work.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/environment.hpp"
#include "base/life.hpp"
#include "base/stopwatch.hpp"

namespace sbx {
namespace {

/// A read or a write this long is work. A shorter one may only poll a note, or add to a log.
constexpr std::int64_t kLeastPartBytes = 16 << 10;
/// The disk may slow down at any time, as other ranks come to it.
constexpr double kMostStretchBytes = 16 << 20;
constexpr double kMostGrowth = 16;
/// Shared storage gives each of thousands of ranks more than this.
constexpr double kLeastBytes_per_s = 4096;

/// It is read as libsbx is loaded, since a disk's thread must not meet the client's `setenv`.
const double kStallTimeout_s = []() noexcept {
  const double given = std::strtod(base::environment_text(kStallTimeoutVariable).c_str(), nullptr);
  return given > 0 ? given : 60;
}();

/// What a disk of unknown speed is given at a time.
std::int64_t first_part_bytes() {
  const double bytes = std::min(kLeastBytes_per_s * kStallTimeout_s, kMostStretchBytes);
  return std::max<std::int64_t>(static_cast<std::int64_t>(bytes) / kLeastPartBytes, 1) *
         kLeastPartBytes;
}

void note_part(std::int64_t bytes) {
  bytes >= kLeastPartBytes ? give_sign_of_life() : note_progress();
}

/// Makes a system call, which may sleep for ever.
template <class Call>
std::int64_t on_disk(const Call& call) {
  const WorkScope wait(Work::wait);
  return TEMP_FAILURE_RETRY(call());
}

}  // namespace

std::int64_t read_at(int file, std::int64_t offset, std::span<std::byte> bytes) {
  std::int64_t done = 0;
  while (done < std::ssize(bytes)) {
    const auto count = std::min(std::ssize(bytes) - done, first_part_bytes());
    const auto got = on_disk([&] { return ::pread(file, &bytes[done], count, offset + done); });
    if (got < 0) return -1;
    if (got == 0) break;
    done += got;
    note_part(got);
  }
  return done;
}

PacedWriter::PacedWriter() : stretch_bytes_(first_part_bytes()) {}

bool PacedWriter::write(int file, std::int64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const base::Stopwatch watch;
    const auto count = std::min(std::ssize(bytes), room());
    const auto put = on_disk([&] { return ::pwrite(file, bytes.data(), count, offset); });
    if (put < 0 || !note_written(file, put, watch.seconds())) return false;
    bytes = bytes.subspan(put);
    offset += put;
  }
  return true;
}

bool PacedWriter::note_written(int file, std::int64_t bytes, double seconds) {
  note_part(bytes);
  unsynced_bytes_ += bytes;
  spent_s_ += seconds;
  return room() > 0 || sync(file);
}

bool PacedWriter::sync(int file) {
  const base::Stopwatch watch;
  // EINVAL comes from network file systems whose folder changes are durable as they are made.
  if (on_disk([&] { return ::fsync(file); }) != 0 && errno != EINVAL) return false;
  const double took_s = std::exchange(spent_s_, 0) + watch.seconds();
  const bool was_whole = room() <= 0;
  note_part(std::exchange(unsynced_bytes_, 0));
  if (!was_whole) return true;
  const double growth = std::min(kStallTimeout_s / 4 / took_s, kMostGrowth);
  stretch_bytes_ = static_cast<std::int64_t>(std::clamp<double>(
      growth * static_cast<double>(stretch_bytes_), kLeastPartBytes, kMostStretchBytes));
  return true;
}

}  // namespace sbx
