// A partner's `step` may save a loop on `end_step` whose arrays have changed since that call. That
// is the end of the last step's work, or the beginning of the next. Only a resume tells which: the
// beginning is done again. See journal/bugs/step_within_a_partners_step.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "run/state.hpp"

namespace sbx::run {

/// A set of arrays has a bit for each, by its number modulo 64.
class OpenStep {
 public:
  OpenStep(const comm::Communicator& comm, State& state) : comm_(&comm), state_(&state) {}

  /// `saved` is what `to_save` gave for that checkpoint. Items that it has `rounded` are left out,
  /// since they change when they are only worked out again.
  void after_restore(std::uint64_t saved, const std::map<std::string, double>& rounded);
  /// A run that sbx drives is about to take its first step since then.
  void before_partners_step();
  /// Collective. Throws `Exit::bad_input` if the arrays have got a part of this step twice.
  void after_step(std::vector<std::uint64_t> digests);
  /// The arrays that have changed on any rank since the last `end_step`. Collective.
  [[nodiscard]] std::uint64_t to_save();

 private:
  [[nodiscard]] std::uint64_t changed();

  const comm::Communicator* comm_;
  State* state_;
  std::vector<std::uint64_t> digests_;  ///< After the last `end_step`, or else the restore.
  std::uint64_t saved_ = 0;             ///< Until the first `end_step`.
  std::uint64_t repeated_ = 0;
};

}  // namespace sbx::run
