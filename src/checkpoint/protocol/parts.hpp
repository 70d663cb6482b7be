// How a restart finds the parts of a run's series.
#pragma once

#include "checkpoint/protocol/lookup.hpp"
#include "checkpoint/protocol/replicas.hpp"

namespace sbx::checkpoint {

/// What a start reads of a rank's old pieces in any case. The rest is read behind the steps.
inline constexpr std::int64_t kBytesReadAtAStart = 4 << 20;

/// A series may be far larger than the state, so a restart counts its copies by name, and reads
/// them only if there is cause for doubt. A part with a lost piece or no list is *missing*.
class Parts {
 public:
  Parts(Cluster& cluster, Replicas& replicas) : cluster_(&cluster), replicas_(&replicas) {}

  /// The copies that the program gives for series that it has opened before the restore, by name.
  void ask(std::map<std::string, int> copies) { asked_ = std::move(copies); }
  /// Any other machine may be back because an earlier start found the other copies of its pieces
  /// damaged, and ended before a manifest said so. So all copies of those are read, and the first
  /// few by `restore`.
  void note_earlier_machines(const std::vector<std::string>& names);
  /// Finds the parts of a checkpoint that has just been read, and gives them to `Replicas`. Those
  /// that a manifest of format 2 holds move out of it, into lists of their own.
  Task<> restore(Manifest& manifest, const Lookup& files);
  /// The cost of the extra copies that they then lack.
  std::int64_t backlog_of(const Manifest& manifest) const;
  /// Makes those.
  Task<> mend(const Manifest& manifest);
  /// Whether every part has its list, and a file of each piece.
  Task<bool> are_all_there(const Manifest& manifest, const Lookup& files);
  /// Whether each piece can be read of the parts that `manifest` lists and `other` does not.
  Task<bool> can_read_own(const Manifest& manifest, const Manifest& other, const Lookup& files);
  /// Those that `parent` lists and `child` does not, as far as their lists can be read.
  Task<std::vector<PieceSet>> only_of(const Manifest& parent, const Manifest& child,
                                      const Lookup& files);

  /// Those of the manifest's parts that are neither whole nor discarded.
  std::vector<SetId> missing_of(const Manifest& manifest) const;
  Task<> warn_of_missing(const Manifest& manifest) const;

 private:
  /// Reads any whole copy of the list. If it meets a damaged one, it counts none.
  Task<std::optional<Replicas::Held>> fetch_list(SetId id, std::vector<Source> sources);
  void count_copies(Replicas::Held& part, const Lookup& files);
  /// The parts that a manifest of format 2 holds, and that were erased after the run's end.
  Task<std::set<SetId>> find_erased(const Manifest& manifest, const Lookup& files) const;
  /// Whether no machine has its files, here or away.
  bool is_gone(const PieceSet& part, const Manifest& manifest, const Lookup& files) const;

  Cluster* cluster_;
  Replicas* replicas_;
  std::set<int> returned_;
  std::int64_t bytes_to_read_ = kBytesReadAtAStart;
  std::map<std::string, int> asked_;
};

}  // namespace sbx::checkpoint
