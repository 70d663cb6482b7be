#include "verify/certificates.hpp"

#include <link.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "comm/machines.hpp"

namespace sbx::run {
namespace {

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

}  // namespace

std::uint64_t Certificates::whole_key(const std::string& name, std::uint64_t key) const {
  static const std::uint64_t kBuild = digest_of_build();
  return comm_->all_reduce(key_of(name, key, kBuild, settings_, comm_->rank(), comm_->size()),
                           MPI_BXOR);
}

// Machines may hold different issues of one certificate, so all take that of the first that has
// any.
std::optional<std::vector<std::byte>> Certificates::read(Scope scope, std::uint64_t key) {
  auto bytes = cache_.read(scope, comm_->rank(), key);
  if (scope == Scope::rank)
    return comm_->all_reduce(bytes ? 1 : 0, MPI_MIN) == 1 ? std::move(bytes) : std::nullopt;
  const int holder = comm_->all_reduce(bytes ? comm_->rank() : comm_->size(), MPI_MIN);
  if (holder == comm_->size()) return {};
  comm_->broadcast(bytes ? *bytes : bytes.emplace(), holder);
  return bytes;
}

void Certificates::write(Scope scope, std::uint64_t key, std::vector<std::byte> bytes) {
  if (scope == Scope::run) {
    const auto machines = comm::machine_of_each_rank(*comm_);
    const auto first = std::ranges::find(machines, machines[comm_->rank()]) - machines.begin();
    if (first != comm_->rank()) return;
  }
  cache_.write(scope, comm_->rank(), key, std::move(bytes));
}

}  // namespace sbx::run
