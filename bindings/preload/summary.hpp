#pragma once

#include <cstdint>

#include "preload/settings.hpp"

namespace sbx::preload {

/// What the summary counts. All are summed over the ranks; the first rank of a call counts it.
enum class Count : std::uint8_t {
  calls,
  calls_through_sbx,
  bytes_raw,
  bytes_sent,
  bytes_in_sendrecv,
  nonblocking_calls,
  calls_of_runs,
  swaps_of_runs,
  // Why calls went straight to MPI.
  too_few_calls,
  small_calls,
  fast_link,
  no_gain,
  one_machine,
  not_understood,
  end,
};

/// Any thread may call it.
void add(Count count, std::int64_t amount);

/// Collective over MPI_COMM_WORLD. Its first rank prints.
void print_summary(const Settings& settings);

}  // namespace sbx::preload
