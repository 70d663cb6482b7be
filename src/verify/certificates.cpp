#include "verify/certificates.hpp"

#include <link.h>

#include <algorithm>
#include <map>
#include <span>
#include <string_view>
#include <utility>

#include "comm/machines.hpp"

namespace sbx::run {
namespace {

using Buffer = std::vector<std::byte>;

constexpr int kPartTag = 3;

Buffer with_checksum(Buffer part) {
  const std::uint64_t checksum = base::checksum(part);
  base::ByteWriter(part).put(checksum);
  return part;
}

/// None if it was damaged on its way, or if the sender had none to give.
std::optional<Buffer> receive_part(const comm::Communicator& comm, int sender) {
  const Buffer message = comm.receive_all<std::byte>(sender, kPartTag).second;
  if (message.size() < sizeof(std::uint64_t)) return {};
  Buffer part(message.begin(), message.end() - sizeof(std::uint64_t));
  if (with_checksum(part) != message) return {};
  return part;
}

std::span<const std::byte> bytes_of(const dl_phdr_info& object, const ElfW(Phdr) & segment) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
  return {reinterpret_cast<const std::byte*>(object.dlpi_addr + segment.p_vaddr), segment.p_filesz};
}

/// Of its notes if the linker has put a build ID there, or else of its code.
std::uint64_t digest_of(const dl_phdr_info& object) {
  static constexpr std::string_view kBuildId("\3\0\0\0GNU\0", 8);
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  for (const auto& segment : segments) {
    const auto bytes = bytes_of(object, segment);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (segment.p_type == PT_NOTE && text.find(kBuildId) != std::string_view::npos)
      return base::checksum(bytes);
  }
  std::uint64_t digest = 0;
  for (const auto& segment : segments) {
    if (segment.p_type == PT_LOAD && segment.p_flags == (PF_R | PF_X))
      digest = base::checksum(bytes_of(object, segment), digest);
  }
  return digest;
}

/// Of the program, which the loader lists first, and of libsbx. Their files may have been replaced.
std::uint64_t digest_of_build() {
  std::vector<std::uint64_t> digests;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* list) {
        auto& found = *static_cast<std::vector<std::uint64_t>*>(list);
        const auto here = reinterpret_cast<std::uintptr_t>(&digest_of) - object->dlpi_addr;
        const bool is_sbx = std::ranges::any_of(
            std::span(object->dlpi_phdr, object->dlpi_phnum),
            [=](const auto& segment) { return here - segment.p_vaddr < segment.p_memsz; });
        if (found.empty() || is_sbx) found.push_back(digest_of(*object));
        return 0;
      },
      &digests);
  return Certificates::key_of(digests);
}

std::uint64_t own_build() {
  static const std::uint64_t kBuild = digest_of_build();
  return kBuild;
}

}  // namespace

std::uint64_t Certificates::whole_key(const std::string& name, std::uint64_t key) const {
  return comm_->all_reduce(key_of(name, key, own_build(), settings_, comm_->rank(), comm_->size()),
                           MPI_BXOR);
}

std::uint64_t Certificates::key_on_any_ranks(std::uint64_t share,
                                             std::initializer_list<std::uint64_t> common) const {
  std::vector extremes{own_build(), ~own_build()};
  for (const std::uint64_t key : common) extremes.insert(extremes.end(), {key, ~key});
  comm::Reduction::together({comm_->start_all_reduce(std::span(extremes), MPI_MAX),
                             comm_->start_all_reduce(std::span(&share, 1), MPI_BXOR)});
  return key_of(share, extremes);
}

const std::vector<int>& Certificates::machines() {
  if (machines_.empty()) machines_ = comm::machine_of_each_rank(*comm_);
  return machines_;
}

bool Certificates::is_first_on_machine() {
  const auto& all = machines();
  return std::ranges::find(all, all[comm_->rank()]) - all.begin() == comm_->rank();
}

// Machines may hold different issues of one certificate, so all take the first of the longest.
std::optional<Buffer> Certificates::read(Scope scope, std::uint64_t key) {
  if (scope == Scope::rank) return read_parts(key);
  auto bytes = cache_.read(scope, comm_->rank(), key);
  const std::int64_t ranks = comm_->size();
  const auto best = comm_->all_reduce<std::int64_t>(
      bytes ? std::ssize(*bytes) * ranks + (ranks - 1 - comm_->rank()) : -1, MPI_MAX);
  if (best < 0) return {};
  comm_->broadcast(bytes ? *bytes : bytes.emplace(), static_cast<int>(ranks - 1 - best % ranks));
  return bytes;
}

// A rank may be on a spare now, or on any other seat. It gets its part from a machine that has it.
std::optional<Buffer> Certificates::read_parts(std::uint64_t key) {
  constexpr int kItself = -1;
  const int rank = comm_->rank();
  const int nobody = comm_->size();
  auto own = cache_.read(Scope::rank, rank, key);
  std::vector<int> holders(comm_->size(), nobody);
  std::map<int, Buffer> held;
  for (const int other : is_first_on_machine() ? cache_.ranks_with(key) : std::vector<int>()) {
    if (other < 0 || other >= nobody) continue;
    if (auto part = cache_.read(Scope::rank, other, key)) {
      held[other] = with_checksum(std::move(*part));
      holders[other] = rank;
    }
  }
  if (own) holders[rank] = kItself;
  comm_->start_all_reduce(std::span(holders), MPI_MIN).wait();
  const int last = std::ranges::max(holders);
  if (last == nobody) return {};
  if (last == kItself) return own;

  std::vector<comm::Request> sends;
  for (const auto& [other, message] : held) {
    if (holders[other] == rank) sends.push_back(comm_->send(message, other, kPartTag));
  }
  if (!own) {
    own = receive_part(*comm_, holders[rank]);
    if (own) cache_.write(Scope::rank, rank, key, *own);
  }
  for (comm::Request& request : sends) request.wait();
  if (comm_->all_reduce(own ? 1 : 0, MPI_MIN) == 0) return {};
  copy_to_another_machine(key, own.value());
  return own;
}

// Neighbours fail together, so it goes half way round the job.
void Certificates::copy_to_another_machine(std::uint64_t key, const Buffer& part) {
  const int rank = comm_->rank();
  const int ranks = comm_->size();
  const int to = (rank + ranks / 2) % ranks;
  const int from = (rank + ranks - ranks / 2) % ranks;
  const bool is_needed = machines()[to] != machines()[rank] && cache_.is_in_store();
  const Buffer message = is_needed ? with_checksum(part) : Buffer();
  comm::Request sent = comm_->send(message, to, kPartTag);
  if (auto copy = receive_part(*comm_, from); copy && cache_.is_in_store())
    cache_.write(Scope::rank, from, key, std::move(*copy));
  sent.wait();
}

void Certificates::write(Scope scope, std::uint64_t key, Buffer bytes) {
  if (scope == Scope::rank) copy_to_another_machine(key, bytes);
  if (scope == Scope::rank || is_first_on_machine())
    cache_.write(scope, comm_->rank(), key, std::move(bytes));
}

}  // namespace sbx::run
