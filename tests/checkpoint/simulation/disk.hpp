// A file system in memory that promises no more than POSIX does: until it is synced, each write
// and each change to a folder may or may not survive a power loss.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>

#include "store/file_system.hpp"
#include "store/format/serial.hpp"

namespace sbx::checkpoint::simulation {

using Random = std::mt19937_64;

/// Each is a fault that a checkpoint library has shipped. Planting it under the real code shows
/// that the simulation would find it there.
enum class Bug : std::uint8_t {
  none,
  file_not_synced,
  folder_not_synced,
  failed_sync_ignored,
  old_deleted_first,
  index_rewritten_in_place,
  no_fence,
  drafts_not_removed,
  no_majority_rule,
  one_copy,
};

class Disk final : public FileSystem {
  struct Node;

 public:
  /// The folders that an NFS client has looked up. It reaches each by its old path for ever,
  /// whoever renames it, until it is removed.
  using CachedNames = std::map<Path, std::shared_ptr<Node>>;
  enum class Call : std::uint8_t { read, write, sync, rename, remove };
  /// Runs before each system call. It may throw, or let the rest of the world move on.
  std::function<void(Call)> before = [](Call) {};
  /// Runs before that, if a piece's bytes are to be read or written. It may throw.
  std::function<void(Call)> before_piece{};
  CachedNames* cached = nullptr;  ///< Those of the caller, if it caches any.
  Bug bug = Bug::none;

  std::vector<std::string> list(const Path& folder) override;
  Buffer read(const Path& file, std::int64_t offset, std::int64_t count) override;
  void write_and_sync(const Path& file, std::int64_t offset,
                      std::span<const std::byte> bytes) override;
  void append(const Path& /*file*/, std::span<const std::byte> /*bytes*/, bool /*sync*/) override {}
  void make_folder(const Path& folder) override;
  void sync_folder(const Path& folder) override;
  void rename(const Path& from, const Path& to) override;
  void link(const Path& file, const Path& name) override {
    write_and_sync(name, 0, read(file, 0, std::int64_t{1} << 30));
  }
  void remove(const Path& path) override;
  std::int64_t room_in(const Path& /*folder*/) override { return std::int64_t{1} << 40; }

  void lose_power(Random& random);
  void wipe() { root_ = std::make_shared<Node>(); }
  /// Flips, shortens, deletes or swaps some of the files.
  void corrupt(Random& random);
  /// Flips a bit in the file of this name, if there is one.
  void damage(const std::string& file);

  /// By name, the files that are sure to survive a power loss whole.
  std::map<std::string, const Buffer*> durable_files() const;
  std::vector<std::string> file_names() const;

 private:
  using Entries = std::map<std::string, std::shared_ptr<Node>>;
  /// Creates if `from` is empty, deletes if `to` is, and renames otherwise.
  struct Change {
    std::string from;
    std::string to;
    std::shared_ptr<Node> node;
    void apply(Entries& entries) const;
  };
  struct Node {
    bool is_file = false;
    Buffer data;
    bool removed = false;
    bool dirty = false;
    bool lost = false;  ///< A sync failed. Later ones succeed, but the data never gets there.
    Entries entries;
    Entries durable;
    std::vector<Change> unsynced;
  };

  std::shared_ptr<Node> find(const Path& path) const;
  std::shared_ptr<Node> require(const Path& path) const;
  static void change(Node& folder, Change change);
  static void lose_power(Node& node, Random& random);
  void visit(bool durable, const std::function<void(Node&, const std::string&)>& visitor) const;
  void plant_bugs(const Path& draft) const;

  std::shared_ptr<Node> root_ = std::make_shared<Node>();
};

}  // namespace sbx::checkpoint::simulation
