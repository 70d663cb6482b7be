#include "store/read_notes.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/checksum.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {
namespace {

constexpr const char* kNotesName = "archive-read";
/// A quicker reading leaves no note.
constexpr double kNoteEvery_s = 0.1;

std::uint64_t checksum_of(const std::string& text) {
  return base::checksum(std::as_bytes(std::span(text)));
}

std::string line_of(std::uint64_t key, const Digest& digest) {
  const std::string line = fmt::format("{} {} {}", key, digest.size, digest.checksum);
  return fmt::format("{} {}", line, checksum_of(line));
}

}  // namespace

ReadNotes::ReadNotes(const Store& own, std::string job, std::function<void()> on_noted)
    : own_(&own), head_(std::move(job) + '\n'), on_noted_(std::move(on_noted)) {
  std::string text;
  try {
    const Buffer bytes = own.files().read(own.root() / kNotesName, 0, kMostRecordBytes);
    text.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  } catch (const std::system_error&) {
    return;  // All is read.
  }
  is_of_this_job_ = text.starts_with(head_);
  std::istringstream lines(is_of_this_job_ ? text : "");
  for (std::string line; std::getline(lines, line);) {
    std::uint64_t key = 0;
    Digest digest;
    std::istringstream(line) >> key >> digest.size >> digest.checksum;
    if (line == line_of(key, digest)) read_[key] = digest;
  }
}

ReadNotes::~ReadNotes() {
  if (is_of_this_job_) store();
}

bool ReadNotes::is_sound(const Store& archive, const Path& folder, const PieceId& id,
                         const PieceEntry& entry, std::int64_t& read_bytes) try {
  const std::string name = piece_name(id);
  const auto status = archive.files().status_of(folder / name);
  const auto [is_folder, size, modified_ns, changed_ns] = status.value_or(FileSystem::Status());
  const std::uint64_t key = checksum_of(
      fmt::format("{} {} {} {} {}", archive.root().string(), name, size, modified_ns, changed_ns));
  Digest digest = status && read_.contains(key) ? read_.at(key) : Digest();
  for (std::int64_t offset = digest.size; offset < entry.size && offset == digest.size;
       offset += kSegmentBytes) {
    digest = archive.digest(name, digest, Reading::cached);
    read_bytes += digest.size - offset;
    if (status) unstored_[key] = digest;
    if (since_stored_.seconds() >= kNoteEvery_s) store();
  }
  const bool is_listed = digest == Digest{entry.size, entry.checksum};
  // The disk may only have failed this once.
  if (!is_listed && status) unstored_[key] = read_[key] = {};
  return is_listed;
} catch (const std::system_error&) {
  return false;
}

void ReadNotes::store() try {
  if (unstored_.empty()) return;
  since_stored_ = {};
  // A crash may have cut the last line short.
  std::string lines = is_of_this_job_ ? "\n" : head_;
  for (const auto& [key, digest] : std::exchange(unstored_, {}))
    lines += line_of(key, digest) + '\n';
  if (!is_of_this_job_) own_->files().remove(own_->root() / kNotesName);
  own_->add_line(kNotesName, lines, Sync::no);
  is_of_this_job_ = true;
  if (on_noted_) on_noted_();
} catch (const std::system_error&) {
  return;  // A restart only reads more.
}

}  // namespace sbx::checkpoint
