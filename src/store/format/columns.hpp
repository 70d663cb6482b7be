// The pieces of a large manifest, column by column. Every machine gets the manifest at each save,
// and all but the checksums repeat from rank to rank and from set to set.
#pragma once

#include "store/format/records.hpp"

namespace sbx::checkpoint {

void write_columns(base::ByteWriter& out, std::span<const PieceSet> sets);
/// Fills in the pieces of sets that have their items.
void read_columns(base::ByteReader& in, std::span<PieceSet> sets);

}  // namespace sbx::checkpoint
