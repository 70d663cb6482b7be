// Manifests of format 2 hold the parts of series among their sets, and cannot say that one was
// erased. These give them today's form.
#pragma once

#include "store/format/records.hpp"

namespace sbx::checkpoint {

/// With those parts in `Manifest::inline_parts`. Nothing if it is damaged, or is not that of `id`.
std::optional<Manifest> read_manifest(std::span<const std::byte> bytes, const SetId& id);

/// Whether an event log shows files deleted after a run's end, which is how 0.2 erased frames then.
/// Nothing if it shows no end.
std::optional<bool> shows_erasure_after_end(const std::string& log);

/// Moves the inline parts that were erased to `discarded`. Such a part only has no files, like a
/// lost one. `logs` has what each machine's log shows. If none knows, only the last parts of a
/// series count as erased, since a purge takes the oldest.
void discard_erased_parts(Manifest& manifest,
                          const std::function<bool(const PieceSet&)>& has_no_files,
                          const std::vector<std::optional<bool>>& logs);

}  // namespace sbx::checkpoint
