// Spends a block's memory where it saves the most bits on the wire. Only the encoder needs it.
#pragma once

#include <cstdint>

#include "codec/block/groups/predictor.hpp"
#include "codec/coder.hpp"

namespace sbx::codec {

/// For each of many Gaussian values, with this variance on the lattice.
float wire_bits(float variance);

class Allocation {
 public:
  /// Call at the start of each step. It moves the price of memory towards using the allowance.
  void begin_step(std::int64_t allowance_bytes);
  [[nodiscard]] bool overdrawn() const { return used_bytes_ > allowance_bytes_; }

  /// The next filter for a group of `count` coefficients. It is not shaped if `noise` is null.
  Filter revise(const Filter& old, const Fit& fit, int count, const Noise* noise);
  /// The group gives up its history.
  void release(const Filter& old, int count);

 private:
  double price_ = 0.03;  // In bits on the wire for a bit of history.
  std::int64_t allowance_bytes_ = 0;
  std::int64_t used_bytes_ = 0;
};

}  // namespace sbx::codec
