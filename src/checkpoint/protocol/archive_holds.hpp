// Runs in turn have an archive each, and those must always have one cut in common. The eldest
// archives a cut only once the others have, and they keep every cut that its archive may hold.
#pragma once

#include <map>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

/// Those that a run's archive holds, or may come to hold before the next cut.
struct ArchivedCuts {
  std::vector<Cut> cuts;
  bool may_have_older = true;  ///< This start has not yet read the archive.

  static auto fields(auto& s) { return std::tie(s.cuts, s.may_have_older); }
};

class ArchiveHolds {
 public:
  /// `elders` were restored before this run, which must fit whatever they resume from.
  ArchiveHolds(const Incarnation& self, std::uint64_t name, const std::vector<Neighbour>& elders)
      : self_(self), name_(name) {
    for (const Neighbour& elder : elders) elders_[elder.run];
  }

  /// Until this is first called for an elder, every cut with it is kept.
  void note(std::uint64_t elder, ArchivedCuts archived) { elders_[elder] = std::move(archived); }

  /// Whether an elder may resume from a cut that `old` fits, and `own` does not.
  bool needs(const Manifest& old, const Manifest& own) const {
    return std::ranges::any_of(elders_, [&](const auto& entry) {
      const std::optional<ArchivedCuts>& archived = entry.second;
      const std::uint64_t mark = old.summary.cut.link_to(entry.first).mark;
      if (mark == own.summary.cut.link_to(entry.first).mark) return false;
      if (!archived || (archived->may_have_older && old.id().incarnation != self_)) return true;
      const auto fits = [&](const Cut& cut) { return cut.link_to(name_).mark == mark; };
      return std::ranges::any_of(archived->cuts, fits);
    });
  }

 private:
  Incarnation self_;
  std::uint64_t name_;  ///< This run's, in cuts.
  std::map<std::uint64_t, std::optional<ArchivedCuts>> elders_;
};

}  // namespace sbx::checkpoint
