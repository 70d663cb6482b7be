#include "base/folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/environment.hpp"

namespace sbx::base {
namespace {

namespace fs = std::filesystem;

fs::path normal(const fs::path& path) {
  return (fs::absolute(path) / "").lexically_normal().parent_path();
}

/// How far an entry can be trusted, if it lies where anyone may write.
enum class Standing : std::uint8_t {
  own,     ///< This user's or root's, or it lies elsewhere, or nowhere.
  shared,  ///< A group of ours has it, or the folder's owner. In a container that may be anyone.
  planted,
};

Standing standing_of(const fs::path& path, struct stat& entry) {
  struct stat folder {};
  if (lstat(path.c_str(), &entry) != 0 || stat(path.parent_path().c_str(), &folder) != 0 ||
      (folder.st_mode & S_IWOTH) == 0 || entry.st_uid == geteuid() || entry.st_uid == 0) {
    return Standing::own;
  }
  const bool is_a_groups = entry.st_gid == getegid() || group_member(entry.st_gid) != 0;
  const bool is_shared =
      (entry.st_mode & S_IWOTH) == 0 && (is_a_groups || entry.st_uid == folder.st_uid);
  return is_shared ? Standing::shared : Standing::planted;
}

}  // namespace

fs::path given_store() {
  const fs::path store = environment_text("SBX_STORE");
  return store.empty() ? store : normal(store);
}

std::string why_exposed(const fs::path& store) {
  std::error_code unknown;
  struct stat top {};
  const bool is_anothers =
      stat(store.c_str(), &top) == 0 && top.st_uid != geteuid() && top.st_uid != 0;
  for (const fs::path& spelling : {normal(store), fs::weakly_canonical(store, unknown)}) {
    for (fs::path path = spelling; path.has_relative_path(); path = path.parent_path()) {
      struct stat entry {};
      const Standing standing = standing_of(path, entry);
      if (standing == Standing::own || (standing == Standing::shared && !is_anothers)) continue;
      return fmt::format(
          "{} belongs to user {}, who could read or redirect {}; give the store another place",
          path.string(), entry.st_uid, store.string());
    }
  }
  return "";
}

void make_folders(const fs::path& folder, const fs::path& store) {
  const fs::path whole = normal(folder);
  const fs::path top = store.empty() ? store : normal(store);
  const bool is_private = !top.empty() && std::ranges::mismatch(top, whole).in1 == top.end();
  if (!is_private) return void(fs::create_directories(folder));
  bool is_inside = false;
  for (fs::path path; const fs::path& name : whole) {
    path /= name;
    is_inside |= path == top;
    // A folder above the store may be a group's.
    const mode_t mode = is_inside ? S_IRWXU : S_IRWXU | S_IRWXG | S_IROTH | S_IXOTH;
    if (!fs::is_directory(path) && mkdir(path.c_str(), mode) != 0) {
      const int code = errno;
      if (!fs::is_directory(path))
        throw std::system_error(code, std::generic_category(), "cannot make " + path.string());
    }
    // Once it exists, nobody can take its name any more.
    struct stat entry {};
    const bool may_be_exposed =
        path == top || (is_inside && standing_of(path, entry) != Standing::own);
    if (const std::string why = may_be_exposed ? why_exposed(path) : ""; !why.empty())
      throw std::system_error(EPERM, std::generic_category(), why);
  }
}

void sync_folder(const std::filesystem::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int code = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  // EINVAL comes from network file systems whose folder changes are durable as they are made.
  if (code == 0 || code == EINVAL) return;
  throw std::system_error(code, std::generic_category(), "cannot sync " + folder.string());
}

std::error_code settled(const std::error_code& error, const fs::path& path) {
  if (error.value() != ESTALE || !path.has_relative_path()) return error;
  std::error_code above;
  for (fs::directory_iterator entry(fs::absolute(path).parent_path(), above);
       !above && entry != fs::directory_iterator(); entry.increment(above)) {
    if (entry->path().filename() == path.filename()) return error;
  }
  if (above && settled(above, fs::absolute(path).parent_path()).value() != ENOENT) return error;
  return std::make_error_code(std::errc::no_such_file_or_directory);
}

}  // namespace sbx::base
