// Spare copies that a launcher's nodes make between two starts: STORE/rescued/RUN/SET-rankR.piece.
//
// They lie outside every run's store, so they need no fence, and count for no promise. A start
// takes them in if it lacks a piece or repairs another run, and checks them like any other copy.
#pragma once

#include <map>
#include <vector>

#include "store/store.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kRescuedFolder = "rescued";

struct RunPiece {
  std::uint64_t run = 0;  ///< Whose store has it. A branch also has its original's pieces.
  PieceId id;

  auto operator<=>(const RunPiece&) const = default;
  static auto fields(auto& s) { return std::tie(s.run, s.id); }
};

struct HeldPiece {
  RunPiece piece;
  std::int32_t copies = 0;  ///< Those that it was saved with, or 0 if its save has not counted.
  bool is_urgent = true;    ///< False if its run has ended well.
  static auto fields(auto& s) { return std::tie(s.piece, s.copies, s.is_urgent); }
};

struct HeldPieces {
  std::vector<HeldPiece> pieces;
  /// The same on all machines of the last start that used this one. 0 if none has.
  std::uint64_t team = 0;
};

/// A node's view of its machine's store. Every call blocks on the disk, and failures throw.
class Rescue {
 public:
  Rescue(FileSystem& files, Path base) : files_(&files), base_(std::move(base)) {}

  /// Of all runs, and rescued ones too.
  HeldPieces list();
  /// Of a piece that has been listed. Fewer than `count` bytes only at its end.
  Buffer read(const RunPiece& piece, std::int64_t offset, std::int64_t count) const;
  /// One piece at a time, from offset 0 on. It appears, whole and durable, with its last bytes.
  void write(const RunPiece& piece, std::int64_t offset, std::span<const std::byte> bytes,
             bool is_last) const;
  /// Copies a piece that the node with the store `base` has rescued. This machine's may be at work.
  void copy_in(const RunPiece& piece, FileSystem& files, const Path& base) const;
  /// Deletes the folders that have no piece left. A node cannot tell whether a piece is the last
  /// copy, so only the ranks take or drop one.
  void clear() const;

 private:
  /// Returns the store's roster, if it has one.
  std::optional<Roster> list_store(const Path& root, std::vector<HeldPiece>& held);

  FileSystem* files_;
  Path base_;
  std::map<std::uint64_t, Path> roots_;  ///< By run.
};

/// Where the machine with the store `base` has the rescued pieces of a run.
Path rescued_folder(const Path& base, std::uint64_t run);
/// Of all runs.
std::vector<RunPiece> list_rescued(FileSystem& files, const Path& base);

/// Moves this machine's rescued pieces of `run` into its store, as a backup's files would come.
/// A store that has no owner yet takes `last`. Returns how many came.
std::int64_t take_rescued(const Store& own, std::uint64_t run, const Incarnation& last);

/// Deletes these, while the lease holds. They must have been seen to have their copies elsewhere.
void drop_rescued(FileSystem& files, const Path& base, std::uint64_t run,
                  const std::vector<PieceId>& pieces, const Lease& lease);

}  // namespace sbx::checkpoint
