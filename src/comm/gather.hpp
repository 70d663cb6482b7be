#pragma once

#include <functional>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// Collective. Calls `take` on `root` with the bytes of each rank that has any, in rank order from
/// the root on. They stream up a binomial tree, since MPI's gathers may connect the root to every
/// rank. Throws `Exit::halted` there if they arrive damaged.
void gather(const Communicator& comm, std::span<const std::byte> mine, int root, int tag,
            const std::function<void(std::span<const std::byte>)>& take);

}  // namespace sbx::comm
