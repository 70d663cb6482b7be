// A rounded copy of an array's initial values, which a store keeps once. A sum over many nodes has
// the round-off of them all, so on a steep background only single nodes tell that from an edit.
// See journal/a-copy-of-the-start.md. Every call is collective.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "verify/trial.hpp"

namespace sbx::run {

/// A copy's values are within this share of the array's largest.
inline constexpr double kStartCopyShare = 0x1p-17;

/// For each array and axis, a digest of where the boxes begin and end along it.
std::vector<std::vector<std::uint64_t>> cuts_of(const Subject& subject);

/// Keeps a copy of each array that is a box and is not 0. Returns their `cuts_of`, and an empty
/// list for each other array.
std::vector<std::vector<std::uint64_t>> keep_start_copies(const Subject& subject);

struct NodeChanges {
  /// The most by which a value differs from the copy's, beyond what its coordinates explain.
  double unexplained = 0;
  /// The most that the round-off of coordinates could do to any value.
  double by_coordinates = 0;
};

/// Compares the array with its copy. A program may count its coordinates from its box's origin, so
/// they can round otherwise along each axis whose cuts `then` are not those of `now`.
NodeChanges compare_with_start_copy(const Subject& subject, std::size_t array,
                                    std::span<const std::uint64_t> then,
                                    std::span<const std::uint64_t> now);

}  // namespace sbx::run
