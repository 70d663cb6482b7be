// The files that a program writes itself in its output folder. Each save lists them, so that a copy
// which took them earlier than its `.sbx` is known to lack some.
// See journal/bugs/old-copy-skips-steps.md. `out` is the folder's `.sbx`, and every call blocks.
#pragma once

#include "store/store.hpp"

namespace sbx::checkpoint {

/// Whether the folder has a file, at any depth, that is in no store.
bool has_output_files(const Store& out);

/// Writes the record `Reached`. Returns whether that lists a file.
bool list_output_files(const Store& out, const SetId& save, std::uint64_t nonce);

/// A listed file that the folder lacks, or has as it was earlier. Always empty in the folder where
/// the list was made, whose files its user may have removed since.
std::string stale_output_file(const Store& out);

/// Makes a copy count as the folder where the list was made.
void adopt_output_files(const Store& out, std::uint64_t nonce);

/// Where each machine has its own folder: files that are there by now are not the steps', unless it
/// `is_heir` to those of an earlier start.
void watch_for_writes(const Store& out, const std::string& machine, bool is_heir);
/// Whether the folder has a file that was written since then. If so, it notes the save's `step`.
bool note_writes(const Store& out, const std::string& machine, std::int64_t step);
/// The machines that have noted that step in this folder, or in one that it is a copy of.
std::vector<std::string> writers_at(const Store& out, std::int64_t step);

/// Where each machine has its own folder, only rank 0's gets marks. So the others note the `run`.
void note_run(const Store& out, std::uint64_t run);
bool has_noted_run(const Store& out, std::uint64_t run);

}  // namespace sbx::checkpoint
