#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "file.hpp"
#include "series/stored_traces.hpp"

namespace sbx::cli {

/// A checkpoint's traces need not fit in memory, and are stored by ranks and saves. This has them
/// trace after trace, in a file with no name.
class SortedTraces final : public series::TraceSink {
 public:
  /// The file is made as `path`, for traces of up to `most_steps`.
  SortedTraces(const std::filesystem::path& path, std::int64_t most_steps);

  void put(std::int64_t receiver, std::int64_t first_step,
           std::span<const double> samples) override;
  void get(std::int64_t receiver, std::int64_t first_step,
           std::span<double> samples) const override;
  [[nodiscard]] TraceTable table(std::int64_t first_receiver, std::int64_t receivers,
                                 std::int64_t first_step, std::int64_t steps) const;

 private:
  [[nodiscard]] std::int64_t offset_of(std::int64_t receiver, std::int64_t step) const;

  std::filesystem::path path_;
  wave::File file_;
  std::int64_t most_steps_;
};

}  // namespace sbx::cli
