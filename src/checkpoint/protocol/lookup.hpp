// Where the files are that a start has found, going by their names.
#pragma once

#include "checkpoint/protocol/fence.hpp"

namespace sbx::checkpoint {

class Lookup {
 public:
  Lookup(const Cluster& cluster, const StoresFound& found);

  const std::map<SetId, std::vector<Source>>& manifests() const { return manifests_; }
  /// Each gives the machines before the archive.
  std::vector<Source> sources_of_manifest(const SetId& id) const;
  std::vector<Source> sources_of_list(const SetId& id) const;
  /// A store that could not be claimed is named only for a piece that no other has.
  std::vector<int> machines_with(const PieceId& id) const;
  /// Whether some machine or the archive has a file of each piece, and of any.
  bool has_all(const PieceSet& set) const;
  bool has_any(const PieceSet& set) const;

  /// Nothing if that copy is damaged, or cannot be read.
  Task<std::optional<Manifest>> fetch_from(Source source, SetId id);
  /// Any whole copy of a manifest will do: it is immutable, and says which checkpoint it is.
  Task<std::optional<Manifest>> fetch(SetId id);
  /// One of those that the start has met, if any.
  const std::string& disk_failure() const { return disk_failure_; }
  /// From now on a manifest with another fingerprint is no error.
  void take_any_problem() { takes_any_problem_ = true; }

 private:
  struct File {
    int rank = 0;
    int machine = -1;  ///< Negative for the archive, or for a store that is stranded.
    auto operator<=>(const File&) const = default;
  };

  std::span<const File> files_of(const SetId& id) const;
  std::size_t count_named(const PieceSet& set) const;

  const Cluster* cluster_;
  std::map<SetId, std::vector<Source>> manifests_;
  std::map<SetId, std::vector<Source>> lists_;
  /// Sorted. A large job has 100,000, and a start lists them several times.
  std::map<SetId, std::vector<File>> pieces_;
  std::map<PieceId, int> stranded_;
  std::string disk_failure_;
  bool takes_any_problem_ = false;
};

}  // namespace sbx::checkpoint
