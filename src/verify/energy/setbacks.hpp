// A run that goes back saves nothing more, so it leaves a note for its next start. That one puts it
// in the checkpoints. The format is in docs/formats/ledger.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "record/record.hpp"
#include "sbx/options.hpp"

namespace sbx::run {

/// Whether the run has gone back for the same thing before, in some of those steps.
bool is_repeat(std::span<const Setback> earlier, const Setback& setback);

/// The notes are in the output folder, and under sbx's launchers also on each machine, since rank 0
/// may move and the folder need not be shared.
class SetbackNotes {
 public:
  SetbackNotes(const comm::Communicator& comm, const CheckpointOptions& options);

  /// Returns whether this rank has written it anywhere. Not collective.
  bool add(const Setback& setback) const;
  /// Those that any rank finds. Collective.
  [[nodiscard]] std::vector<Setback> read() const;
  /// Not collective.
  void remove() const;

 private:
  const comm::Communicator* comm_;
  std::uint64_t key_;  ///< Of the run's fingerprint.
  std::vector<std::filesystem::path> files_;
};

}  // namespace sbx::run
