// Looks after the runs that a job does not open. All calls are collective.
#pragma once

#include <mpi.h>

#include <filesystem>
#include <functional>

#include "store/format/stage.hpp"

namespace sbx::checkpoint {

/// Gives all the runs in `SBX_STORE` their copies and their archives back, with none open.
/// Returns false if a stop has left some without their copies.
bool tend_stores(MPI_Comm comm, ReadStage read_stage, const std::function<bool()>& is_time_up = {});
/// The same on all ranks as MPI ends. If a stop cuts that short, it calls what `on_stop_at_end`
/// gave.
void tend_stores_at_end(ReadStage read_stage, const std::function<bool()>& is_time_up);
void on_stop_at_end(void (*call)());

/// See `sbx::assign_archives`.
void assign_archives(MPI_Comm comm, const std::filesystem::path& folders,
                     const std::filesystem::path& archives);

}  // namespace sbx::checkpoint
