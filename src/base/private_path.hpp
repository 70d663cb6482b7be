// Files in a folder whose name other users could take, such as one in /dev/shm. It may never have
// existed on this host, or a cleaner may remove it at any time. See journal/other-users.md.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace sbx::base {

/// A way to `path` through a descriptor of its folder, for as long as this object lives. It is
/// empty, so that every call on it fails, unless the folder is this user's and no link leads to it.
class PrivatePath {
 public:
  explicit PrivatePath(const std::filesystem::path& path)
      : folder_(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    const std::filesystem::path held = "/proc/self/fd/" + std::to_string(folder_);
    struct stat status {};
    std::error_code absent;
    if (fstat(folder_, &status) == 0 && status.st_uid == geteuid() &&
        (status.st_mode & S_IWOTH) == 0 &&
        std::filesystem::read_symlink(held, absent) / "" ==
            (path.parent_path() / "").lexically_normal()) {
      path_ = held / path.filename();
    }
  }
  PrivatePath(const PrivatePath&) = delete;
  PrivatePath& operator=(const PrivatePath&) = delete;
  ~PrivatePath() {
    if (folder_ >= 0) close(folder_);
  }

  /// The way to the folder itself.
  static PrivatePath into(const std::filesystem::path& folder) { return PrivatePath(folder / ""); }

  [[nodiscard]] const std::filesystem::path& get() const { return path_; }
  [[nodiscard]] const char* c_str() const { return path_.c_str(); }

 private:
  int folder_;
  std::filesystem::path path_;
};

}  // namespace sbx::base
