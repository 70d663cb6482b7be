// The layouts of MPI's all-to-all calls. These take place on `part`, which is the run's
// communicator or a part of it, and have one entry for each rank of `part`.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <vector>

#include "sbx/export.h"
#include "sbx/plan.hpp"

namespace sbx::bindings {

struct Segments {
  std::vector<std::int64_t> counts;
  std::vector<std::int64_t> offsets;
};

struct Subarrays {
  Index3 shape{};
  std::vector<Box> parts;
};

SBX_EXPORT Layout layout_of(MPI_Comm part, const Segments& send, const Segments& receive);
SBX_EXPORT Layout layout_of(MPI_Comm part, const Subarrays& send, const Subarrays& receive);

SBX_EXPORT std::size_t size_of(MPI_Comm comm);
SBX_EXPORT void require_one_for_each_rank(MPI_Comm part, std::initializer_list<std::size_t> sizes);

}  // namespace sbx::bindings
