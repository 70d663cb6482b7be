// What a program adds to its traces, kept beside them so that a reader of the store gets the
// program's own result (docs/formats/traces.md).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sbx/traces.hpp"
#include "verify/traces/samples.hpp"

namespace sbx::run {

inline constexpr const char* kKnownTermsItem = "sbx.known_terms";

/// The rows of a table that rank 0 holds at a time.
inline std::int64_t rows_in_a_batch(std::int64_t receivers) {
  constexpr std::int64_t kBatchSamples = 1 << 18;
  return kBatchSamples / (receivers + 1) + 1;
}

/// One record of that item.
struct KnownTerms {
  /// Throws `Exit::halted` if the bytes are malformed.
  explicit KnownTerms(std::span<const std::byte> record);

  /// The record of those steps. It leaves out receivers that get nothing.
  static std::vector<std::byte> record(const Traces& traces, std::int64_t receivers,
                                       IndexRange steps);

  std::int64_t end = 0;  ///< With the earlier records, it covers so many steps.
  std::span<const std::byte> segments;
};

}  // namespace sbx::run
