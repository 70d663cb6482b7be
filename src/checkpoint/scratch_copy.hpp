#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "checkpoint/protocol/task.hpp"
#include "comm/communicator.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {

class Participant;
struct ScratchFile;

/// The room that one rank's parked arrays take on its machine's disk. Saves come first: once the
/// disk has been full, the arrays move into memory, and so do all later ones.
class ScratchSpace {
 public:
  ScratchSpace(Participant& participant, int rank);
  ScratchSpace(const ScratchSpace&) = delete;
  ScratchSpace& operator=(const ScratchSpace&) = delete;
  /// Waits briefly until the files are deleted.
  ~ScratchSpace();

  /// Later copies stay in memory as long as they take no more than this together.
  void lend_memory(std::int64_t bytes) { lent_bytes_ = bytes; }
  /// The copies that `work` makes give zeros for what the disk has lost. Returns whether none did.
  /// After such a loss, all later copies stay in memory.
  bool keeps_copies_during(const std::function<void()>& work);

 private:
  friend class ScratchCopy;
  friend class Spares;

  /// Adds a segment to the file of `copy`, and says whether it may stay there.
  bool stash(const std::shared_ptr<ScratchFile>& copy, std::span<const std::byte> part);
  /// Returns whether anything was ever parked. Throws while the disk is slow.
  Task<bool> vacate();

  Participant* participant_;
  int rank_;
  std::int64_t count_ = 0;
  std::int64_t lent_bytes_ = 0;
  std::int64_t borrowed_bytes_ = 0;
  std::list<std::weak_ptr<ScratchFile>> copies_;
  bool is_closed_ = false;
  bool bears_losses_ = false;
  std::int64_t losses_ = 0;
};

/// A copy of an array that takes little memory. Zeros take none, and the rest of a large array
/// waits on the machine's disk, or else in memory where that fails. It must not outlive its
/// checkpointer.
class ScratchCopy {
 public:
  /// With no `scratch_space` there is no disk.
  ScratchCopy(ScratchSpace* scratch_space, std::span<const std::byte> bytes);
  ScratchCopy(ScratchCopy&& other) noexcept = default;
  ScratchCopy& operator=(ScratchCopy&&) = delete;
  ~ScratchCopy();

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Throws `Exit::halted`, and tells the launcher, if the disk does not give the bytes back.
  void read(std::span<std::byte> bytes) const;
  /// The same, a part at a time. `work` is also given the part's offset.
  void read_parts(const std::function<void(std::span<const std::byte>, std::size_t)>& work) const;
  /// As `read`, but it only returns whether the disk did.
  [[nodiscard]] bool try_read(std::span<std::byte> bytes) const { return !load(bytes); }

 private:
  friend class Spares;

  std::optional<Error> load(std::span<std::byte> bytes) const;
  std::optional<Error> load_segment(std::size_t number, std::span<std::byte> part) const;

  ScratchSpace* scratch_space_;
  std::size_t size_;
  std::shared_ptr<ScratchFile> copy_;
};

/// Second copies of arrays that are parked for a whole run, on the next machine's disk. They never
/// take memory: a disk that is full or fails drops them. It must not outlive its checkpointer.
class Spares {
 public:
  /// Collective. The `arrays` are still in memory.
  Spares(ScratchSpace& scratch_space, const comm::Communicator& comm,
         std::span<const ScratchCopy* const> arrays);
  Spares(const Spares&) = delete;
  Spares& operator=(const Spares&) = delete;
  ~Spares();

  /// Collective. Moves what the disk had of the `lost` arrays from their spares into memory, as far
  /// as those are whole. They hold what the constructor was given.
  void mend(std::span<const ScratchCopy* const> lost);

 private:
  /// A machine with fewer ranks than the one before serves those in several rounds.
  struct Round {
    int holder = -1;  ///< Of this rank's spares, or negative if it has no turn.
    int ward = -1;    ///< Whose spares this rank holds in `copy`, or negative.
    std::shared_ptr<ScratchFile> copy;
  };

  ScratchSpace* scratch_space_;
  const comm::Communicator* comm_;
  std::vector<Round> rounds_;
};

}  // namespace sbx::checkpoint
