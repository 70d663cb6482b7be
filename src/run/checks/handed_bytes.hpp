// `Bytes` that a program hands from one run to the next, such as a stack of shots. A restore
// replaces them, so a store serves only if its run was handed the same. Their contents alone do not
// tell: they depend on the ranks, and may hold the time. See journal/bugs/stale-stack-in-bytes.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "run/checks/likeness.hpp"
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

  /// Before the restore. The `items` must outlive this. A client's loop may have no bytes yet, so
  /// unless they `may_be_read`, they are taken to be what the last run has left.
  HandedBytes(const comm::Communicator& comm, std::span<const Bytes> items, bool may_be_read);

  /// For the record of a pass of sbx's loop that is about to take its first step.
  [[nodiscard]] std::vector<Handed> at_first_step();
  /// A client's loop calls the second after its first step, and the first before it if it can.
  void before_clients_step();
  [[nodiscard]] std::vector<Handed> after_clients_step();
  /// Throws if a run with that `record` goes on with a stack that lacks an earlier run.
  void require_whole(std::span<const Handed> record) const;
  [[nodiscard]] Difference compare(std::span<const Handed> stored, bool has_finished) const;
  /// The name of an item that an earlier run had handed to the stored one, and that this start has
  /// only from the store. Empty if there is none.
  [[nodiscard]] std::string missing(std::span<const Handed> stored) const;
  /// Where the contents are those that were `stored`, their present origin serves from now on.
  void renew(std::span<Handed> stored) const;
  /// The run has finished. `origin` names its pass.
  void hand_on(std::uint64_t origin, std::int64_t steps, std::span<Handed> stored);

 private:
  struct Item {
    const Bytes* bytes = nullptr;
    std::optional<Excerpts> before{};  ///< This run's steps, if that is known.
    Magnitudes magnitudes{};
    bool lacks_a_run = false;
    bool began_blank = false;  ///< In the first of the earlier runs.
  };

  [[nodiscard]] std::uint64_t total(std::uint64_t own_digest);
  [[nodiscard]] bool is_most(std::int64_t own_part, std::int64_t own_whole);
  /// Reads the item, and notes whether it holds what the last run has left. Returns its bytes.
  std::vector<std::byte> look_at(std::size_t number);

  const comm::Communicator* comm_;
  bool may_be_read_;
  bool was_looked_at_ = false;
  std::vector<Item> items_;  ///< By name.
  std::vector<Handed> handed_;
};

}  // namespace sbx::run
