// Finds the floats among the doubles in bytes of unknown type, such as a list of structs. An edit
// of a float is only a change in the last digits of the double whose low half it may be. But a real
// double's low half is noise, which has any size if it is read as a float.
// See journal/bugs/a-float-beside-doubles-was-missed.md.
#pragma once

#include <cfloat>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::run {

/// Two floats in three that are made of random bits are wild.
inline bool is_wild(double value) {
  return std::abs(value) > 1e12 || std::isnan(value) ||
         (std::abs(value) < 1e-12 && std::abs(value) >= FLT_MIN);
}

/// A lane is the same 4 bytes of each struct.
class FloatLanes {
 public:
  /// Collective. Each rank's `bytes` begin with a struct.
  FloatLanes(const comm::Communicator& comm, std::span<const std::byte> bytes);

  /// Whether some lanes are floats, and some are not.
  [[nodiscard]] bool is_mixed() const;
  /// Whether there were too few structs to tell, so that a double may pass for floats by chance.
  [[nodiscard]] bool is_a_guess() const { return is_a_guess_; }
  /// Of which lanes are floats.
  [[nodiscard]] std::uint64_t digest() const;
  /// Those lanes of the same `bytes`.
  [[nodiscard]] std::vector<std::byte> floats_of(std::span<const std::byte> bytes) const;

 private:
  std::vector<std::uint8_t> is_float_;
  bool is_a_guess_ = false;
};

}  // namespace sbx::run
