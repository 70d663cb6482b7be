#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <system_error>
#include <vector>

namespace sbx::checkpoint {

using Path = std::filesystem::path;

/// The system calls that a store makes, so that a simulation can fail or crash each of them.
/// Nothing works through a folder that has been removed, and a listing is never older than its
/// call. Failures throw `std::system_error`.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  /// The names in `folder`; none if it does not exist.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  /// The same one by one, as the disk gives them, for a folder that may have millions.
  virtual void for_each_name(const Path& folder, const std::function<void(std::string)>& visit) {
    for (std::string& name : list(folder)) visit(std::move(name));
  }
  /// Fewer than `count` bytes only at the end of the file.
  virtual std::vector<std::byte> read(const Path& file, std::int64_t offset,
                                      std::int64_t count) = 0;
  /// Asks that the next read of this range come from the disk, and not from memory.
  virtual void uncache(const Path& /*file*/, std::int64_t /*offset*/, std::int64_t /*count*/) {}
  /// Offset 0 creates the file. It syncs before it closes: a later descriptor could miss the error.
  virtual void write_and_sync(const Path& file, std::int64_t offset,
                              std::span<const std::byte> bytes) = 0;
  /// Adds all of `bytes` or none of them. It creates the file if need be.
  virtual void append(const Path& file, std::span<const std::byte> bytes, bool sync) = 0;
  /// Also makes the folders above it. It is no error if it exists.
  virtual void make_folder(const Path& folder) = 0;
  virtual void sync_folder(const Path& folder) = 0;
  /// Replaces a file or an empty folder.
  virtual void rename(const Path& from, const Path& to) = 0;
  /// Gives a file a second name on the same disk, or a synced copy where hard links are refused.
  virtual void link(const Path& file, const Path& name) = 0;
  /// A file or an empty folder. It is no error if it is gone.
  virtual void remove(const Path& path) = 0;

  struct Inode {
    std::uint64_t number = 0;
    std::int64_t changed_ns = 0;
    Path path;  ///< With no links in it.
  };
  /// Nothing if the folder does not exist.
  virtual std::optional<Inode> inode_of(const Path& /*folder*/) { return std::nullopt; }

  /// A link has no size and no times, and is no folder.
  struct Status {
    bool is_folder = false;
    std::int64_t size = 0;
    std::int64_t modified_ns = 0;
    std::int64_t changed_ns = 0;
  };
  virtual std::optional<Status> status_of(const Path& /*path*/) { return std::nullopt; }
  /// When it was made, in nanoseconds, which no tool can set or change. 0 if the disk does not say.
  virtual std::int64_t birth_of(const Path& /*path*/) { return 0; }

  /// The bytes that the folder's disk has free. 0 if it does not say.
  virtual std::int64_t room_in(const Path& /*folder*/) { return 0; }

  /// Tells `is_occupied` that a process is at work in the folder, for as long as the result lives.
  /// It holds nobody up, and where the file system cannot do it nothing is ever occupied.
  virtual std::shared_ptr<void> occupy(const Path& /*folder*/) { return nullptr; }
  virtual bool is_occupied(const Path& /*folder*/) { return false; }

  /// Makes calls whose order does not matter. Syncs side by side share one wait for the disk.
  virtual void side_by_side(const std::vector<std::function<void()>>& calls) {
    for (const auto& call : calls) call();
  }
};

/// Whether a call failed because its file or folder is not there.
bool is_gone(const std::error_code& error);

/// Whether it failed for lack of room, on a disk that may be sound.
bool is_full(const std::error_code& error);

/// Absolute, since a client may change its working folder, and with no dots or final slash.
Path normal_path(const Path& path);

/// Returns once the disk of `path`, which need not exist, would take a write. A thread that writes
/// to a frozen disk keeps its process from ending, whereas one that waits here does not.
void await_writable(Path path);

/// `base::why_exposed` of a machine's store, or of an entry of sbx's in it.
std::string why_exposed(const Path& store);

/// The folders that it makes in `store` are closed to other users. The default is `SBX_STORE`.
std::unique_ptr<FileSystem> posix_file_system(const Path& store);
std::unique_ptr<FileSystem> posix_file_system();

}  // namespace sbx::checkpoint
