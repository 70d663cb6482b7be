// Recognizes the values that an earlier step has sent. Under a bound on each block they must arrive
// exactly, since a fixed table can come to a field's place. See journal/bugs/repeated-tables.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <unordered_map>

#include "exchange/takeover/calls.hpp"

namespace sbx::exchange {

/// Calls `take` with all that this rank sends, piece by piece.
void for_each_sent(const AllToAll& call,
                   const std::function<void(std::span<const std::byte>)>& take);

/// A digest of the values that this rank sends.
std::uint64_t values_of(const AllToAll& call);
std::uint64_t values_of(const Swap& call);

class Repeats {
 public:
  /// Values are remembered for at least this many calls after they were last sent.
  static constexpr std::size_t kRememberedCalls = 50'000;

  [[nodiscard]] bool must_be_exact(std::uint64_t values, std::uint64_t step) const;
  /// New values that `had_noise` may have it in the next step too: a solver may transpose a field
  /// at the end of one step and at the start of the next.
  void note(std::uint64_t values, std::uint64_t step, bool had_noise);

 private:
  /// By digest, the first step in which the values must be exact.
  using Steps = std::unordered_map<std::uint64_t, std::uint64_t>;

  [[nodiscard]] const std::uint64_t* find(std::uint64_t values) const;

  Steps recent_;
  Steps older_;
};

}  // namespace sbx::exchange
