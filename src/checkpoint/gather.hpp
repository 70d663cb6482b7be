#pragma once

#include <optional>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::checkpoint {

/// The items of all ranks' short lists, in one order on every rank. Collective.
template <comm::Plain T>
std::vector<T> gather_lists(const comm::Communicator& comm, const std::vector<T>& own) {
  std::vector<T> all;
  const auto most = comm.all_reduce<std::int64_t>(std::ssize(own), MPI_MAX);
  for (std::int64_t i = 0; i < most; ++i) {
    const auto item = i < std::ssize(own) ? std::optional(own[i]) : std::nullopt;
    for (const auto& each : comm.all_gather(item)) {
      if (each) all.push_back(*each);
    }
  }
  return all;
}

}  // namespace sbx::checkpoint
