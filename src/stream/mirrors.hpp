#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "comm/communicator.hpp"
#include "stream/output_file.hpp"
#include "stream/ownership.hpp"

namespace sbx::stream {

/// Copies of a finished stream's file, on machines that have a folder of their own in the place of
/// rank 0's. Only a run that is opened again can write its file from the stores, and a restart
/// skips those that have ended in turn with another. Every call is collective.
class Mirrors {
 public:
  /// Finds up to `count` such machines.
  Mirrors(const comm::Communicator& comm, std::filesystem::path file, const Ownership& ownership,
          int count);

  /// Gives them rank 0's file up to this size. If one fails, that is only a warning.
  void extend(std::int64_t size);
  [[nodiscard]] bool is_here() const { return file_ && file_->failure().empty(); }

 private:
  /// Whether this rank sees what rank 0 writes beside the file.
  [[nodiscard]] bool shares_folder() const;

  const comm::Communicator* comm_;
  std::filesystem::path path_;
  std::vector<int> ranks_;
  std::unique_ptr<OutputFile> file_;  ///< On those.
  std::int64_t size_ = 0;
};

}  // namespace sbx::stream
