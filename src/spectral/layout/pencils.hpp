// Slabs or pencils for transposes. Each *group* of neighbouring ranks owns a slab of x, and cuts it
// along y into one pencil for each member. So groups of one are slabs, and a group inside a machine
// exchanges along y without using the network.
#pragma once

#include "spectral/layout/cuts.hpp"

namespace sbx::spectral {

Division divide_into_pencils(const Index3& grid, const Starts& machines, bool coded,
                             const DecompositionOptions& options);

/// What a Laplacian's transposes add to a rank's step, at the level that is cheapest on this link.
double transposes_s(const Index3& grid, const Decomposition& layout, std::int64_t ranks_a_machine,
                    double link_s_per_byte);

}  // namespace sbx::spectral
