// A client's bytes go back to their rank as they are, while its arrays move to the rank's new
// boxes. Bytes that hold the rank's share of a grid, as an image does, would then be misplaced.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "checkpoint/protocol/requests.hpp"
#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// What a rank has loaded as the heir of pieces, by the items' names.
struct Inheritance {
  struct Loaded {
    std::int64_t size = 0;
    std::uint64_t digest = 0;
    double filled = 0;  ///< The share of them that is neither constant nor as at step 0.

    static Loaded of(std::span<const std::byte> bytes, std::span<const std::byte> initial);
  };

  std::map<std::string, Box> boxes;
  std::map<std::string, Loaded> bytes;
};

/// Collective. For as many ranks as saved them. Throws `Exit::bad_input` if some bytes differ
/// between the ranks, and are large enough for a box that has moved, or fit a moved face.
void require_shares_in_place(const comm::Communicator& comm, const Wants& wants,
                             const Inheritance& inherited, std::int64_t earlier_starts);

}  // namespace sbx::checkpoint
