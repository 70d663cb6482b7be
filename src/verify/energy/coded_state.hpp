// A state that waits in memory, compressed by the checkpoints' codec.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "record/state.hpp"
#include "verify/energy/state_sum.hpp"

namespace sbx::run {

/// Not collective.
class CodedState {
 public:
  /// `noise` has the mean squared error that each array may get. 0 is lossless.
  CodedState(State& state, std::span<const double> noise);
  /// Of `factor` times a sum of such states.
  CodedState(State& state, std::span<const double> noise, const StateSum& sum, double factor);
  /// The same, and it frees the sum as it goes.
  CodedState(State& state, std::span<const double> noise, StateSum&& sum, double factor);

  void put_back() const;
  /// Each of the state's values becomes `factor` times what this one has more.
  void subtract_state(double factor) const;

 private:
  /// Some planes of an array. They are coded apart, so that no whole array is held twice.
  struct Slab {
    std::size_t first = 0;
    Box box{};
    std::vector<std::byte> bytes{};
  };

  template <class Fill>
  void encode(std::span<const double> noise, const Fill& fill);

  State* state_;
  std::vector<std::vector<Slab>> arrays_;
};

}  // namespace sbx::run
