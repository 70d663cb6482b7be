// Preloaded into every process of a fault test. With SBX_FAULTS=ROOT it sees the calls on files
// under ROOT/disks, appends each to ROOT/journal, and holds or fails those that ROOT/rules names.
//
// A journal line is MACHINE, OPERATION, PATH and DETAIL with tabs between. All processes append to
// one file, so its order is the order of cause and effect, whatever the clocks do.
// A rule is "NUMBER ERRNO DELAY STEP MACHINE PATTERN". It applies to the calls whose "OPERATION
// PATH DETAIL" matches, once the process has written something of STEP. Errno 0 holds the call for
// DELAY seconds, or with 0 for as long as the rule stands. A rule for "exchange" keeps the steps
// from outrunning the saves.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>

#include "shared_disk.hpp"

namespace {

namespace fs = std::filesystem;

constexpr useconds_t kHoldPoll_us = 2000;
constexpr long kFreeExchanges = 80;

std::atomic<long> highest_step = 0;
/// Since the last save, if this process logs saves.
std::atomic<long> unsaved_exchanges = -1;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

/// The part of the path after ROOT/disks/, or nothing if it lies elsewhere.
std::string watched(const std::string& path) {
  const std::string disks = variable("SBX_FAULTS") + "/disks/";
  return path.starts_with(disks) ? path.substr(disks.size()) : "";
}

mode_t mode_of(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 ? status.st_mode : 0;
}

std::string watched(int descriptor) {
  // Signal handlers write to pipes and sockets, and must not reach malloc.
  if (const mode_t mode = mode_of(descriptor); !S_ISREG(mode) && !S_ISDIR(mode)) return "";
  std::error_code closed;
  return watched(fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed));
}

struct Rule {
  std::string number;
  int error = 0;
  unsigned delay_s = 0;
  long step = 0;
  std::string machine;
  std::string pattern;
};

class Call {
 public:
  Call(std::string operation, std::string path, std::string detail = "")
      : operation_(std::move(operation)), path_(std::move(path)), detail_(std::move(detail)) {}

  /// Waits while a rule holds the call. Sets errno and returns false if a rule fails it.
  [[nodiscard]] bool admit() const {
    if (path_.empty()) return true;
    std::string held_by;
    while (const auto rule = matching_rule()) {
      if (rule->delay_s > 0) {
        sleep(rule->delay_s);
        break;
      }
      if (rule->number != held_by) {
        Call(rule->error == 0 ? "held" : "refused", path_,
             rule->number + " " + std::to_string(highest_step))
            .record();
      }
      held_by = rule->number;
      errno = rule->error;
      if (rule->error != 0) return false;
      usleep(kHoldPoll_us);
    }
    return true;
  }

  void record() const {
    if (path_.empty()) return;
    const int saved_errno = errno;
    const std::string line =
        variable("SBX_MACHINE") + '\t' + operation_ + '\t' + path_ + '\t' + detail_ + '\n';
    const std::string journal = variable("SBX_FAULTS") + "/journal";
    const int file = open(journal.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
    syscall(SYS_write, file, line.data(), line.size());
    close(file);
    errno = saved_errno;
  }

  /// Makes the system call, and records it if it succeeds.
  template <class... Arguments>
  [[nodiscard]] long make(long number, Arguments... arguments) const {
    const long result = admit() ? syscall(number, arguments...) : -1;
    if (result >= 0) record();
    return result;
  }

  [[nodiscard]] std::optional<Rule> matching_rule() const {
    const std::string text = operation_ + ' ' + path_ + ' ' + detail_;
    std::ifstream rules(variable("SBX_FAULTS") + "/rules");
    for (Rule rule; std::getline(rules >> rule.number >> rule.error >> rule.delay_s >> rule.step >>
                                     rule.machine >> std::ws,
                                 rule.pattern);) {
      if (highest_step >= rule.step && fnmatch(rule.pattern.c_str(), text.c_str(), 0) == 0 &&
          fnmatch(rule.machine.c_str(), variable("SBX_MACHINE").c_str(), 0) == 0) {
        return rule;
      }
    }
    return std::nullopt;
  }

 private:
  std::string operation_;
  std::string path_;
  std::string detail_;
};

void note_step(const std::string& text) {
  for (const std::string_view marker : {"-step", "\"step\": ", "/state_"}) {
    const auto at = text.find(marker);
    if (at == std::string::npos) continue;
    const long step = std::strtol(&text[at + marker.size()], nullptr, 10);
    highest_step = std::max(highest_step.load(), step);
  }
}

/// A save needs the stepping thread, so that cannot be held until the save ends. Each exchange
/// waits a millisecond longer than the one before, and a save of a minute so costs some 400
/// exchanges.
void let_saves_catch_up() {
  if (unsaved_exchanges < 0) return;
  const long late = ++unsaved_exchanges - kFreeExchanges;
  if (late > 0 && Call("exchange", "").matching_rule())
    usleep(static_cast<useconds_t>(1000 * late));
}

/// Files are soon deleted, and the checker needs to know what each manifest listed, and to decode a
/// checkpoint that the result has replaced. A piece is only linked, which costs the save no time.
void copy_for_the_checker(const std::string& draft, const fs::path& target) {
  const bool is_piece = target.extension() == ".piece";
  if (!is_piece && target.extension() != ".manifest" && target.extension() != ".list") return;
  const fs::path folder = fs::path(variable("SBX_FAULTS")) / "listed" / target.filename();
  std::error_code fenced;
  fs::create_directories(folder, fenced);
  const fs::path copy = folder / std::to_string(getpid());
  if (is_piece) return fs::create_hard_link(draft, copy, fenced);
  fs::copy_file(draft, copy, fenced);
}

int sync_with(long number, int descriptor) {
  const bool folder = S_ISDIR(mode_of(descriptor));
  const std::string path = watched(descriptor);
  if (auto* disk = SharedDisk::of(path)) disk->sync(descriptor);
  return static_cast<int>(Call(folder ? "sync_folder" : "sync", path).make(number, descriptor));
}

}  // namespace

#pragma GCC visibility push(default)
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  const std::string path = watched(descriptor);
  note_step(path);
  if (auto* disk = SharedDisk::of(path)) disk->write(descriptor, static_cast<long>(count));
  return Call("write", path).make(SYS_pwrite64, descriptor, bytes, count, offset);
}

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  const bool is_launcher = std::string_view(program_invocation_short_name) == "sbx";
  const std::string path = watched(descriptor);
  if (!Call("read", path, is_launcher ? "launcher" : "rank").admit()) return -1;
  const long got = syscall(SYS_pread64, descriptor, bytes, count, offset);
  if (auto* disk = SharedDisk::of(path); disk != nullptr && got > 0) disk->read(descriptor, got);
  return got;
}

int posix_fadvise(int descriptor, off_t offset, off_t count, int advice) noexcept {
  auto* disk = SharedDisk::of(watched(descriptor));
  if (disk != nullptr && advice == POSIX_FADV_DONTNEED) disk->drop_from_cache(descriptor);
  return syscall(SYS_fadvise64, descriptor, offset, count, advice) == 0 ? 0 : errno;
}

ssize_t write(int descriptor, const void* bytes, size_t count) {
  const std::string path = watched(descriptor);
  if (!path.ends_with("events.jsonl")) {
    const std::string_view text(static_cast<const char*>(bytes), count);
    if (text.starts_with(R"({"event":"finished")")) let_saves_catch_up();
    return Call("write", path).make(SYS_write, descriptor, bytes, count);
  }
  const std::string line(static_cast<const char*>(bytes), count - 1);
  note_step(line);
  if (line.find("checkpoint_saved") != std::string::npos) unsaved_exchanges = 0;
  // The claim is recorded even if this disk then refuses it.
  const Call event("event", path, line);
  event.record();
  const long result =
      Call("write", path, line).admit() ? syscall(SYS_write, descriptor, bytes, count) : -1;
  return result >= 0 && event.admit() ? result : -1;
}

/// libfaketime, loaded after this, would move the absolute times of monotonic timers too.
int timerfd_settime(int timer, int flags, const itimerspec* next, itimerspec* last) noexcept {
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, next, last));
}

int fsync(int descriptor) { return sync_with(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_with(SYS_fdatasync, descriptor); }

/// Recorded beforehand: a successor must never find a file that the journal does not have.
int rename(const char* from, const char* to) noexcept {
  const Call call("rename", watched(to), watched(from));
  if (!call.admit()) return -1;
  if (std::string_view(from).ends_with(".draft")) copy_for_the_checker(from, watched(to));
  call.record();
  const auto result = syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
  Call(result == 0 ? "renamed" : "not_renamed", watched(to), watched(from)).record();
  return static_cast<int>(result);
}

int remove(const char* path) noexcept {
  std::error_code absent;
  const int flags = fs::is_directory(fs::symlink_status(path, absent)) ? AT_REMOVEDIR : 0;
  return static_cast<int>(Call("remove", watched(path)).make(SYS_unlinkat, AT_FDCWD, path, flags));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility pop
