// What several stores hold between them, for the operator's tools. It only reads, so it is safe
// beside a running job.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/store/holdings.hpp"

namespace sbx::checkpoint {

class Catalog {
 public:
  /// One store's copy of a file.
  struct Copy {
    Path store;
    std::string name;
  };
  struct Checkpoint {
    SetId id;
    std::optional<Manifest> manifest;  ///< Nothing if no copy is whole.
    int manifest_copies = 0;
    std::vector<Copy> damaged_manifests;
  };
  struct Piece {
    Buffer file;  ///< Empty if no copy is good.
    int good_copies = 0;
    std::vector<Copy> damaged;
  };

  /// Each path is a store, an archive, or a folder that has them inside, as an output folder and
  /// the store of `sbx run` do. Of several runs in a launcher's stores, `folder` picks the one with
  /// that output folder. Throws `Exit::bad_input` if they hold no store.
  explicit Catalog(const std::vector<Path>& paths, const Path& folder = {});

  const std::vector<Path>& stores() const { return stores_; }
  /// In the order that a restart on these stores would try them. One that only a mark tells of has
  /// no manifest.
  const std::vector<Checkpoint>& checkpoints() const { return checkpoints_; }
  /// Whether a store was given that is meant to hold whole checkpoints.
  bool has_archive() const { return holdings_.archive.has_value(); }
  /// Throws `Exit::bad_input` where a restart would, since `id` is another job's and would replace
  /// the stores' own checkpoints.
  void require_no_intruder(const SetId& id) const;

  /// Going by names alone.
  int count_copies(const PieceId& id) const;
  bool is_complete(const Checkpoint& checkpoint) const;
  /// Reads and checks every copy.
  Piece read(const PieceSet& set, int saving_rank) const;

 private:
  void add_store(const Path& root, std::map<SetId, Checkpoint>& found);
  /// Nothing if a running job has deleted it meanwhile.
  std::optional<Buffer> read_file(const Copy& copy, std::int64_t most_bytes) const;

  std::unique_ptr<FileSystem> files_ = posix_file_system();
  std::vector<Path> stores_;
  std::vector<Checkpoint> checkpoints_;
  std::map<PieceId, std::vector<Copy>> pieces_;
  Holdings holdings_;
};

}  // namespace sbx::checkpoint
