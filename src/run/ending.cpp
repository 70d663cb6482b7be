// How a rank ends its job, and what it shows of a run's end. See
// journal/bugs/stop_side_by_side_under_mpirun.md.
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>

#include "base/process.hpp"
#include "checkpoint/host/stop_request.hpp"
#include "pulse/pulse.hpp"
#include "run/impl.hpp"

namespace sbx {
namespace {

using checkpoint::StopRequest;

constexpr double kEndless_s = 1e9;

/// MPI_Finalize waits for every rank, and takes no part in the program's own messages. Some ranks
/// may never come, since they wait for this one.
[[noreturn]] void stop_with_the_others() {
  constexpr int kCode = static_cast<int>(Exit::run_again);
  // The launcher may yet pass the stop on to all.
  for (const int number : {SIGTERM, SIGUSR1}) std::signal(number, [](int) {});
  const double wait_s = pulse::awaits_other_runs() ? kEndless_s : StopRequest::kPeersWait_s;
  const std::chrono::duration<double> wait(std::min(wait_s, StopRequest::spare_s()));
  std::thread([wait] {
    std::this_thread::sleep_for(wait);
    _exit(kCode);
  }).detach();
  MPI_Finalize();
  _exit(kCode);
}

}  // namespace

/// By this a launcher tells the next shot from the last one under a new name.
void Run::Impl::show_result() {
  const bool is_driven = driver_ == run::Driver::sbx;
  const bool is_known = state_.size() > 0 && (is_driven || stores_);
  gauge_.has_result(comm_.all_reduce(is_known ? digest_ : 0, MPI_SUM));
}

void note_exit(Exit exit) {
  pulse::ending(static_cast<int>(exit));
  base::let_errors_out();
}

void end_job(Exit exit) {
  std::fflush(nullptr);
  note_exit(exit);
  // A node holds the abort until all have stopped. Other launchers kill every rank at once.
  if (exit == Exit::run_again && StopRequest::may_have_peers() && !pulse::is_under_node()) {
    stop_with_the_others();
  }
  MPI_Abort(MPI_COMM_WORLD, static_cast<int>(exit));
  _exit(static_cast<int>(exit));
}

}  // namespace sbx
