// Each rank reads its part of a model from the file that it sees, so unlike copies would be mixed.
#pragma once

#include "model/model.hpp"
#include "team.hpp"

namespace wave {

/// Throws on all ranks unless their files have the same bytes. Each copy is read once, and a file
/// that all ranks share is not read at all. Collective.
void check_copies(const Team& team, const Model& model);

}  // namespace wave
