#include "comm/machines.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <unordered_map>

#include "base/checksum.hpp"
#include "base/cores.hpp"
#include "base/environment.hpp"
#include "comm/wait.hpp"

namespace sbx::comm {

std::string machine_name() {
  if (auto given = base::environment_text("SBX_MACHINE"); !given.empty()) return given;
  std::array<char, MPI_MAX_PROCESSOR_NAME> host{};
  int length = 0;
  check(MPI_Get_processor_name(host.data(), &length), "MPI_Get_processor_name");
  return host.data();
}

Location own_location() {
  const std::string name = machine_name();
  const cpu_set_t cores = base::own_cores();
  const auto digest = base::checksum(std::as_bytes(std::span(name)));
  return {digest, base::checksum(std::as_bytes(std::span(&cores, 1)), digest)};
}

std::vector<int> number_machines(std::span<const Location> all) {
  std::unordered_map<std::uint64_t, int> numbers;
  std::vector<int> machines;
  machines.reserve(all.size());
  for (const auto& [machine, its_cores] : all)
    machines.push_back(numbers.try_emplace(machine, numbers.size()).first->second);
  const cpu_set_t cores = base::own_cores();
  share_each_core_among(std::ranges::count(all, own_location()) / CPU_COUNT(&cores));
  return machines;
}

std::vector<int> machine_of_each_rank(const Communicator& comm) {
  std::vector<int>& known = comm.shared_->machines;
  if (known.empty()) known = number_machines(comm.all_gather(own_location()));
  return known;
}

std::vector<int> cores_of_each_rank(const Communicator& comm, std::span<const int> machines) {
  // A whole set has 128 bytes, nearly all of them zeros.
  using Words = std::array<std::uint64_t, sizeof(cpu_set_t) / sizeof(std::uint64_t)>;
  const auto own = std::bit_cast<Words>(base::own_cores());
  std::uint64_t words = own.size();
  while (words > 1 && own.at(words - 1) == 0) --words;
  // One word is enough for most machines, so the sets come along with their length.
  std::size_t stride = 1;
  std::vector<std::uint64_t> sets;
  const auto set_of = [&](int machine) {
    return std::span(sets).subspan(stride * machine, stride);
  };
  do {
    if (!sets.empty()) stride = words;
    sets.assign(stride * (std::ranges::max(machines) + 1), 0);
    std::copy_n(own.begin(), stride, set_of(machines[comm.rank()]).begin());
    Reduction::together({comm.start_all_reduce(std::span(sets), MPI_BOR),
                         comm.start_all_reduce(std::span(&words, 1), MPI_MAX)});
  } while (stride < words);
  std::vector<int> counts(machines.size());
  for (std::size_t rank = 0; rank < counts.size(); ++rank) {
    for (const std::uint64_t word : set_of(machines[rank])) counts[rank] += std::popcount(word);
  }
  return counts;
}

}  // namespace sbx::comm
