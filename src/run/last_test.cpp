#include "run/last_test.hpp"

#include <fmt/format.h>

#include <atomic>
#include <mutex>

#include "checkpoint/host/archives.hpp"
#include "comm/communicator.hpp"
#include "comm/request.hpp"
#include "pulse/pulse.hpp"
#include "run/ending.hpp"
#include "run/exit_complaints.hpp"

namespace sbx::run {
namespace {

std::atomic<bool> has_failed_last_test = false;

/// An empty `lack` withdraws the complaint.
void complain(const std::string& lack) {
  complain_at_exit(
      "the archives", Exit::halted,
      lack.empty() ? "" : fmt::format("finished, but {}. {}", lack, checkpoint::kKeepStores));
}

// The program's own collectives are over by now, so the job's communicator is free.
void test_archives() {
  const auto lack = checkpoint::find_unarchived_at_end(MPI_COMM_WORLD, nap_until);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!lack) return;
  pulse::made_last_test(lack->empty());
  complain(rank == 0 ? *lack : "");
  has_failed_last_test = !lack->empty();
  // A launcher gives the code of whichever rank exits first, and 75 would give up the disks.
  if (has_failed_last_test) complain_of_upkeep(false);
}

}  // namespace

void test_archives_at_end(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  static std::once_flag once;
  if (size == comm::job_size()) std::call_once(once, comm::before_finalize, test_archives);
}

void complain_of_unarchived_result() {
  // The nodes make the test if the ranks do not.
  if (pulse::is_under_node()) return;
  if (const std::string lack = checkpoint::first_unarchived_result(); !lack.empty()) complain(lack);
}

void complain_of_upkeep(bool is_left) {
  complain_of_work_left(
      is_left && !has_failed_last_test
          ? "a stop, or an end without MPI_Finalize, has left finished runs short "
            "of copies; give the same command again to go on"
          : "");
}

}  // namespace sbx::run
