#pragma once

#include <functional>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// Collective. Calls `take` on `root` with the bytes of each rank that has any, in rank order from
/// the root on. They stream up a binomial tree, since MPI's gathers may connect the root to every
/// rank. Throws `Exit::halted` there if they arrive damaged.
void gather(const Communicator& comm, std::span<const std::byte> mine, int root, int tag,
            const std::function<void(std::span<const std::byte>)>& take);

/// The items of all ranks' short lists, in one order on every rank. Collective.
template <Plain T>
std::vector<T> all_gather_lists(const Communicator& comm, const std::vector<T>& own) {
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

}  // namespace sbx::comm
