#include "sorted_traces.hpp"

#include <vector>

#include "cannot_write.hpp"

namespace sbx::cli {

SortedTraces::SortedTraces(const std::filesystem::path& path, std::int64_t most_steps)
    : path_(path),
      file_(writing(path, [&] { return wave::File::create(path); })),
      most_steps_(most_steps) {
  std::filesystem::remove(path);
}

std::int64_t SortedTraces::offset_of(std::int64_t receiver, std::int64_t step) const {
  return (receiver * most_steps_ + step) * static_cast<std::int64_t>(sizeof(double));
}

void SortedTraces::put(std::int64_t receiver, std::int64_t first_step,
                       std::span<const double> samples) {
  writing(path_, [&] { file_.write(offset_of(receiver, first_step), std::as_bytes(samples)); });
}

void SortedTraces::get(std::int64_t receiver, std::int64_t first_step,
                       std::span<double> samples) const {
  writing(path_,
          [&] { file_.read(offset_of(receiver, first_step), std::as_writable_bytes(samples)); });
}

TraceTable SortedTraces::table(std::int64_t first_receiver, std::int64_t receivers,
                               std::int64_t first_step, std::int64_t steps) const {
  TraceTable table{steps, receivers, std::vector<double>(steps * receivers)};
  std::vector<double> trace(steps);
  for (std::int64_t i = 0; i < receivers; ++i) {
    get(first_receiver + i, first_step, trace);
    for (std::int64_t n = 0; n < steps; ++n) table.samples[n * receivers + i] = trace[n];
  }
  return table;
}

}  // namespace sbx::cli
