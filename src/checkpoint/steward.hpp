// Looks after the runs that a job does not open. All calls are collective.
#pragma once

#include <mpi.h>

#include <filesystem>
#include <functional>

#include "store/format/stage.hpp"

namespace sbx::checkpoint {

/// What a stop, or a run that takes no step, gives the other runs' copies in any case.
inline constexpr double kLeastUpkeep_s = 2;

/// Gives all the runs in `SBX_STORE` their copies and their archives back, with none open.
/// A stop cuts that short.
void tend_stores(MPI_Comm comm, ReadStage read_stage, const std::function<bool()>& is_time_up = {});
/// Tells whether any of that work is left, to whatever `on_news_of_upkeep` gave.
void note_upkeep(bool is_left);
void on_news_of_upkeep(void (*call)(bool is_left));

/// See `sbx::assign_archives`.
void assign_archives(MPI_Comm comm, const std::filesystem::path& folders,
                     const std::filesystem::path& archives);

}  // namespace sbx::checkpoint
