// Slabs or pencils for transposes. Each *group* of neighbouring ranks owns a slab of x, and cuts it
// along y into one pencil for each member. So groups of one are slabs, and a group inside a machine
// exchanges along y without using the network.
#pragma once

#include "spectral/layout/cuts.hpp"

namespace sbx::spectral {

Division divide_into_pencils(const Index3& grid, const Starts& machines, bool coded,
                             const DecompositionOptions& options);

}  // namespace sbx::spectral
