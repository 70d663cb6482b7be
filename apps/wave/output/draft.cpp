#include "output/draft.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <random>
#include <system_error>
#include <utility>

#include "output/receipts.hpp"
#include "sbx/launcher.hpp"
#include "sbx/version.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

fs::path note_of(fs::path path) { return path += Draft::kNoteSuffix; }

std::uint64_t this_process() {
  static const auto number = [] {
    std::random_device random;
    return std::uniform_int_distribution<std::uint64_t>()(random);
  }();
  return number;
}

template <class Note>
std::uint64_t checksum_of(const Note& note) {
  return XXH3_64bits(&note, offsetof(Note, checksum));
}

}  // namespace

std::string Draft::key_of(const std::string& origin) {
  const std::string text = fmt::format("{} {}", sbx::version(), origin);
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

Draft::Draft(fs::path path)
    : path_(std::move(path)), note_(take_up(path_)), file_(File::go_on(path_)) {}

// A file is never cut short, since an earlier start that writes on would leave a hole in it.
Draft::Note Draft::take_up(const fs::path& path) {
  try {
    Note note;
    File::open(note_of(path)).read(0, std::as_writable_bytes(std::span(&note, 1)));
    if (note.checksum == checksum_of(note) && note.size <= File::open(path).size()) return note;
  } catch (const sbx::Error& error) {
    if (error.exit() != sbx::Exit::bad_input) throw;
  }
  fs::create_directories(path.parent_path());
  fs::remove(note_of(path));
  fs::remove(path);
  return {.beginner = this_process()};
}

// A head that seems to be there is written too, since its sync may have failed.
void Draft::put_head(std::string_view head) {
  const bool is_same = note_.size > 0 && file_.head(std::ssize(head)) == head;
  file_.write(0, std::as_bytes(std::span(head)));
  if (is_same) return;
  note_.size = std::max(note_.size, std::ssize(head));
  note_.digested = 0;
  note_.digest = 0;
}

void Draft::append(std::span<const std::byte> bytes) {
  file_.write(note_.size, bytes);
  note_.size += std::ssize(bytes);
}

// The note is not synced: an older one holds too, and a torn one only costs the writing.
void Draft::commit() {
  const auto end = note_.size - note_.size % File::kWindowBytes;
  note_.digest = file_.digest(note_.digested, end, note_.digest);
  note_.digested = end;
  file_.sync();
  note_.checksum = checksum_of(note_);
  File::go_on(note_of(path_)).write(0, std::as_bytes(std::span(&note_, 1)));
  // A job whose starts never find their drafts again must run out of tries.
  if (note_.beginner != this_process()) sbx::note_kept_work();
}

void Draft::require_at(const fs::path& path) const {
  if (File::reopen(path).inode() == file_.inode() && file_.size() == note_.size) return;
  std::error_code ignored;
  fs::remove(note_of(path_), ignored);
  throw sbx::Error(sbx::Exit::halted,
                   fmt::format("{} was changed while it was being written", path_.string()));
}

void Draft::finish(const fs::path& target) {
  whole_digest_ = file_.digest(note_.digested, note_.size, note_.digest);
  file_.sync();
  require_at(path_);
  fs::rename(path_, target);
  require_at(target);
  fs::remove(note_of(path_));
}

std::string Draft::proof(const fs::path& path) const {
  return proof_of(file_, path, whole_digest_);
}

double Pace::by_age_s() const { return std::clamp(since_start_.seconds() / 64, 0.25, 5.0); }

double Pace::batch_s() const {
  return std::isfinite(least_s_) ? std::max(by_age_s(), 3 * least_s_) : by_age_s();
}

// A batch that is short since its file has ended says nothing against longer ones.
void Pace::note(std::int64_t bytes, double seconds) {
  constexpr double kLeastBytes = 4 << 10;
  constexpr double kMostBytes = 1 << 30;
  least_s_ = std::min(least_s_, seconds);
  const double factor = std::min(batch_s() / seconds, 8.0);
  const double least = factor < 1 ? bytes_ / 2.0 : bytes_;
  bytes_ = std::llround(std::clamp(std::max(factor * bytes, least), kLeastBytes, kMostBytes));
}

}  // namespace wave
