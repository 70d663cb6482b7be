#include "store/output_files.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::checkpoint {
namespace {

/// An empty file that never changes. No copy can have its change time, and a copy has its
/// modification time only if it has kept those of all files.
constexpr const char* kStampName = "stamp";
/// zip keeps times to 2 s. A time that has passed through a float may rise a little.
constexpr std::int64_t kCoarsestTime_ns = 2'000'000'000;
constexpr std::int64_t kMostRoundedUp_ns = 1'000'000;

/// Calls `visit` with each file of the program's or the user's, until that returns true.
template <class Visit>
bool find_file(FileSystem& files, const Path& top, const Path& folder, const Visit& visit) {
  std::vector<std::string> names;
  try {
    const auto inner = files.status_of(top / folder / kCheckpointsFolder);
    if (inner && inner->is_folder && Store(files, top / folder).owner()) return false;
    names = files.list(top / folder);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::permission_denied) throw;
    return visit(folder, FileSystem::Status{});
  }
  return std::ranges::any_of(names, [&](const std::string& name) {
    const auto status = files.status_of(top / folder / name);
    if (!status || name.starts_with(kOutStoreName)) return false;
    return status->is_folder ? find_file(files, top, folder / name, visit)
                             : visit(folder / name, *status);
  });
}

FileSystem::Status stamp_of(const Store& out) {
  return out.files().status_of(out.root() / kStampName).value_or(FileSystem::Status{});
}

void put_stamped(const Store& out, Reached note, std::uint64_t nonce) {
  if (stamp_of(out).changed_ns == 0) out.add_line(kStampName, "", Sync::with_name);
  const auto stamp = stamp_of(out);
  note.stamp_modified_ns = stamp.modified_ns;
  note.stamp_changed_ns = stamp.changed_ns;
  out.put(kReachedName, nonce, seal(note));
}

/// Nothing unless the folder is a copy, and has a list.
std::optional<Reached> list_of_original(const Store& out, const FileSystem::Status& stamp) {
  try {
    auto note = unseal_if_whole<Reached>(out.read_record(kReachedName));
    if (note && !note->files.empty() && note->stamp_changed_ns != stamp.changed_ns) return note;
  } catch (const std::system_error& error) {
    if (!is_gone(error.code())) throw;
  }
  return std::nullopt;
}

std::string note_name(std::uint64_t run) { return fmt::format("run-{:08x}", run >> 32); }

}  // namespace

bool has_output_files(const Store& out) {
  return find_file(out.files(), out.root().parent_path(), {}, [](auto&&...) { return true; });
}

void list_output_files(const Store& out, const SetId& save, std::uint64_t nonce) {
  const Path top = out.root().parent_path();
  Reached note{save};
  find_file(out.files(), top, {}, [&](const Path& file, const FileSystem::Status& status) {
    // The stores can write a stream's file again.
    if (!out.files().status_of(stream_note_of(top / file)))
      note.files.push_back({file, status.size, status.modified_ns});
    return false;
  });
  put_stamped(out, std::move(note), nonce);
}

std::string stale_output_file(const Store& out) {
  const auto stamp = stamp_of(out);
  const auto note = list_of_original(out, stamp);
  if (!note) return "";
  const std::int64_t shift_ns = stamp.modified_ns - note->stamp_modified_ns;
  const std::int64_t slack_ns =
      shift_ns != 0 && shift_ns < kMostRoundedUp_ns ? kCoarsestTime_ns : 0;
  for (const Reached::File& listed : note->files) {
    const auto found = out.files().status_of(out.root().parent_path() / listed.name);
    if (!found || found->modified_ns < listed.modified_ns - slack_ns) return listed.name;
    const bool is_rewritten = shift_ns == 0 && found->modified_ns > listed.modified_ns;
    if (found->size < listed.size && !is_rewritten) return listed.name;
  }
  return "";
}

void adopt_output_files(const Store& out, std::uint64_t nonce) {
  if (auto note = list_of_original(out, stamp_of(out))) put_stamped(out, std::move(*note), nonce);
}

void note_run(const Store& out, std::uint64_t run) {
  if (out.owner().value_or(Incarnation{}).run() == run) return;
  out.files().make_folder(out.root());
  out.add_line(note_name(run), "", Sync::with_name);
}

bool has_noted_run(const Store& out, std::uint64_t run) {
  return out.files().status_of(out.root() / note_name(run)).has_value();
}

}  // namespace sbx::checkpoint
