// A run that reads the frames or kept arrays of a finished one depends on that one's pass. If a
// later start takes the finished run again, what the reader has stored comes from steps that were
// given up.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "comm/communicator.hpp"
#include "run/request.hpp"

namespace sbx::run {

/// One for each run. They know each other within a process.
class Inputs {
 public:
  /// Collective. The inputs of the run in `folder` are noted in its `leeway`.
  Inputs(const comm::Communicator& comm, const std::filesystem::path& folder, Leeway& leeway);
  Inputs(const Inputs&) = delete;
  Inputs& operator=(const Inputs&) = delete;
  ~Inputs();

  /// This run has finished, in the pass that came after so many steps.
  void note_finish(std::int64_t steps_given_up);
  /// One of its results is being read. Every unfinished run on the same ranks may use that.
  void note_read() const;

  /// Why what this run has stored is out of date, or nothing.
  [[nodiscard]] std::string why_stale() const;

 private:
  const comm::Communicator* comm_;
  std::filesystem::path folder_;  ///< As rank 0 has it.
  Leeway* leeway_;
  std::optional<std::int64_t> pass_;
};

}  // namespace sbx::run
