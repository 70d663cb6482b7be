#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <span>

#include "checkpoint/protocol/task.hpp"

namespace sbx::checkpoint {

class Participant;
struct ParkedCopy;

/// The room that one rank's parked arrays take on its machine's disk. Saves come first: once the
/// disk has been full, the arrays move into memory, and so do all later ones.
class Parking {
 public:
  Parking(Participant& participant, int rank);
  Parking(const Parking&) = delete;
  Parking& operator=(const Parking&) = delete;
  /// Waits briefly until the files are deleted.
  ~Parking();

 private:
  friend class Parked;

  /// Returns whether anything was ever parked. Throws while the disk is slow.
  Task<bool> vacate();

  Participant* participant_;
  int rank_;
  std::int64_t count_ = 0;
  std::list<std::weak_ptr<ParkedCopy>> copies_;
  bool is_closed_ = false;
};

/// A copy of an array that takes little memory. Zeros take none, and the rest of a large array
/// waits on the machine's disk, or else in memory where that fails. It must not outlive its
/// checkpointer.
class Parked {
 public:
  /// With no `parking` there is no disk.
  Parked(Parking* parking, std::span<const std::byte> bytes);
  Parked(Parked&& other) noexcept = default;
  Parked& operator=(Parked&&) = delete;
  ~Parked();

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Throws `Exit::halted`, and tells the launcher, if the disk does not give the bytes back.
  void read(std::span<std::byte> bytes) const;

 private:
  /// Adds a segment to the file, and says whether it may stay there.
  bool stash(std::span<const std::byte> part);

  Parking* parking_;
  std::size_t size_;
  std::shared_ptr<ParkedCopy> copy_;
};

}  // namespace sbx::checkpoint
