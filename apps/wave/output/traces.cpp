#include "output/traces.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/npy_header.hpp"
#include "file.hpp"
#include "output/cbor.hpp"
#include "output/segy_traces.hpp"

namespace wave {
namespace {

/// The root holds about this many samples at a time.
constexpr std::int64_t kBatchSamples = 2 << 20;

/// Calls `visit(first_receiver, table)` with the traces of one batch of receivers after another.
template <class Visit>
void for_each_batch(sbx::Run& run, std::int64_t receivers, std::int64_t steps, Visit visit) {
  const auto batch = std::max<std::int64_t>(kBatchSamples / steps, 1);
  for (std::int64_t first = 0; first < receivers; first += batch) {
    visit(first, run.traces({first, std::min(batch, receivers - first)}));
  }
}

/// Fills the columns from `first` on of a [steps, receivers] array that starts at `offset`.
template <class T>
void write_columns(const File& file, std::int64_t offset, std::int64_t receivers,
                   std::int64_t first, const sbx::TraceTable& table) {
  const std::vector<T> samples(table.samples.begin(), table.samples.end());
  const auto rows_at_once = table.receivers == receivers ? table.steps : 1;
  for (std::int64_t step = 0; step < table.steps; step += rows_at_once) {
    const auto rows = std::span(samples).subspan(step * table.receivers);
    file.write(offset + (step * receivers + first) * sizeof(T),
               std::as_bytes(rows.first(rows_at_once * table.receivers)));
  }
}

std::vector<double> column(const sbx::TraceTable& table, std::int64_t receiver) {
  std::vector<double> trace(table.steps);
  for (std::int64_t n = 0; n < table.steps; ++n) {
    trace[n] = table.samples[n * table.receivers + receiver];
  }
  return trace;
}

}  // namespace

template <class T>
void write_traces(sbx::Run& run, const OutputFolder* folder, const Problem& problem,
                  std::int64_t steps) {
  const auto receivers = std::ssize(problem.receivers);
  if (folder == nullptr) return for_each_batch(run, receivers, steps, [](auto&&...) {});
  const auto header = sbx::base::npy_header(sizeof(T), std::array{steps, receivers});
  const auto npy = File::create(folder->staged("traces.npy"));
  npy.write(0, std::as_bytes(std::span(header)));
  SegyTraces segy(folder->staged("traces.sgy"), problem, steps);
  for_each_batch(run, receivers, steps, [&](std::int64_t first, const sbx::TraceTable& table) {
    write_columns<T>(npy, std::ssize(header), receivers, first, table);
    for (std::int64_t i = 0; i < table.receivers; ++i) segy.append(column(table, i));
    run.still_working();
  });
  segy.finish();
  folder->publish("traces.npy");
  folder->publish("traces.sgy");
  for (const auto& remark : segy.remarks()) {
    fmt::print("traces.sgy was {}; traces.npy has every step as it was computed\n", remark);
  }
}

template <class T>
sbx::Bytes traces_of_version_1(sbx::Run& run) {
  const auto load = [&run](std::span<const std::byte> bytes) {
    for (const auto& segment : from_cbor(bytes)) {
      const auto& binary = segment.at(2).get_binary();
      std::vector<T> samples(binary.size() / sizeof(T));
      std::memcpy(samples.data(), binary.data(), samples.size() * sizeof(T));
      run.adopt(
          {segment.at(0), segment.at(1), std::vector<double>(samples.begin(), samples.end())});
    }
  };
  return {.name = "traces", .save = {}, .load = load};
}

template void write_traces<float>(sbx::Run&, const OutputFolder*, const Problem&, std::int64_t);
template void write_traces<double>(sbx::Run&, const OutputFolder*, const Problem&, std::int64_t);
template sbx::Bytes traces_of_version_1<float>(sbx::Run&);
template sbx::Bytes traces_of_version_1<double>(sbx::Run&);

}  // namespace wave
