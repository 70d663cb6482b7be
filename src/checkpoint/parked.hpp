#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/format/serial.hpp"

namespace sbx::checkpoint {

class Participant;

/// A copy of an array that takes little memory. Zeros take none, and the rest of a large array
/// waits on the machine's disk, or else in memory where that fails. It must not outlive its
/// checkpointer.
class Parked {
 public:
  /// With no `participant` there is no disk.
  Parked(Participant* participant, std::string name, std::span<const std::byte> bytes);
  Parked(Parked&& other) noexcept = default;
  Parked& operator=(Parked&&) = delete;
  ~Parked();

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Throws `Exit::halted` if the disk does not give the bytes back.
  void read(std::span<std::byte> bytes) const;

 private:
  struct Segment {
    Buffer bytes;
    std::optional<std::int64_t> offset;  ///< In the file. With no bytes either, it is all zeros.
    std::uint64_t checksum = 0;
  };

  Participant* participant_;
  std::string name_;
  std::size_t size_;
  std::vector<Segment> segments_;
};

}  // namespace sbx::checkpoint
