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
  /// Of zeros. It serves only for `add_state`.
  explicit CodedState(State& state) : state_(&state), arrays_(state.size()) {}
  /// `noise` has the mean squared error that each array may get. 0 is lossless.
  CodedState(State& state, std::span<const double> noise);
  /// Of `factor` times a sum of such states.
  CodedState(State& state, std::span<const double> noise, const StateSum& sum, double factor);
  /// The same, and it frees the sum as it goes.
  CodedState(State& state, std::span<const double> noise, StateSum&& sum, double factor);

  /// Adds `factor` times the state, but for the arrays that are marked in `left_out`, and codes the
  /// sum anew.
  void add_state(std::span<const std::uint8_t> left_out, double factor,
                 std::span<const double> noise);
  void put_back() const;
  /// The state becomes `own` times this one, plus `present` times itself.
  void mix_with_state(double own, double present) const;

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
