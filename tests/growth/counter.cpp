// Preloaded into the ranks of test_growth.py. At each event that a process logs, and at its exit,
// it appends that event's name and its work so far to the file SBX_COUNTS/PID.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <string_view>

namespace {

std::atomic<long> lookups = 0;  ///< Files opened, asked about or listed.
std::atomic<long> bytes_read = 0;
std::atomic<long> bytes_written = 0;
std::atomic<long> bytes_allocated = 0;  ///< It stands for the computing, which has no exact count.

void note(std::string_view event) {
  const char* folder = std::getenv("SBX_COUNTS");
  if (folder == nullptr) return;
  const std::string path = std::string(folder) + "/" + std::to_string(getpid());
  const auto file =
      syscall(SYS_openat, AT_FDCWD, path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  dprintf(static_cast<int>(file), "%.*s %ld %ld %ld %ld\n", static_cast<int>(event.size()),
          event.data(), lookups.load(), bytes_read.load(), bytes_written.load(),
          bytes_allocated.load());
  close(static_cast<int>(file));
}

[[gnu::destructor]] void note_exit() { note("exit"); }

long counted(long bytes, std::atomic<long>& count) {
  if (bytes > 0) count += bytes;
  return bytes;
}

}  // namespace

#pragma GCC visibility push(default)
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, *-no-malloc, *-vararg)
// NOLINTBEGIN(cert-dcl50-cpp, *-new-delete-overloads, cert-dcl54-cpp)
void* operator new(std::size_t bytes) {
  bytes_allocated += static_cast<long>(bytes);
  return std::malloc(bytes);
}

extern "C" {

int open(const char* path, int flags, ...) {
  std::va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  ++lookups;
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

int stat(const char* path, struct stat* status) noexcept {
  ++lookups;
  return fstatat(AT_FDCWD, path, status, 0);
}

int lstat(const char* path, struct stat* status) noexcept {
  ++lookups;
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

dirent* readdir(DIR* folder) {
  static const auto next = reinterpret_cast<dirent* (*)(DIR*)>(dlsym(RTLD_NEXT, "readdir"));
  ++lookups;
  return next(folder);
}

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  return counted(syscall(SYS_pread64, file, bytes, count, offset), bytes_read);
}

ssize_t read(int file, void* bytes, size_t count) {
  return counted(syscall(SYS_read, file, bytes, count), bytes_read);
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  return counted(syscall(SYS_pwrite64, file, bytes, count, offset), bytes_written);
}

ssize_t write(int file, const void* bytes, size_t count) {
  constexpr std::string_view kKey = R"("event": ")";
  const std::string_view text(static_cast<const char*>(bytes), count);
  if (const auto key = text.starts_with('{') ? text.find(kKey) : std::string_view::npos;
      key != std::string_view::npos) {
    const auto rest = text.substr(key + kKey.size());
    note(rest.substr(0, rest.find('"')));
  }
  return counted(syscall(SYS_write, file, bytes, count), bytes_written);
}
}
// NOLINTEND(cert-dcl50-cpp, *-new-delete-overloads, cert-dcl54-cpp)
// NOLINTEND(readability-inconsistent-declaration-parameter-name, *-no-malloc, *-vararg)
#pragma GCC visibility pop
