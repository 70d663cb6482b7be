#include "preload/step.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>

#include "preload/communicators.hpp"
#include "preload/summary.hpp"

namespace sbx::preload {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local exchange::StepCalls* step = nullptr;
std::atomic<bool> run_began;
std::atomic<bool> added_noise;
bool any_thread_may_call = false;

class ForRuns final : public exchange::Preload {
 public:
  bool yield_to_run() override {
    run_began = true;
    return !added_noise;
  }
  void hand_calls_to(exchange::StepCalls* calls) override { step = calls; }
};

int is_libsbx(dl_phdr_info* library, std::size_t /*size*/, void* /*state*/) {
  return std::string_view(library->dlpi_name).find("/libsbx.so") != std::string_view::npos ? 1 : 0;
}

/// There even a vote that all ranks win may be luck, as in `omp single`.
bool in_omp_region() {
  static auto* const omp_level = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "omp_get_level"));
  return omp_level != nullptr && omp_level() > 0;
}

void await(MPI_Request& request) {
  if (step != nullptr) return step->wait(request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

/// The bits that any of the callers has set.
int combine(int own, MPI_Comm comm, int peer) {
  int others = 0;
  std::array<MPI_Request, 2> requests{MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  if (peer == MPI_PROC_NULL) {
    MPI_Iallreduce(&own, &others, 1, MPI_INT, MPI_BOR, comm, requests.data());
  } else {
    // Any tag will do, since the earlier messages of the pair have all been received.
    MPI_Irecv(&others, 1, MPI_INT, peer, 0, comm, requests.data());
    MPI_Isend(&own, 1, MPI_INT, peer, 0, comm, &requests[1]);
  }
  std::ranges::for_each(requests, await);
  return own | others;
}

}  // namespace

exchange::Preload& preload_for_runs() {
  static auto* const preload = new ForRuns;
  return *preload;
}

bool yields_to_runs() {
  if (!run_began && dl_iterate_phdr(is_libsbx, nullptr) != 0) run_began = true;
  return run_began;
}

void note_noise() { added_noise = true; }

void agree_on_threads() {
  int level = MPI_THREAD_SINGLE;
  MPI_Query_thread(&level);
  MPI_Allreduce(MPI_IN_PLACE, &level, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  any_thread_may_call = level > MPI_THREAD_FUNNELED;
}

bool may_be_in_step() { return step != nullptr || any_thread_may_call; }

// A pool may give a call to the run's thread on some ranks and to a worker on others. A worker
// cannot tell, so calls outside a step must vote too.
bool in_step(MPI_Comm comm, int peer) {
  if (!any_thread_may_call) return step != nullptr;
  Known* known = Known::of(comm);
  if (known == nullptr) return false;
  bool& is_closed = known->is_closed(comm, peer);
  if (is_closed) return false;
  constexpr int kInside = 1;
  constexpr int kOutside = 2;
  const int votes = combine(step != nullptr && !in_omp_region() ? kInside : kOutside, comm, peer);
  // A run knows a call by its place in the step, so it must not see some of them by chance.
  is_closed = votes == (kInside | kOutside);
  return votes == kInside;
}

bool run_takes(const Call& call, int bytes_hold) {
  const Known* known = Known::of(call.comm);
  if (known == nullptr || !step->covers(call.comm, known->serial())) return false;
  const auto description = describe(call, bytes_hold);
  const bool taken =
      step->all_to_all({.comm = call.comm,
                        .comm_serial = known->serial(),
                        .from = static_cast<const std::byte*>(call.send.buffer),
                        .to = static_cast<std::byte*>(const_cast<void*>(call.receive.buffer)),
                        .layout = description ? &description->layout : nullptr,
                        .value_bytes = description ? description->real_bytes : 0});
  if (taken && rank_in(call.comm) == 0) add(Count::calls_of_runs, 1);
  return taken;
}

bool run_takes_swap(const End& out, const End& in, int peer, MPI_Comm comm) {
  const std::uint64_t serial = Known::of(comm)->serial();
  const bool taken = step->covers(comm, serial) &&
                     step->swap({.comm_serial = serial,
                                 .peer = peer,
                                 .from = static_cast<const std::byte*>(out.buffer),
                                 .to = static_cast<std::byte*>(const_cast<void*>(in.buffer)),
                                 .sent = out.count,
                                 .received = in.count,
                                 .value_bytes = static_cast<int>(bytes_of(1, out.type))});
  if (taken) add(Count::swaps_of_runs, 1);
  return taken;
}

}  // namespace sbx::preload
