// Looks after the runs that a job does not open. All calls are collective.
#pragma once

#include <mpi.h>

#include <filesystem>
#include <functional>

#include "store/format/stage.hpp"

namespace sbx::checkpoint {

class Session;

/// Gives the other runs in the session's stores their copies and their archives back.
void tend(Session& session, const std::function<bool()>& wants_stop);
/// The same for all the runs in `SBX_STORE`, with none open.
void tend_stores(MPI_Comm comm, ReadStage read_stage);

/// See `sbx::assign_archives`.
void assign_archives(MPI_Comm comm, const std::filesystem::path& folders,
                     const std::filesystem::path& archives);

}  // namespace sbx::checkpoint
