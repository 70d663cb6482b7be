#pragma once

#include <atomic>

#include "store/file_system.hpp"

namespace sbx::checkpoint {

/// Sets a flag at each call, by which another thread can tell a long job from a hung disk.
class WatchedFiles final : public FileSystem {
 public:
  WatchedFiles(FileSystem& files, std::atomic<bool>& has_moved)
      : files_(&files), has_moved_(&has_moved) {}

  std::vector<std::string> list(const Path& folder) override {
    std::vector<std::string> names;
    for_each_name(folder, [&](std::string name) { names.push_back(std::move(name)); });
    return names;
  }
  void for_each_name(const Path& folder, const std::function<void(std::string)>& visit) override {
    next().for_each_name(folder, [&](std::string name) {
      next();
      visit(std::move(name));
    });
  }
  std::vector<std::byte> read(const Path& file, std::int64_t offset, std::int64_t count) override {
    return next().read(file, offset, count);
  }
  void uncache(const Path& file, std::int64_t offset, std::int64_t count) override {
    next().uncache(file, offset, count);
  }
  void write_and_sync(const Path& file, std::int64_t offset,
                      std::span<const std::byte> bytes) override {
    next().write_and_sync(file, offset, bytes);
  }
  void append(const Path& file, std::span<const std::byte> bytes, bool sync) override {
    next().append(file, bytes, sync);
  }
  void make_folder(const Path& folder) override { next().make_folder(folder); }
  void sync_folder(const Path& folder) override { next().sync_folder(folder); }
  void rename(const Path& from, const Path& to) override { next().rename(from, to); }
  void link(const Path& file, const Path& name) override { next().link(file, name); }
  void remove(const Path& path) override { next().remove(path); }
  std::optional<Inode> inode_of(const Path& folder) override { return next().inode_of(folder); }
  std::optional<Status> status_of(const Path& path) override { return next().status_of(path); }
  std::int64_t birth_of(const Path& path) override { return next().birth_of(path); }
  bool is_occupied(const Path& folder) override { return next().is_occupied(folder); }
  void side_by_side(const std::vector<std::function<void()>>& calls) override {
    next().side_by_side(calls);
  }

 private:
  FileSystem& next() {
    *has_moved_ = true;
    return *files_;
  }

  FileSystem* files_;
  std::atomic<bool>* has_moved_;
};

}  // namespace sbx::checkpoint
