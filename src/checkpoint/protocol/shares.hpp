// A client's bytes go back to their rank as they are, while its arrays move to the rank's new
// boxes. Bytes that hold the rank's share of a grid, as an image does, would then be misplaced.
#pragma once

#include "checkpoint/protocol/requests.hpp"

namespace sbx::checkpoint {

/// For a restore on as many ranks as saved the set. Throws `Exit::bad_input` if some of this rank's
/// bytes have the size of a box that it no longer has, or of a face of that.
void require_shares_in_place(const Wants& wants, const PieceSet& set, int rank);

}  // namespace sbx::checkpoint
