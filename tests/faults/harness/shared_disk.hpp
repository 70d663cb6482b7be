// Shared storage for probe.cpp. With SBX_FAULTS_SHARED_RATE, the archive and the shared --out have
// that many bytes a second between them, for all processes. A write waits in its sync. A read waits
// too, unless this process has written the file and has not dropped it from the cache.
#pragma once

#include <fcntl.h>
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
    const char* rate = std::getenv("SBX_FAULTS_SHARED_RATE");
    const char* root = std::getenv("SBX_FAULTS");
    if (rate == nullptr || root == nullptr) return nullptr;
    if (!path.starts_with("archive/") && !path.starts_with("outs/shared/")) return nullptr;
    // Threads still use it while the process exits.
    static auto* const disk = new SharedDisk(root, std::strtod(rate, nullptr));
    return disk;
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

  SharedDisk(const std::string& root, double bytes_per_s) : bytes_per_s_(bytes_per_s) {
    const int file = open((root + "/shared_disk").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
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
  }

  double bytes_per_s_;
  Ticks* busy_until_ = nullptr;
  std::mutex mutex_;
  std::map<ino_t, std::int64_t> unsynced_;  ///< Of each file that this process has in its cache.
};
