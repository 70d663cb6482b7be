#include "run/independence.hpp"

#include <fmt/format.h>

#include <array>

#include "checkpoint/host/teams.hpp"

namespace sbx::run {

void Independence::require(const comm::Communicator& comm, checkpoint::Turn& turn, bool saves) {
  if (is_settled_) return;
  int job_size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &job_size);
  is_settled_ = comm.size() == job_size;
  if (is_settled_) return;
  // Two runs are partners only once both have been stepped.
  const bool holds = checkpoint::teams::word() == Teams::independent || turn.group_spans(job_size);
  std::array all{holds ? 1 : 0, holds || (!saves && turn.leaves_stop_to_another(false)) ? 1 : 0};
  comm.start_all_reduce(std::span<int>(all), MPI_MIN).wait();
  is_settled_ = all[0] == 1;
  if (all[1] == 1) return;
  throw Error(
      Exit::bad_input,
      fmt::format(
          "this run has {} of the job's {} ranks, and would resume at another step than the runs "
          "on the others. If they are not coupled, say so: call join_job with independent teams, "
          "on all ranks and before any run. If they are, step them in turn with a run on all the "
          "ranks, which begins first and is stepped first",
          comm.size(), job_size));
}

}  // namespace sbx::run
