#include "preload/step.hpp"

#include <dlfcn.h>
#include <link.h>

#include <atomic>
#include <string_view>

#include "preload/communicators.hpp"
#include "preload/summary.hpp"

namespace sbx::preload {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local exchange::StepCalls* step = nullptr;
std::atomic<bool> run_began;
std::atomic<bool> added_noise;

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

/// In `omp single` or a task, the run's thread may make a call on some ranks and not on others.
/// All ranks must treat it alike, and they share only that they are in a parallel region.
bool may_be_any_thread() {
  static auto* const omp_level = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "omp_get_level"));
  if (omp_level == nullptr || omp_level() == 0) return false;
  int threads = MPI_THREAD_SINGLE;
  MPI_Query_thread(&threads);
  return threads > MPI_THREAD_FUNNELED;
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

bool in_step() { return step != nullptr && !may_be_any_thread(); }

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
