// The parts of a run's series: where their pieces are, and how they get their copies back.
#pragma once

#include "checkpoint/protocol/cluster.hpp"
#include "checkpoint/store/holdings.hpp"

namespace sbx::checkpoint {

/// The machines that have a file of each piece's name.
using NamedCopies = std::map<PieceId, std::vector<int>>;

/// A series may be far larger than the state, so copies are counted by name, and read only once
/// there is cause for doubt. A part with a piece that cannot be read is *missing*. Its other files
/// stay, since a machine that returns may complete it.
class Parts {
 public:
  explicit Parts(Cluster& cluster) : cluster_(&cluster) {}

  /// Any other machine may be back because an earlier start found the other copies of its pieces
  /// damaged, and ended before a manifest said so. `restore` therefore reads all copies of those.
  void note_earlier_machines(const std::vector<std::string>& names);
  /// Finds and repairs the parts of a checkpoint that has just been read. Those that a manifest of
  /// format 2 holds move out of it, into lists of their own.
  Task<> restore(Manifest& manifest, const Holdings& found, const NamedCopies& copies);
  /// Makes the list of a part's pieces durable on a majority.
  Task<> put_list(const PieceSet& set);
  /// A part whose pieces and list are durable.
  void add(const PieceSet& set, int copies) { remember(set, copies, true); }
  void forget_all_but(const std::vector<SetId>& ids);

  bool is_whole(const SetId& id) const;
  /// Those of the manifest's parts that are neither whole nor discarded.
  std::vector<SetId> missing_of(const Manifest& manifest) const;
  /// With its present holders. Its list must be known.
  PieceSet find(const SetId& id) const;

  /// Loads it into what the participants expect, and replaces copies that prove damaged. Returns
  /// false if it is missing.
  Task<bool> load(SetId id);

 private:
  struct Entry {
    Buffer set;  ///< Encoded, which takes a sixth of the memory.
    int copies = 0;
    bool is_whole = false;
  };
  struct Found {
    PieceSet set;
    int copies = 0;
    bool is_in_doubt = false;  ///< So every copy is read, not only those that must be copied.
  };

  void remember(const PieceSet& set, int copies, bool is_whole);
  /// Reads any whole copy of the list, and writes it again unless a majority has one.
  Task<std::optional<PieceSet>> fetch_list(SetId id, std::vector<Source> sources);
  Task<> repair(std::vector<Found> parts);

  Cluster* cluster_;
  std::map<SetId, Entry> entries_;
  std::set<int> returned_;
};

}  // namespace sbx::checkpoint
