// Looks after the runs that a job does not open. All calls are collective.
#pragma once

#include <mpi.h>

#include <filesystem>

#include "store/format/stage.hpp"

namespace sbx::checkpoint {

/// Gives all the runs in `SBX_STORE` their copies and their archives back, with none open.
void tend_stores(MPI_Comm comm, ReadStage read_stage);

/// See `sbx::assign_archives`.
void assign_archives(MPI_Comm comm, const std::filesystem::path& folders,
                     const std::filesystem::path& archives);

}  // namespace sbx::checkpoint
