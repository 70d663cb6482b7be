#include "run/checks/precedents.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/checksum.hpp"
#include "checkpoint/format/serial.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kMostPrecedents = 8;

std::deque<std::shared_ptr<Precedent>>& precedents() {
  thread_local std::deque<std::shared_ptr<Precedent>> latest_first;
  return latest_first;
}

}  // namespace

// Ranks may have been in different runs.
std::shared_ptr<Precedent> find_precedent(const comm::Communicator& comm, std::uint64_t key) {
  const auto found = std::ranges::find(precedents(), key, &Precedent::key);
  auto precedent = found != precedents().end() ? *found : nullptr;
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  if (precedent) {
    checkpoint::Serial::write(out, precedent->findings);
    out.put(precedent->receivers_digest);
    for (const TwinResult* result : {&precedent->twin, &precedent->kick}) {
      out.put(result->age);
      out.put(result->highest_mean);
    }
  }
  const std::uint64_t digest = base::checksum(bytes);
  const bool agreed = comm.all_reduce(digest, MPI_BAND) == comm.all_reduce(digest, MPI_BOR);
  return agreed ? precedent : nullptr;
}

std::shared_ptr<Precedent> set_precedent(Precedent precedent) {
  if (precedents().size() == kMostPrecedents) precedents().pop_back();
  return precedents().emplace_front(std::make_shared<Precedent>(std::move(precedent)));
}

}  // namespace sbx::run
