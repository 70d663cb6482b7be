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

std::int64_t batch_of(std::int64_t length) {
  return std::max<std::int64_t>(kBatchSamples / std::max<std::int64_t>(length, 1), 1);
}

/// Calls `visit(first, count)` for one stretch of `total` after another.
template <class Visit>
void for_each_stretch(std::int64_t total, std::int64_t most, Visit visit) {
  for (std::int64_t first = 0; first < total; first += most) {
    visit(first, std::min(most, total - first));
  }
}

/// A [steps, receivers] array that arrives by columns. Each band of rows first holds the batches'
/// tiles one after another, and is then put in order, so that every write is long.
template <class T>
class NpyTraces {
 public:
  NpyTraces(const std::filesystem::path& path, std::int64_t steps, std::int64_t receivers)
      : file_(File::create(path)), steps_(steps), receivers_(receivers) {
    const auto header = sbx::base::npy_header(sizeof(T), std::array{steps, receivers});
    file_.write(0, std::as_bytes(std::span(header)));
    header_bytes_ = std::ssize(header);
  }

  void add(std::int64_t first_receiver, const sbx::TraceTable& batch) const {
    const std::vector<T> samples(batch.samples.begin(), batch.samples.end());
    for_each_stretch(steps_, batch_of(receivers_), [&](auto step, auto rows) {
      const auto tile = std::span(samples).subspan(step * batch.receivers, rows * batch.receivers);
      file_.write(offset_of(step) + rows * first_receiver * sizeof(T), std::as_bytes(tile));
    });
  }

  void finish(sbx::Run& run) const {
    for_each_stretch(steps_, batch_of(receivers_), [&](auto step, auto rows) {
      std::vector<T> tiles(rows * receivers_);
      std::vector<T> band(tiles.size());
      file_.read(offset_of(step), std::as_writable_bytes(std::span(tiles)));
      for_each_stretch(receivers_, batch_of(steps_), [&](auto first, auto width) {
        for (std::int64_t row = 0; row < rows; ++row) {
          std::copy_n(&tiles[rows * first + row * width], width, &band[row * receivers_ + first]);
        }
      });
      file_.write(offset_of(step), std::as_bytes(std::span(band)));
      run.still_working();
    });
  }

 private:
  [[nodiscard]] std::int64_t offset_of(std::int64_t step) const {
    return header_bytes_ + step * receivers_ * std::int64_t{sizeof(T)};
  }

  File file_;
  std::int64_t steps_;
  std::int64_t receivers_;
  std::int64_t header_bytes_ = 0;
};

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
  const auto for_each_batch = [&](auto visit) {
    for_each_stretch(receivers, batch_of(steps), [&](auto first, auto count) {
      visit(first, run.traces({first, count}));
    });
  };
  if (folder == nullptr) return for_each_batch([](auto&&...) {});
  const NpyTraces<T> npy(folder->staged("traces.npy"), steps, receivers);
  SegyTraces segy(folder->staged("traces.sgy"), problem, steps);
  for_each_batch([&](std::int64_t first, const sbx::TraceTable& table) {
    npy.add(first, table);
    for (std::int64_t i = 0; i < table.receivers; ++i) segy.append(column(table, i));
    run.still_working();
  });
  npy.finish(run);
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
