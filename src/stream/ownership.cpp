#include "stream/ownership.hpp"

#include <fmt/format.h>
#include <mpi.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <random>

#include "pulse/pulse.hpp"
#include "store/file_system.hpp"

namespace sbx::stream {
namespace {

namespace fs = std::filesystem;
using checkpoint::StreamNote;

std::uint64_t random_word() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

/// Stands for the folder of a run that has none. A launcher's restart gives the same.
std::string place_in_job(const fs::path& file) {
  static std::mutex mutex;
  static std::map<fs::path, int> uses;
  const std::scoped_lock lock(mutex);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return pulse::job().empty() ? "" : fmt::format("{} {} {}", pulse::job(), rank, ++uses[file]);
}

}  // namespace

Ownership::Ownership(fs::path file, const fs::path& folder)
    : file_(std::move(file)),
      is_in_folder_(!folder.empty() && file_.string().starts_with((folder / "").string())),
      own_{random_word(),
           folder.empty()
               ? place_in_job(file_)
               : ((folder / "").parent_path().lexically_relative(file_.parent_path())).string()} {}

bool Ownership::owns(const std::optional<StreamNote>& note) const {
  // An earlier release wrote no note, and a copy may leave it out.
  if (!note) return restored_ && is_in_folder_;
  const bool is_of_folder = !own_.folder.empty() && note->folder == own_.folder;
  const bool may_be_of_copy = has_stores_in_folder_ && !is_of_folder && note->last_part;
  if (note->run == own_.run && !may_be_of_copy) return true;
  // That run may have lost its stores before its first save. If it lives, it sees this at its end.
  if (!note->is_whole) return is_of_folder;
  // A branch has its own copy of the file, or holds every frame of it.
  const auto is_last = [&](const auto& part) { return part.set == note->last_part; };
  return restored_ && ((is_of_folder && is_in_folder_) || std::ranges::any_of(*restored_, is_last));
}

Obstacle Ownership::why_anothers() const {
  const auto files = checkpoint::posix_file_system();
  const fs::path path = checkpoint::stream_note_of(file_);
  const auto status = files->status_of(file_);
  if (!status) return {};
  std::optional<StreamNote> note;
  try {
    if (files->status_of(path))
      note = checkpoint::unseal_if_whole<StreamNote>(
          files->read(path, 0, checkpoint::kMostRecordBytes));
  } catch (const std::system_error& error) {
    return {error.what(), error.code()};
  } catch (const std::exception& error) {
    return {error.what()};
  }
  if ((!note && status->size == 0) || owns(note)) return {};
  return {fmt::format(
      "this run did not write {}, and would replace it. Give each run its own file, or remove that "
      "one",
      file_.string())};
}

std::string Ownership::note_whole(std::optional<checkpoint::SetId> last_part) const {
  return write({own_.run, own_.folder, true, last_part});
}

std::string Ownership::write(const StreamNote& note) const {
  const auto files = checkpoint::posix_file_system();
  const fs::path path = checkpoint::stream_note_of(file_);
  const fs::path draft = fmt::format("{}-{:016x}", path.string(), random_word());
  try {
    files->write_and_sync(draft, 0, checkpoint::seal(note));
    files->rename(draft, path);
    files->sync_folder(path.parent_path());
  } catch (const std::system_error& error) {
    return error.what();
  }
  return "";
}

}  // namespace sbx::stream
