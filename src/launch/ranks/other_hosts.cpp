#include "launch/ranks/other_hosts.hpp"

#include "launch/os/process.hpp"
#include "pulse/page.hpp"

namespace sbx::launch {

void OtherHosts::hear(const ErrorRelay& errors, const PulseReader& pulses, pid_t command) {
  // Any other such process may be a step of a script that goes on to launch ranks.
  has_every_rank_ |= pulses.has_word((pulse::kLoneRankFile + std::to_string(command)).c_str());
  has_every_rank_ |= pulses.knows_size() && pulses.sees_every_rank();
  has_own_ranks_ |= pulses.has_word(pulse::kRankBegan);
  has_archive_there_ |= errors.has_store_to_test();
  has_others_ |= errors.has_ranks();
  has_unnamed_there_ |= errors.has_word(pulse::kUnnamedElsewhereWords);
  have_named_ |= errors.has_word(pulse::kArchivesNamedWords);
}

void OtherHosts::count_own_ranks(const std::filesystem::path& folder) {
  std::set<std::string> ranks;
  std::set<std::string> walled_off;
  std::string size;
  for (auto& [pid, process] : environments_with(pulse::kFolderVariable, folder)) {
    const std::string number = process["PMIX_RANK"] + process["PMI_RANK"];
    if (number.empty()) continue;
    ranks.insert(number);
    if (has_own_network(pid)) walled_off.insert(number);
    for (const char* name : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"}) {
      if (size.empty()) size = process[name];
    }
    const std::string here = process["OMPI_COMM_WORLD_LOCAL_SIZE"] + process["MPI_LOCALNRANKS"];
    has_others_ |= here.empty() ? process["SLURM_STEP_NUM_NODES"] > "1" : here != size;
  }
  if (!ranks.empty()) can_hand_over_ = walled_off != ranks;
  has_every_rank_ |= size == std::to_string(ranks.size());
}

}  // namespace sbx::launch
