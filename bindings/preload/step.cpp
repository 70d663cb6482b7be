#include "preload/step.hpp"

#include <link.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <string_view>
#include <vector>

#include "exchange/layout/chunks.hpp"
#include "preload/communicators.hpp"
#include "preload/datatype.hpp"
#include "preload/summary.hpp"

namespace sbx::preload {
namespace {

struct Step {
  exchange::StepCalls* calls = nullptr;
  std::vector<MPI_Request>* pending = nullptr;
};

[[gnu::tls_model("initial-exec")]] thread_local Step step;
std::atomic<bool> run_began;
std::atomic<bool> added_noise;

class ForRuns final : public exchange::Preload {
 public:
  bool yield_to_run() override {
    run_began = true;
    return !added_noise;
  }
  void hand_calls_to(exchange::StepCalls* calls) override {
    thread_local std::vector<MPI_Request> pending;
    step = {calls, &pending};
  }
};

int is_libsbx(dl_phdr_info* library, std::size_t /*size*/, void* /*state*/) {
  return std::string_view(library->dlpi_name).find("/libsbx.so") != std::string_view::npos ? 1 : 0;
}

/// Counts the message, and describes it if the run may want it.
std::optional<exchange::Message> message_of(const End& end, Direction direction) {
  Known* known = Known::of(end.comm);
  const auto number = known != nullptr ? known->count(direction, end.peer, end.tag) : std::nullopt;
  if (!number || !in_step() || !step.calls->covers(end.comm, known->serial())) return std::nullopt;
  if (end.peer >= size_of(end.comm) || end.count < 0) return std::nullopt;

  exchange::Message message{
      known->serial(), {known->name(), end.peer, end.tag}, *number, bytes_of(end.count, end.type)};
  const auto typed = message.bytes > 0 ? block_of(end.type, end.count, 0) : std::nullopt;
  message.may_be_probed = known->probed();
  if (typed && is_aligned(end.buffer, typed->real_bytes) &&
      exchange::reach({&typed->block, 1}) == volume(typed->block.extent)) {
    message.value_bytes = typed->real_bytes;
  }
  return message;
}

// A receive that the run takes is a generalised request, whose state is its status.
int give_status(void* state, MPI_Status* status) {
  const auto* end = static_cast<const exchange::Message*>(state);
  status->MPI_SOURCE = end->channel.peer;
  status->MPI_TAG = end->channel.tag;
  MPI_Status_set_cancelled(status, 0);
  return MPI_Status_set_elements_x(status, MPI_BYTE, end->bytes);
}

int free_status(void* state) {
  delete static_cast<exchange::Message*>(state);
  return MPI_SUCCESS;
}

int never_cancel(void* /*state*/, int /*complete*/) { return MPI_SUCCESS; }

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

bool in_step() { return step.calls != nullptr; }

bool run_takes(const Call& call) {
  const Known* known = Known::of(call.comm);
  if (known == nullptr || !step.calls->covers(call.comm, known->serial())) return false;
  const auto description = describe(call);
  const bool taken =
      step.calls->all_to_all({.comm = call.comm,
                              .comm_serial = known->serial(),
                              .from = static_cast<const std::byte*>(call.send.buffer),
                              .to = static_cast<std::byte*>(const_cast<void*>(call.receive.buffer)),
                              .layout = description ? &description->layout : nullptr,
                              .value_bytes = description ? description->real_bytes : 0});
  if (taken && rank_in(call.comm) == 0) add(Count::calls_of_runs, 1);
  return taken;
}

bool run_takes_send(const End& end) {
  const auto message = message_of(end, Direction::out);
  const bool taken =
      message && step.calls->send(*message, static_cast<const std::byte*>(end.buffer));
  if (taken) add(Count::messages_of_runs, 1);
  return taken;
}

bool run_takes_receive(const End& end, MPI_Request* request) {
  const auto message = message_of(end, Direction::in);
  if (!message) return false;
  const auto own = std::make_shared<MPI_Request>(MPI_REQUEST_NULL);
  const auto arrived = [own, pending = step.pending] {
    std::erase(*pending, *own);
    MPI_Grequest_complete(*own);
  };
  auto* data = static_cast<std::byte*>(const_cast<void*>(end.buffer));
  if (!step.calls->receive(*message, data, arrived)) return false;
  MPI_Grequest_start(give_status, free_status, never_cancel, new exchange::Message(*message),
                     request);
  step.pending->push_back(*own = *request);
  return true;
}

bool any_pending(std::span<const MPI_Request> requests) {
  return in_step() && std::ranges::find_first_of(requests, *step.pending) != requests.end();
}

void poll_run() { step.calls->poll(); }

void poll_run_until(const std::function<bool()>& done) { step.calls->wait_until(done); }

}  // namespace sbx::preload
