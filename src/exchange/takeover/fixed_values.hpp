// The values of an all-to-all call that do not depend on the state, such as indices that travel
// beside a field's values. They bypass the plan, and so arrive exactly in every kind of step.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "exchange/takeover/calls.hpp"

namespace sbx::exchange {

/// Whether that `holds` of all that the call sends. It is asked block by block, until it does not.
bool all_sent(const AllToAll& call, const std::function<bool(double)>& holds);

/// Each call must have the arguments of the first.
class FixedValues {
 public:
  /// `is_fixed` is in the order of `all_sent`. Collective over the call.
  FixedValues(const AllToAll& call, std::span<const std::uint8_t> is_fixed);

  /// Moves them out of a copy of the call's array, and leaves zeros. Returns whether they differ
  /// from those that were last sent.
  bool take_from(std::span<std::byte> array);
  /// Collective over the call. Returns the bytes that it has sent.
  std::int64_t send(MPI_Comm comm);
  /// Writes those that were last received.
  void put_into(std::byte* array) const;

 private:
  struct Side {
    Side(const std::vector<Block>& blocks, std::span<const std::uint8_t> is_fixed, int ranks,
         int value_bytes);

    std::vector<std::int64_t> offsets;  ///< In the array. Like the counts, they are in bytes.
    std::vector<int> counts;            ///< By peer.
    std::vector<std::byte> bytes;
  };

  int value_bytes_;
  Side sent_;
  Side received_;
  std::vector<std::byte> taken_;
};

}  // namespace sbx::exchange
