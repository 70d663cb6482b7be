// How many copies each stored piece is owed. Saves, repairs and `sbx verify` all ask here.
#pragma once

#include <algorithm>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

/// The least machines in a group, and so the copies of a large job's anchor and kept sets.
inline constexpr int kGroupSize = 4;
/// The machines from which a job is large, unless `SBX_LARGE_FROM` says otherwise.
inline constexpr int kLargeFrom = 129;

/// How many machines are to hold each piece of a set.
struct Quota {
  int wanted = 0;  ///< If that many disks work.
  int least = 0;   ///< In any case.

  /// Kept arrays and frames are in every checkpoint, so falling back by one cannot make up for
  /// their loss. One more copy lets them survive what the state survives, and a large job gives
  /// them as many as its anchor.
  static Quota of_kept(int copies, bool is_large) {
    return {copies > 1 ? std::max(copies + 1, is_large ? kGroupSize : 0) : 1, copies};
  }
  /// What a job must provide. One on fewer `machines` than `least` may still read the set.
  int due(int machines, int working_disks) const {
    return std::max(std::min(least, machines), std::min(wanted, working_disks));
  }
  bool operator==(const Quota&) const = default;
};

/// Whether losing any two machines must cost at most one checkpoint.
constexpr bool outlives_two(int copies, std::size_t machines) {
  return copies == 2 && machines >= 4;
}

/// What a run would fall back on if it lost a checkpoint.
enum class Cover : std::uint8_t {
  parent,
  nothing,  ///< The checkpoint is a result or an anchor, so its state has extra copies.
  archive,
};

/// The quotas of a stored checkpoint's sets, whoever looks after it. A manifest records neither a
/// state's extra copies, nor a large job's fourth of a frame.
class Quotas {
 public:
  /// Releases before 0.8 did not record that a job was large. Its kept sets tell, if it `may_be`.
  /// There may now be more `machines` than it was saved on.
  Quotas(const Manifest& manifest, Cover cover, bool may_be_large, std::size_t machines);

  bool is_large() const { return is_large_; }
  Quota of(const PieceSet& set) const;
  Quota of(const SeriesIndex& series) const;

 private:
  /// For a kept set or a frame. One that has two copies was saved on full disks.
  int with_extra(int saved) const;
  /// A save does not wait for a kept set's lost copies, so its fullest piece tells what is owed.
  int copies_once_mended(const PieceSet& kept) const;

  const Manifest* manifest_;
  Cover cover_;
  bool is_large_;
  std::size_t machines_;
};

}  // namespace sbx::checkpoint
