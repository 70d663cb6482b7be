// Shared storage for probe.cpp. With SBX_FAULTS_OUT_RATE and SBX_FAULTS_ARCHIVE_RATE, the shared
// --out and the archive have that many bytes a second for all processes, and take time from each
// other. A write waits in its sync. A read waits too, unless this process has written the file and
// has not dropped it from the cache.
#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

class SharedDisk {
 public:
  /// The disk of this path under ROOT/disks, or null if that is a machine's own.
  static SharedDisk* of(const std::string& path) {
    // Threads still use them while the process exits.
    static auto* const out = make("SBX_FAULTS_OUT_RATE", false);
    static auto* const archive = make("SBX_FAULTS_ARCHIVE_RATE", true);
    if (path.starts_with("archive/")) return archive;
    return path.starts_with("outs/shared/") ? out : nullptr;
  }

  void write(int descriptor, std::int64_t bytes) {
    const std::scoped_lock lock(mutex_);
    unsynced_[inode(descriptor)] += bytes;
  }

  void sync(int descriptor) {
    std::unique_lock lock(mutex_);
    const auto file = unsynced_.find(inode(descriptor));
    const std::int64_t bytes = file == unsynced_.end() ? 0 : std::exchange(file->second, 0);
    lock.unlock();
    transfer(bytes);
  }

  void read(int descriptor, std::int64_t bytes) {
    std::unique_lock lock(mutex_);
    if (unsynced_.contains(inode(descriptor))) return;
    lock.unlock();
    transfer(bytes);
  }

  void drop_from_cache(int descriptor) {
    const std::scoped_lock lock(mutex_);
    const auto file = unsynced_.find(inode(descriptor));
    if (file != unsynced_.end() && file->second == 0) unsynced_.erase(file);
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Ticks = std::atomic<Clock::rep>;
  /// Processes take turns by slices, and so share the rate evenly.
  static constexpr std::int64_t kSliceBytes = 4096;

  static SharedDisk* make(const char* rate_name, bool has_queue) {
    const char* rate = std::getenv(rate_name);
    const char* root = std::getenv("SBX_FAULTS");
    if (rate == nullptr || root == nullptr) return nullptr;
    return new SharedDisk(root, std::strtod(rate, nullptr), has_queue);
  }

  SharedDisk(const std::string& root, double bytes_per_s, bool has_queue)
      : clock_(root + "/shared_disk"), bytes_per_s_(bytes_per_s), has_queue_(has_queue) {
    const int file = open(clock_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (ftruncate(file, sizeof(Ticks)) != 0) std::abort();
    busy_until_ = static_cast<Ticks*>(
        mmap(nullptr, sizeof(Ticks), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    close(file);
  }

  static ino_t inode(int descriptor) {
    struct stat status {};
    return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
  }

  void transfer(std::int64_t bytes) {
    const int turn =
        has_queue_ && bytes > kSliceBytes ? open(clock_.c_str(), O_RDONLY | O_CLOEXEC) : -1;
    if (turn >= 0) flock(turn, LOCK_EX);
    for (; bytes > 0; bytes -= kSliceBytes) {
      const auto slice = std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(
          static_cast<double>(std::min(bytes, kSliceBytes)) / bytes_per_s_));
      const Clock::rep now = Clock::now().time_since_epoch().count();
      Clock::rep before = *busy_until_;
      while (!busy_until_->compare_exchange_weak(before, std::max(before, now) + slice.count())) {
      }
      std::this_thread::sleep_until(Clock::time_point(Clock::duration(std::max(before, now))) +
                                    slice);
    }
    if (turn >= 0) close(turn);
  }

  std::string clock_;
  double bytes_per_s_;
  /// Large calls then go one at a time. The lab's pieces have hundreds of syncs each, and a 16th of
  /// them is written at once. Here one sync of each rank would end only with the whole checkpoint.
  bool has_queue_;
  Ticks* busy_until_ = nullptr;
  std::mutex mutex_;
  std::map<ino_t, std::int64_t> unsynced_;  ///< Of each file that this process has in its cache.
};
