#include "exchange/transport/tags.hpp"

#include <fmt/format.h>

#include <vector>

#include "sbx/error.hpp"

namespace sbx::exchange {

int free_lane(const comm::Communicator& comm, std::uint64_t number, std::span<const int> taken) {
  if (number < kLanes) return static_cast<int>(number);
  // Destroying a plan is not collective, so another rank may still have one that is gone here.
  std::vector<int> used(kLanes);
  for (const int lane : taken) used[lane] = 1;
  comm.start_all_reduce(std::span(used), MPI_MAX).wait();
  for (std::uint64_t next = number; next < number + kLanes; ++next) {
    if (used[next % kLanes] == 0) return static_cast<int>(next % kLanes);
  }
  throw Error(Exit::bad_input,
              fmt::format("a run can have {} plans at once; reuse or destroy some", kLanes));
}

}  // namespace sbx::exchange
