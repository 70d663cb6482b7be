// What `Bytes` hold before the restore is part of the problem, as the initial state is: parameters,
// or a stack that earlier shots have handed on. A restore replaces them, so a store serves only if
// its run began with the same. docs/bytes.md has the rules.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "record/client_data.hpp"
#include "record/findings.hpp"
#include "verify/place.hpp"

namespace sbx::run {

/// The entry of that name, or null.
const Handed* find(std::span<const Handed> list, const std::string& name);

/// Throws `Exit::bad_input` unless the same are left on all ranks, once the notes are taken out.
void require_same_notes(const comm::Communicator& comm, std::span<const ClientData> items);

/// For a run with a store. Every call is collective unless it is const. `stored` is a record's
/// list.
class HandedBytes {
 public:
  /// Before the restore. The `items` must outlive this. Throws `Exit::bad_input` if one of them
  /// changes by itself. `store` is a `Whereabouts::store_name`.
  HandedBytes(const comm::Communicator& comm, std::span<const ClientData> items, std::string store);

  /// For the record of a pass that begins in this start.
  [[nodiscard]] std::vector<Handed> first() const;
  /// The same, with a note of those that the program has cleared since the restore.
  [[nodiscard]] std::vector<Handed> at_first_step();
  /// The refusal of a store whose run may have begun with other bytes, or nothing.
  [[nodiscard]] std::string why_other(const CheckRecord& stored,
                                      const Credentials& credentials) const;
  /// The list for a record that has passed that test.
  [[nodiscard]] std::vector<Handed> renewed(std::span<const Handed> stored) const;
  /// Why this start could not take them back to that record's step 0, or nothing.
  [[nodiscard]] std::string why_no_way_back(std::span<const Handed> stored) const;
  /// The run has finished. `origin` names its pass. It `was_restored` if this start took no step.
  void hand_on(std::uint64_t origin, std::int64_t steps, std::span<const Handed> stored,
               bool was_restored);
  /// A share may then begin with other bytes, as on other ranks.
  void note_other_boxes() { has_other_boxes_ = true; }

 private:
  struct Item {
    const ClientData* bytes = nullptr;
    Handed first{};
    bool follows_a_run = false;    ///< An earlier run of the process had an item of that name.
    bool follows_a_reset = false;  ///< The run of `Handed::origin` had `Handed::is_reset`.
    /// They are what this store's run left earlier in the process. It had begun with this digest.
    std::optional<std::uint64_t> own_result_of{};
    std::uint64_t digest_in_0_4 = 0;  ///< To which `protect_memory` was never blank.

    [[nodiscard]] bool is_same_as(const Handed& then) const {
      return then.digest == first.digest || (then.has_estimates && then.digest == digest_in_0_4);
    }
  };

  void find_origin(Item& item, std::uint64_t own_digest);
  void find_common_bytes(Handed& first, std::span<const std::byte> bytes);
  [[nodiscard]] bool on_all_ranks(bool holds) const;
  [[nodiscard]] std::string why_other(const Handed& then, const Item& item,
                                      const Credentials& credentials) const;
  [[nodiscard]] static std::string why_other_in_0_4(const Handed& then, const Item& item,
                                                    const Credentials& credentials,
                                                    bool has_finished);

  const comm::Communicator* comm_;
  std::string store_;
  bool has_other_boxes_ = false;
  std::vector<Item> items_;  ///< By name.
};

}  // namespace sbx::run
