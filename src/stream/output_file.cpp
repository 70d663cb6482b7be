#include "stream/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <system_error>
#include <utility>
#include <vector>

#include "base/checksum.hpp"
#include "base/folder.hpp"
#include "base/stopwatch.hpp"
#include "store/format/names.hpp"

namespace sbx::stream {
namespace {

namespace fs = std::filesystem;

/// The checksum chains over these, so this size is part of the format.
constexpr std::int64_t kBlockBytes = 1 << 20;

}  // namespace

OutputFile::OutputFile(fs::path path, std::int64_t header_bytes)
    : path_(std::move(path)), header_bytes_(header_bytes), handover_(path_, header_bytes) {
  const std::string prefix = checkpoint::stream_note_of(path_).filename().string() + '-';
  std::error_code ignored;
  replaces_ = fs::exists(path_, ignored);
  for (fs::directory_iterator entry(path_.parent_path(), ignored), end; entry != end;
       entry.increment(ignored)) {
    if (entry->path().filename().string().starts_with(prefix)) fs::remove(*entry, ignored);
  }
  draft_ = path_.parent_path() / fmt::format("{}{:08x}", prefix, std::random_device()());
  descriptor_ = ::open(draft_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  check(descriptor_ >= 0, "create");
}

OutputFile::~OutputFile() {
  if (old_ >= 0) ::close(old_);
  if (descriptor_ < 0) return;
  ::close(descriptor_);
  if (!draft_.empty()) ::unlink(draft_.c_str());
}

Obstacle OutputFile::why_unwritable(const fs::path& path) {
  std::error_code error;
  if (const auto status = fs::status(path, error); exists(status) && !is_regular_file(status))
    return {path.string() + " is not a regular file"};
  fs::create_directories(path.parent_path(), error);
  if (!error && ::access(path.parent_path().c_str(), W_OK) != 0)
    error = {errno, std::generic_category()};
  if (!error) return {};
  return {fmt::format("cannot write in {}: {}", path.parent_path().string(), error.message()),
          error};
}

bool OutputFile::check(bool has_succeeded, const char* verb) {
  const int code = errno;
  if (!has_succeeded && failure_.empty()) {
    failure_ = fmt::format("cannot {} {}: {}", verb, path_.string(),
                           std::generic_category().message(code));
  }
  return failure_.empty();
}

// The last sum and the bytes after it show that the file has the steps that were restored.
bool OutputFile::go_on_in_old_file(std::int64_t size, std::uint64_t expected) {
  old_ = ::open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
  if (old_ < 0) return false;
  old_end_ = header_bytes_ + size;
  std::vector<std::byte> rest(size % kBlockBytes);
  if (auto sums = handover_.read(old_, size, size / kBlockBytes);
      sums && read_at(old_, old_end_ - std::ssize(rest), rest) == std::ssize(rest)) {
    const std::uint64_t sum = sums->empty() ? 0 : sums->back();
    if ((rest.empty() ? sum : base::checksum(rest, sum)) == expected) {
      sums_ = std::move(*sums);
      unread_blocks_ = std::ssize(sums_);
      synced_size_ = size;
      return true;
    }
  }
  ::close(std::exchange(old_, -1));
  return false;
}

// The copy is tested and not the old file, which an earlier start may still change.
bool OutputFile::take_over(std::int64_t size, std::uint64_t expected) {
  if (go_on_in_old_file(size, expected)) return true;
  const int old = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (old < 0) return false;
  off_t from = header_bytes_;
  off_t to = header_bytes_;
  const std::int64_t end = header_bytes_ + size;
  while (to < end) {
    const base::Stopwatch watch;
    const auto put =
        ::copy_file_range(old, &from, descriptor_, &to, std::min(end - to, writer_.room()), 0);
    if (put <= 0 || !check(writer_.note_written(descriptor_, put, watch.seconds()), "sync")) break;
  }
  ::close(old);
  if (to == end && checksum(size) == expected) return true;
  sums_.clear();
  synced_size_ = 0;
  return false;
}

bool OutputFile::finds_rot() const {
  std::vector<std::byte> block(kBlockBytes);
  for (std::int64_t i = 0; i < unread_blocks_; ++i) {
    if (read_at(descriptor_, header_bytes_ + i * kBlockBytes, block) != kBlockBytes ||
        base::checksum(block, i == 0 ? 0 : sums_[i - 1]) != sums_[i])
      return true;
  }
  return false;
}

void OutputFile::publish(bool hands_over) {
  if (!failure_.empty()) return;
  old_ >= 0 ? publish_in_old_file() : publish_new_file();
  if (hands_over && failure_.empty()) handover_.begin();
  rest();
}

// The draft has only the header.
void OutputFile::publish_in_old_file() {
  std::vector<std::byte> header(header_bytes_);
  errno = ENODATA;
  check(read_at(descriptor_, 0, header) == header_bytes_, "read");
  ::close(std::exchange(descriptor_, std::exchange(old_, -1)));
  ::unlink(std::exchange(draft_, {}).c_str());
  if (check(::ftruncate(descriptor_, old_end_) == 0, "cut")) write(0, header);
}

void OutputFile::rest() {
  if (failure_.empty()) handover_.after_change(descriptor_, synced_size_, sums_);
}

// Of two runs that both found no file, only one can make the link. Some disks have no links.
void OutputFile::publish_new_file() {
  if (!replaces_ && ::link(draft_.c_str(), path_.c_str()) != 0 && errno == EEXIST) {
    // The note may be this run's, whose restart would then replace the other's file.
    ::unlink(checkpoint::stream_note_of(path_).c_str());
    failure_ =
        fmt::format("another run has just made {}. Give each run its own file", path_.string());
    return;
  }
  if (!check(::rename(draft_.c_str(), path_.c_str()) == 0, "replace")) return;
  ::unlink(std::exchange(draft_, {}).c_str());
}

void OutputFile::write(std::int64_t offset, std::span<const std::byte> bytes) {
  handover_.before_change(descriptor_);
  if (failure_.empty()) check(writer_.write(descriptor_, offset, bytes), "write");
}

// A failed sync is reported only once, and memory still shows its bytes. So the next start could
// not tell, and must be handed only what a sync has covered.
std::uint64_t OutputFile::checksum(std::int64_t size) {
  if (!failure_.empty() || !check(writer_.sync(descriptor_), "sync")) return 0;
  synced_size_ = size;
  std::vector<std::byte> block;
  std::uint64_t sum = sums_.empty() ? 0 : sums_.back();
  for (auto summed = kBlockBytes * std::ssize(sums_); summed < size; summed += kBlockBytes) {
    block.resize(std::min(kBlockBytes, size - summed));
    errno = ENODATA;  // For a file that something else has cut short.
    const auto got = read_at(descriptor_, header_bytes_ + summed, block);
    if (!check(got == std::ssize(block), "read")) return 0;
    if (std::ssize(block) < kBlockBytes) return base::checksum(block, sum);
    sums_.push_back(sum = base::checksum(block, sum));
  }
  return sum;
}

void OutputFile::sync() {
  struct stat own {};
  struct stat named {};
  if (!check(writer_.sync(descriptor_) && ::fstat(descriptor_, &own) == 0, "sync")) return;
  if (::stat(path_.c_str(), &named) != 0 || named.st_ino != own.st_ino) {
    failure_ = path_.string() +
               " was moved, removed or replaced during the run. The same command writes it again";
    return;
  }
  try {
    if (!std::exchange(has_durable_name_, true)) base::sync_folder(path_.parent_path());
  } catch (const std::system_error& error) {
    failure_ = error.what();
  }
}

}  // namespace sbx::stream
