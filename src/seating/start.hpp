// The boxes that a start gives its machines.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/options.hpp"
#include "seating/notes.hpp"

namespace sbx::seating {

/// The `even` boxes, cut to fit the machines if that pays. Only a process's first grid on all the
/// job's ranks is, and it gets the same boxes in each call. Collective. It throws `Exit::run_again`
/// if the job should first take spares in.
std::vector<Box> fitted_boxes(const comm::Communicator& comm, const Index3& grid,
                              std::span<const Box> even, std::span<const int> machine_of_rank,
                              const Options& options);

/// What this process has noted, if it has.
std::optional<Notes> own_notes();
void set_own_notes(const Notes& notes);

/// Ranks outside a run would be restarted with it, and without a save.
bool is_whole_job(const comm::Communicator& comm);
/// Whether this is its machine's first rank.
bool is_keeper(const comm::Communicator& comm, std::span<const int> machine_of_rank);
double seconds_since_start();
/// For the launcher to stop the ranks and vote.
inline constexpr double kVote_s = 2;

}  // namespace sbx::seating
