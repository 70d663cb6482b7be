// Brings a run's files from the machines that have no rank of it.
//
// Files never change, and each is checked against its manifest. So they are added as a backup's
// would be, and the start that follows claims them with the rest of the store.
#pragma once

#include <memory>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

/// The stores of a launcher's members. Every call blocks, and throws `std::system_error`.
class Members {
 public:
  virtual ~Members() = default;
  virtual std::vector<int> alive() const = 0;
  /// It can only list and read, and has that member's store as "/".
  virtual std::unique_ptr<FileSystem> files_of(int member) const = 0;
};

/// One machine's part of the work.
struct Wanted {
  std::uint64_t run = 0;
  Incarnation last;  ///< Its last start, as far as its own machines know.
  int share = 0;
  int shares = 1;
  std::vector<int> own_members;  ///< They have ranks of the run.
  std::vector<PieceId> present;  ///< Those of this share that they have.
  /// If they can restore a checkpoint: that, and its parts. Nothing older is then of use.
  SetId restorable;
  std::vector<SetId> parts;

  static int share_of(const PieceId& piece, int shares) {
    return static_cast<int>((piece.rank + piece.set.serial) % shares);
  }
  static auto fields(auto& s) {
    return std::tie(s.run, s.last, s.share, s.shares, s.own_members, s.present, s.restorable,
                    s.parts);
  }
};

struct Fetched {
  std::int64_t files = 0;
  std::int64_t witnesses = 0;  ///< Members that were read, and had seen the last start.
  std::int64_t rescued = 0;    ///< See rescue.hpp.
  static auto fields(auto& s) { return std::tie(s.files, s.witnesses, s.rescued); }
};

/// Adds them to `own`, which is the store of the output `folder`, with what the nodes have rescued.
Fetched fetch_run(const Store& own, const Path& folder, const Members& members,
                  const Wanted& wanted);

}  // namespace sbx::checkpoint
