// The memory that a program has declared with `Run::input`, and the checksums that show a change.
// docs/inputs.md has the rules.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "comm/late_sum.hpp"
#include "record/record.hpp"
#include "sbx/state.hpp"
#include "verify/present_inputs.hpp"

namespace sbx::run {

/// Every call from `seal` on is collective unless it is const. With no inputs, those after it do
/// nothing.
class DeclaredInputs {
 public:
  /// A rank calls it as it sees a change, with the input's name, and the bit if just one has
  /// flipped. It may throw another error than the refusal.
  using OnChange = std::function<void(const std::string&, std::optional<int>)>;

  DeclaredInputs(const comm::Communicator& comm, OnChange on_change)
      : comm_(&comm), on_change_(std::move(on_change)) {}

  /// Both throw `Exit::bad_input` after `seal`, and the first also for a name that is taken.
  void add(std::string name, Array<const std::byte> bytes, InputParts parts);
  void declare_none();

  /// Takes the checksums. Throws `Exit::bad_input` unless all ranks have declared the same.
  void seal();
  [[nodiscard]] bool is_declared() const { return has_none_ || !inputs_.empty(); }
  /// Of this rank's part of each input at `seal`, in the order of their names.
  [[nodiscard]] std::vector<InputDigest> digests() const;
  /// For a store. The result must not outlive this.
  [[nodiscard]] PresentInputs summarise(State& state, std::int64_t last_step);

  /// Throws `Exit::bad_input` on all ranks if an input has changed on any.
  void require_unchanged(std::int64_t steps_done);
  /// The same in two halves, so that a step hides the wait for the other ranks. Only the second
  /// refuses, and it does nothing without the first.
  void start_comparison(std::int64_t steps_done);
  void finish_comparison();

 private:
  struct Input {
    Array<const std::byte> bytes;
    InputParts parts;
    std::uint64_t digest = 0;
    std::uint64_t parity = 0;
  };
  struct Comparison {
    std::int64_t steps_done = 0;
    comm::LateSum changes;  ///< For each input, the ranks on which it has changed.
  };

  /// 1 for the first input that has changed on this rank, and 0 for the others.
  std::vector<double> own_changes();
  /// Throws if their sums show any.
  void refuse(std::span<const double> changes, std::int64_t steps_done) const;
  void require_unsealed(const char* call) const;

  const comm::Communicator* comm_;
  OnChange on_change_;
  std::map<std::string, Input> inputs_;
  std::optional<Comparison> comparison_;
  bool has_none_ = false;
  bool is_sealed_ = false;
};

}  // namespace sbx::run
