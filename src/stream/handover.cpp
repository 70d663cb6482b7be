#include "stream/handover.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <string>
#include <utility>

#include "base/checksum.hpp"
#include "store/format/names.hpp"

namespace sbx::stream {
namespace {

/// The stamp and the synced size.
constexpr int kHeadWords = 2;

/// Names the running kernel, or is 0. Copies of one virtual machine may share its boot's id.
std::uint64_t this_boot() {
  static const std::uint64_t digest = [] {
    std::string boot;
    std::array<char, 256> host{};
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    if (boot.empty() || ::gethostname(host.data(), host.size() - 1) != 0) return std::uint64_t{0};
    boot += host.data();
    return base::checksum(std::as_bytes(std::span(boot)));
  }();
  return digest;
}

/// The kernel gives a lease only then. If anyone opens the file meanwhile, it sends a signal, which
/// must be one that ends no process.
bool is_open_only_here(int file) {
  return ::fcntl(file, F_SETSIG, SIGURG) == 0 && ::fcntl(file, F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(file, F_SETLEASE, F_UNLCK) == 0;
}

bool put(int file, std::size_t first_word, std::span<const std::uint64_t> words) {
  const auto offset = static_cast<off_t>(first_word * sizeof(std::uint64_t));
  return words.empty() || std::cmp_equal(::pwrite(file, words.data(), words.size_bytes(), offset),
                                         words.size_bytes());
}

}  // namespace

Handover::Handover(const std::filesystem::path& stream, std::int64_t header_bytes)
    : path_(checkpoint::stream_note_of(stream) += ".sums"), header_bytes_(header_bytes) {}

Handover::~Handover() {
  if (note_ >= 0) ::close(note_);
}

// No program can set the time of the last change.
std::uint64_t Handover::stamp_of(int file) const {
  struct stat status {};
  if (this_boot() == 0 || ::fstat(file, &status) != 0) return 0;
  const std::array<std::int64_t, 6> facts{static_cast<std::int64_t>(status.st_dev),
                                          static_cast<std::int64_t>(status.st_ino),
                                          status.st_size,
                                          status.st_ctim.tv_sec,
                                          status.st_ctim.tv_nsec,
                                          header_bytes_};
  return base::checksum(std::as_bytes(std::span(facts)), this_boot());
}

std::optional<std::vector<std::uint64_t>> Handover::read(int file, std::int64_t size,
                                                         std::int64_t blocks) const {
  std::ifstream note(path_, std::ios::binary);
  std::vector<std::uint64_t> words(kHeadWords + blocks);
  if (!note.read(reinterpret_cast<char*>(words.data()),
                 std::ssize(std::as_bytes(std::span(words)))) ||
      std::cmp_less(words[1], size) || !is_open_only_here(file) || words[0] == 0 ||
      words[0] != stamp_of(file))
    return std::nullopt;
  words.erase(words.begin(), words.begin() + kHeadWords);
  return words;
}

// A start that was replaced writes on into a note that has no name.
void Handover::begin() {
  ::unlink(path_.c_str());
  note_ = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
}

// A write of this start's would hide another program's.
void Handover::before_change(int file) {
  if (const auto stamp = std::exchange(stamp_, {}); stamp && stamp != stamp_of(file)) end();
}

void Handover::after_change(int file, std::int64_t synced_size,
                            std::span<const std::uint64_t> sums) {
  if (note_ < 0) return;
  if (!stamp_) stamp_ = stamp_of(file);
  const std::array<std::uint64_t, kHeadWords> head{*stamp_,
                                                   static_cast<std::uint64_t>(synced_size)};
  if (!put(note_, kHeadWords + noted_sums_, sums.subspan(noted_sums_)) || !put(note_, 0, head))
    end();
  noted_sums_ = sums.size();
}

// The stamp that stays in the note is out of date, or is about to be.
void Handover::end() {
  if (note_ >= 0) ::close(std::exchange(note_, -1));
}

}  // namespace sbx::stream
