#include "output/traces.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <optional>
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
  NpyTraces(const std::filesystem::path& path, const Problem& problem, std::int64_t steps)
      : file_(File::create(path)), steps_(steps), receivers_(std::ssize(problem.receivers)) {
    const auto header = sbx::base::npy_header(sizeof(T), std::array{steps, receivers_});
    file_.write(0, std::as_bytes(std::span(header)));
    header_bytes_ = std::ssize(header);
  }

  void append(const sbx::TraceTable& batch) {
    const std::vector<T> samples(batch.samples.begin(), batch.samples.end());
    for_each_stretch(steps_, batch_of(receivers_), [&](auto step, auto rows) {
      const auto tile = std::span(samples).subspan(step * batch.receivers, rows * batch.receivers);
      file_.write(offset_of(step) + rows * appended_ * sizeof(T), std::as_bytes(tile));
    });
    appended_ += batch.receivers;
  }

  void finish(const std::function<void()>& working) const {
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
      working();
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
  std::int64_t appended_ = 0;
};

/// Only the root has a `folder`, and so a writer.
template <class Writer>
void write_file(const Team& team, sbx::Run& run, const OutputFolder* folder,
                const Settings& settings, const std::string& name, const std::string& origin) {
  if (has_receipt(team, folder, name, origin)) return;
  std::optional<Writer> writer;
  if (folder != nullptr) writer.emplace(folder->staged(name), settings.problem, settings.steps);
  const auto receivers = std::ssize(settings.problem.receivers);
  for_each_stretch(receivers, batch_of(settings.steps), [&](auto first, auto count) {
    if (first > 0) run.heed_stop();
    const auto batch = run.traces({first, count});
    if (!writer) return;
    writer->append(batch);
    run.still_working();
  });
  if (!writer) return;
  writer->finish([&] { run.still_working(); });
  folder->publish(name, origin);
}

}  // namespace

template <class T>
void write_traces(const Team& team, sbx::Run& run, const OutputFolder* folder,
                  const Settings& settings, const std::string& origin) {
  write_file<NpyTraces<T>>(team, run, folder, settings, "traces.npy", origin);
  write_file<SegyTraces>(team, run, folder, settings, "traces.sgy", origin);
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

template void write_traces<float>(const Team&, sbx::Run&, const OutputFolder*, const Settings&,
                                  const std::string&);
template void write_traces<double>(const Team&, sbx::Run&, const OutputFolder*, const Settings&,
                                   const std::string&);
template sbx::Bytes traces_of_version_1<float>(sbx::Run&);
template sbx::Bytes traces_of_version_1<double>(sbx::Run&);

}  // namespace wave
