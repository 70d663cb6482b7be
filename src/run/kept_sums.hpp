// A few numbers that tell whether an array has been kept again with the same values, to round-off
// and on any boxes. See journal/trust-in-a-restart.md.
#pragma once

#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// The largest value, the norm, and weighted sums over random parts of the grid. Collective.
template <class T>
std::vector<double> sums_of_kept(const comm::Communicator& comm, const Field<T>& field);

/// False if either is empty.
bool are_same_values(std::span<const double> then, std::span<const double> now);

}  // namespace sbx::run
