// A run that goes back saves nothing more, so it leaves a note for its next start. That one puts it
// in the checkpoints. The format is in docs/formats/ledger.md.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/options.hpp"
#include "verify/energy/remedy.hpp"

namespace sbx::run {

/// The notes are in the output folder, and under sbx's launchers also on each machine, since rank 0
/// may move and the folder need not be shared.
class SetbackNotes {
 public:
  SetbackNotes(const comm::Communicator& comm, const CheckpointOptions& options);

  /// Returns whether this rank has written it anywhere. Not collective.
  bool add(const Sighting& sighting) const;
  /// Those that any rank finds, one for each start that has left any. Collective.
  [[nodiscard]] std::vector<Sighting> read();
  /// Not collective.
  void remove() const;

 private:
  bool write(const std::array<std::int64_t, 4>& words) const;

  const comm::Communicator* comm_;
  std::uint64_t key_;  ///< Of the run's fingerprint.
  std::uint64_t folder_key_;
  std::string suffix_;               ///< Of the launcher's file.
  std::filesystem::path in_folder_;  ///< Only on rank 0.
  std::int64_t start_ = 1;           ///< Higher than that of every note so far.
};

}  // namespace sbx::run
