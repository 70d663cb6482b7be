// The records of earlier releases. They are upgraded in memory as they are read, since a store may
// be the only copy. docs/formats/old-ledgers.md has their bytes.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "record/record.hpp"

namespace sbx::run {

/// Reads what follows the `format` of a record from 1 to 14. The first three have no `CheckRecord`.
std::optional<CheckRecord> upgrade_record(base::ByteReader& in, int format, Totals& totals);

}  // namespace sbx::run
