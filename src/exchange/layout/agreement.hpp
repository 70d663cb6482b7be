// Mistakes in a plan are found when it is made, and refused on every rank in the same words.
#pragma once

#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/plan.hpp"

namespace sbx::exchange {

/// Taps that were worked out in `float` may differ by this part of the largest.
constexpr double kTapTolerance = 1e-5;

/// Where one side's blocks stood in the client's layout.
struct Positions {
  std::vector<std::size_t> of;  ///< By the agreed block.
  std::size_t given = 0;        ///< The client's blocks, empty ones included.
};

struct Agreed {
  Layout layout;  ///< In ranks of the run, in order of peer, and without empty blocks.
  Positions send;
  Positions receive;
  Index3 grid{};               ///< The least that holds every rank's blocks.
  std::int64_t most_sent = 0;  ///< The values that any one rank sends to the others.
};

enum class Arrays : std::uint8_t { one_a_side, one_each };

struct Proposal {
  Layout layout;
  int value_bytes = 0;
  Arrays arrays = Arrays::one_a_side;
};

/// Collective. Checks that each block is sound and that both of its ends agree on it.
std::vector<Agreed> agree_on(const comm::Communicator& comm, std::vector<Proposal> proposals);
Agreed agree_on(const comm::Communicator& comm, const Layout& layout, int value_bytes,
                Arrays arrays = Arrays::one_a_side);

/// The same for sound blocks of whole arrays, with no message. It leaves the figures of all ranks
/// 0.
Agreed in_order(const comm::Communicator& comm, const Layout& layout);

/// Collective. Returns rank 0's operator: the codec needs the same bits at both ends of a pair, and
/// the last bit of a cosine depends on the CPU. Refuses operators that differ by more than that.
LineOperator agree_on(const comm::Communicator& comm, const LineOperator& mine);

/// Why `back` cannot be paired with `out`, or nothing. Both come from `agree_on`.
std::string pairing_complaint(const Layout& out, const Layout& back, const LineOperator& between);

}  // namespace sbx::exchange
