#include "store/file_system.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <future>
#include <system_error>

#include "base/disk_work.hpp"
#include "base/folder.hpp"
#include "base/life.hpp"

// The C library's `clone`, by its other name. The thread sanitizer replaces `clone` and takes it
// for a fork. With shared memory, it then overlooks every lock and hand-over of the calling thread.
extern "C" decltype(clone) clone_itself __asm__("__clone");

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

using base::settled;

/// For a call that throws its own errors about `path`.
template <class Call>
void settling(const Path& path, const Call& call) try {
  call();
} catch (const std::system_error& error) {
  if (const auto code = settled(error.code(), path); code != error.code())
    throw std::system_error(code, path.string());
  throw;
}

class File {
 public:
  File(const Path& path, int flags)
      : path_(path), descriptor_(::open(path.c_str(), flags | O_CLOEXEC, 0666)) {
    if (descriptor_ < 0) fail("open");
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    ::close(descriptor_);
    note_progress();
  }

  int get() const { return descriptor_; }

  std::int64_t size() const {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) fail("measure");
    return status.st_size;
  }

  [[noreturn]] void fail(const std::string& verb, int code = errno) const {
    throw std::system_error(settled({code, std::generic_category()}, path_),
                            "cannot " + verb + " " + path_.string());
  }

 private:
  Path path_;
  int descriptor_;
};

std::int64_t nanoseconds(const timespec& time) {
  return std::clamp<std::int64_t>(time.tv_sec, 0, 9'000'000'000) * 1'000'000'000 + time.tv_nsec;
}

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(Path store) : store_(std::move(store)) {}

  std::vector<std::string> list(const Path& folder) override {
    std::vector<std::string> names;
    for_each_name(folder, [&](std::string name) { names.push_back(std::move(name)); });
    return names;
  }

  void for_each_name(const Path& folder, const std::function<void(std::string)>& visit) override {
    std::error_code error;
    const fs::directory_iterator entries(folder, error);
    if (error && !is_gone(settled(error, folder))) {
      throw std::system_error(error, "cannot list " + folder.string());
    }
    for (const auto& entry : entries) visit(entry.path().filename());
  }

  std::vector<std::byte> read(const Path& path, std::int64_t offset, std::int64_t count) override {
    const File file(path, O_RDONLY);
    std::vector<std::byte> bytes(std::clamp<std::int64_t>(file.size() - offset, 0, count));
    const std::int64_t done = read_at(file.get(), offset, bytes);
    if (done < 0) file.fail("read");
    bytes.resize(done);
    return bytes;
  }

  void uncache(const Path& path, std::int64_t offset, std::int64_t count) override {
    const File file(path, O_RDONLY);
    ::posix_fadvise(file.get(), offset, count, POSIX_FADV_DONTNEED);
  }

  void write_and_sync(const Path& path, std::int64_t offset,
                      std::span<const std::byte> bytes) override {
    const File file(path, offset == 0 ? O_WRONLY | O_CREAT | O_EXCL : O_WRONLY);
    for (std::size_t done = 0; done < bytes.size();) {
      const auto put = ::pwrite(file.get(), &bytes[done], bytes.size() - done, offset + done);
      if (put < 0 && errno != EINTR) file.fail("write");
      if (put > 0) done += put;
    }
    // Never retried: Linux marks the pages clean when it fails, so a second call would lie.
    if (::fsync(file.get()) != 0) file.fail("sync");
  }

  void append(const Path& path, std::span<const std::byte> bytes, bool sync) override {
    struct stat name {};
    const bool is_own = ::lstat(path.c_str(), &name) == 0 && name.st_uid == ::geteuid();
    // Another user's link must not steer the write.
    const File file(path, O_WRONLY | O_CREAT | O_APPEND | (is_own ? 0 : O_NOFOLLOW));
    const auto put = ::write(file.get(), bytes.data(), bytes.size());
    if (put < 0) file.fail("write");
    if (put < std::ssize(bytes)) {
      if (::ftruncate(file.get(), file.size() - put) != 0) file.fail("shorten");
      file.fail("write", ENOSPC);
    }
    if (sync && ::fdatasync(file.get()) != 0) file.fail("sync");
  }

  void make_folder(const Path& folder) override { base::make_folders(folder, store_); }

  void sync_folder(const Path& folder) override {
    settling(folder, [&] { base::sync_folder(folder); });
  }

  void rename(const Path& from, const Path& to) override {
    settling(from, [&] { fs::rename(from, to); });
  }

  void link(const Path& file, const Path& name) override {
    std::error_code refused;
    fs::create_hard_link(file, name, refused);
    if (!refused) return;
    settling(file, [&] { fs::copy_file(file, name); });
    const File copy(name, O_RDONLY);
    if (::fsync(copy.get()) != 0) copy.fail("sync");
  }

  void remove(const Path& path) override {
    std::error_code error;
    fs::remove(path, error);
    if (error && !is_gone(settled(error, path)))
      throw std::system_error(error, "cannot remove " + path.string());
  }

  std::optional<Inode> inode_of(const Path& folder) override {
    struct stat status {};
    if (::stat(folder.c_str(), &status) != 0) return std::nullopt;
    return Inode{status.st_ino, nanoseconds(status.st_ctim), fs::canonical(folder)};
  }

  std::optional<Status> status_of(const Path& path) override {
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0) return std::nullopt;
    if (!S_ISREG(status.st_mode)) return Status{S_ISDIR(status.st_mode)};
    return Status{false, status.st_size, nanoseconds(status.st_mtim), nanoseconds(status.st_ctim)};
  }

  std::int64_t room_in(const Path& folder) override {
    std::error_code error;
    const auto space = std::filesystem::space(folder, error);
    return error ? 0 : static_cast<std::int64_t>(space.available);
  }

  std::int64_t birth_of(const Path& path) override {
    struct statx status {};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 ||
        (status.stx_mask & STATX_BTIME) == 0)
      return 0;
    return nanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
  }

  std::shared_ptr<void> occupy(const Path& folder) override {
    auto open = std::make_shared<File>(folder, O_RDONLY);
    ::flock(open->get(), LOCK_SH | LOCK_NB);
    return open;
  }

  bool is_occupied(const Path& folder) override {
    const File open(folder, O_RDONLY);
    return ::flock(open.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  }

  void side_by_side(const std::vector<std::function<void()>>& calls) override {
    std::vector<std::future<void>> running;
    running.reserve(calls.size());
    for (const auto& call : calls) running.push_back(std::async(call));
    for (auto& call : running) call.get();
  }

 private:
  Path store_;
};

}  // namespace

bool is_gone(const std::error_code& error) { return error.value() == ENOENT; }

bool is_full(const std::error_code& error) {
  return error.value() == ENOSPC || error.value() == EDQUOT;
}

std::string why_exposed(const Path& store) {
  std::string why = base::why_exposed(store);
  std::error_code absent;
  if (!why.empty() ||
      (fs::status(store, absent).permissions() & fs::perms::others_write) == fs::perms::none ||
      absent)
    return why;
  for (const char* name : {"checkpoints", "drafts", "runs", "rescued", "certificates",
                           "events.jsonl", "tenants", "folders", "seats", "node.votes"}) {
    if (why.empty()) why = base::why_exposed(store / name);
  }
  return why;
}

Path normal_path(const Path& path) {
  return (fs::absolute(path) / "").lexically_normal().parent_path();
}

// A process of its own removes a folder that is not there. Unlike a fork, it leaves MPI's pinned
// memory alone, and sends the program no SIGCHLD.
void await_writable(Path path) {
  while (!fs::is_directory(path) && path.has_relative_path()) path = path.parent_path();
  std::string absent = path / ".sbx-absent";
  const auto attempt = [](void* name) {
    // A launcher waits for whoever has a rank's pipes.
    syscall(SYS_close_range, 0U, ~0U, 0U);
    return ::rmdir(static_cast<const char*>(name));
  };
  std::vector<std::byte> stack(256 << 10);
  const pid_t child =
      clone_itself(attempt, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, absent.data());
  if (child > 0) waitpid(child, nullptr, __WALL);
}

std::unique_ptr<FileSystem> posix_file_system() { return posix_file_system(base::given_store()); }

std::unique_ptr<FileSystem> posix_file_system(const Path& store) {
  return std::make_unique<PosixFileSystem>(store);
}

}  // namespace sbx::checkpoint
