// Marks of what a linear step makes of one array. The nodes have five colours, so that neighbours
// differ, and one colour is probed at a time. A node then hears its neighbours in four steps, with
// no value of its own to hide them, and itself in the fifth. See journal/marks-by-colours.md.
#pragma once

#include <cstddef>
#include <span>

#include "verify/marks.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// Puts four marks for each tile, from number `first` on. It takes six steps. Collective.
/// If it `tries_star`, one more shows whether the last four can take the short route. Returns
/// whether the next array should try that.
bool mark_by_colours(Trial& trial, const Recipe& recipe, std::span<const double> sizes,
                     std::size_t probed, bool tries_star, Marks& marks, std::size_t first);

}  // namespace sbx::run
