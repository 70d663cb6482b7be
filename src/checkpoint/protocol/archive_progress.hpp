// How far earlier starts have got with the archive, going by the names of its files.
// See journal/a-slow-archive.md.
#pragma once

#include "checkpoint/protocol/parts.hpp"

namespace sbx::checkpoint {

/// A checkpoint that the last start was to copy to the archive.
struct Undrained {
  Manifest manifest;              ///< With this incarnation's machines as the holders.
  std::vector<PieceSet> parts{};  ///< Likewise, those that the restored checkpoint does not list.
};

class ArchiveProgress {
 public:
  /// `older` has the other checkpoints that the start has found, with their present holders. All
  /// must outlive this.
  ArchiveProgress(const Cluster& cluster, const Inventory& archive, const Manifest& restored,
                  const std::vector<Manifest>& older);

  /// The furthest that the archive has whole, and that the run could go back to.
  std::optional<Manifest> archived() const;
  /// Of the checkpoints after that, the one with the most pieces there already, or else the
  /// restored one. The machines must have all the rest of it.
  Task<std::optional<Undrained>> find_undrained(Parts& parts, const Lookup& files) const;

 private:
  std::int64_t count_archived(const PieceSet& set) const;
  bool is_whole(const Manifest& manifest) const;
  Task<std::optional<Undrained>> locate(Manifest manifest, Parts& parts, const Lookup& files) const;

  const Cluster* cluster_;
  const Inventory* archive_;
  const Manifest* restored_;
  std::vector<const Manifest*> line_;  ///< Those that lead up to the restored one, which is first.
  std::map<SetId, std::int64_t> archived_pieces_;
};

}  // namespace sbx::checkpoint
