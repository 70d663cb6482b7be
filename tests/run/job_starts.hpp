// The variables by which a launcher tells the ranks that a start is its own restart.
#pragma once

#include <cstdlib>
#include <string>

#include "membrane.hpp"

namespace sbx::test {

// NOLINTBEGIN(concurrency-mt-unsafe)
class JobStarts {
 public:
  JobStarts() { setenv("SBX_JOB", folder_.path.filename().c_str(), 1); }
  JobStarts(const JobStarts&) = delete;
  JobStarts& operator=(const JobStarts&) = delete;
  ~JobStarts() {
    for (const char* name : {"SBX_JOB", "SBX_JOB_START", "SBX_JOB_ROLL", "SBX_SAME_LINKS"})
      unsetenv(name);
  }

  /// Each rank has a launcher's files of its own. A spare's has none yet.
  void next(bool is_on_spare = false) {
    setenv("SBX_JOB_START", std::to_string(++starts_).c_str(), 1);
    spares_ += is_on_spare ? 1 : 0;
    const auto roll = "roll" + std::to_string(world_rank()) + "-" + std::to_string(spares_);
    std::filesystem::create_directories(folder_.path);
    setenv("SBX_JOB_ROLL", (folder_.path / roll).c_str(), 1);
  }

 private:
  Folder folder_;
  int starts_ = 0;
  int spares_ = 0;
};
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace sbx::test
