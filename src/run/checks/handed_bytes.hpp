// `Bytes` that a program hands from one run to the next, such as a stack of shots. A restore
// replaces them, so a store serves only if its run was handed the same. Their contents alone do not
// tell: they depend on the ranks, and may hold the time. See journal/bugs/stale-stack-in-bytes.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "run/findings.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// For a run with a store. Every call is collective unless it is const.
class HandedBytes {
 public:
  struct Difference {
    std::string text{};  ///< Empty if there is none.
    bool is_certain = false;
    /// Apart from that: the stored run had no earlier one and blank bytes, and is now handed some.
    bool was_first = false;
  };

  /// Before the restore. The `items` must outlive this.
  HandedBytes(const comm::Communicator& comm, std::span<const Bytes> items);

  /// For the record of a pass that is about to take its first step.
  [[nodiscard]] std::vector<Handed> at_first_step();
  [[nodiscard]] Difference compare(std::span<const Handed> stored, bool has_finished) const;
  /// The name of an item that an earlier run had handed to the stored one, and that this start has
  /// only from the store. Empty if there is none.
  [[nodiscard]] std::string missing(std::span<const Handed> stored) const;
  /// Where the contents are those that were `stored`, their present origin serves from now on.
  void renew(std::span<Handed> stored) const;
  /// The run has finished. `origin` names its pass.
  void hand_on(std::uint64_t origin, std::int64_t steps, std::span<const Handed> stored) const;

 private:
  [[nodiscard]] std::uint64_t total(std::uint64_t own_digest);

  const comm::Communicator* comm_;
  std::vector<const Bytes*> items_;  ///< By name.
  std::vector<Handed> handed_;
};

}  // namespace sbx::run
