#include "comm/machines.hpp"

#include <algorithm>
#include <array>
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

std::vector<int> machine_of_each_rank(const Communicator& comm) {
  const std::string name = machine_name();
  std::unordered_map<std::uint64_t, int> numbers;
  std::vector<int> machines;
  const cpu_set_t cores = base::own_cores();
  const auto digest = base::checksum(std::as_bytes(std::span(name)));
  const std::array own{digest, base::checksum(std::as_bytes(std::span(&cores, 1)), digest)};
  const auto all = comm.all_gather(own);
  machines.reserve(all.size());
  for (const auto& [machine, its_cores] : all)
    machines.push_back(numbers.try_emplace(machine, numbers.size()).first->second);
  share_each_core_among(std::ranges::count(all, own) / CPU_COUNT(&cores));
  return machines;
}

std::vector<int> cores_of_each_rank(const Communicator& comm, std::span<const int> machines) {
  const auto all = comm.all_gather(base::own_cores());
  std::vector<cpu_set_t> of_machine(std::ranges::max(machines) + 1);
  for (int rank = 0; rank < comm.size(); ++rank) {
    cpu_set_t& cores = of_machine[machines[rank]];
    CPU_OR(&cores, &cores, &all[rank]);
  }
  std::vector<int> counts;
  for (const int machine : machines) counts.push_back(CPU_COUNT(&of_machine[machine]));
  return counts;
}

}  // namespace sbx::comm
