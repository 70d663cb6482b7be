#include "output/traces.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "base/npy_header.hpp"
#include "file.hpp"
#include "model/npy.hpp"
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

/// A [steps, receivers] array, which arrives by rows.
template <class T>
class NpyTraces {
 public:
  static constexpr bool kByRows = true;

  NpyTraces(const std::filesystem::path& path, const Problem& problem, std::int64_t steps)
      : file_(File::create(path)) {
    write(sbx::base::npy_header(sizeof(T), std::array{steps, std::ssize(problem.receivers)}));
  }

  void append(const sbx::TraceTable& batch) {
    write(std::vector<T>(batch.samples.begin(), batch.samples.end()));
  }
  void finish() const {}

 private:
  template <class Values>
  void write(const Values& values) {
    const auto bytes = std::as_bytes(std::span(values));
    file_.write(size_, bytes);
    size_ += std::ssize(bytes);
  }

  File file_;
  std::int64_t size_ = 0;
};

/// Only the root has a `folder`, and so a writer.
template <class Writer>
void write_file(const Team& team, sbx::Run& run, const OutputFolder* folder,
                const Settings& settings, const std::string& name, const std::string& origin,
                NearField* near_field) {
  if (has_receipt(team, folder, name, origin)) return;
  constexpr double kBetweenStops_s = 2;
  while (team.max(near_field == nullptr || near_field->prepare_for(kBetweenStops_s) ? 0 : 1) > 0)
    run.heed_stop();
  std::optional<Writer> writer;
  if (folder != nullptr) writer.emplace(folder->staged(name), settings.problem, settings.steps);
  const auto receivers = std::ssize(settings.problem.receivers);
  const auto [lines, length] =
      Writer::kByRows ? std::pair(settings.steps, receivers) : std::pair(receivers, settings.steps);
  for_each_stretch(receivers > 0 ? lines : 0, batch_of(length), [&](auto first, auto count) {
    if (first > 0) run.heed_stop();
    const auto window = Writer::kByRows ? sbx::TraceWindow{.first_step = first, .steps = count}
                                        : sbx::TraceWindow{first, count};
    auto batch = run.traces(window);
    if (!writer) return;
    if (near_field != nullptr) near_field->add_to(batch, window);
    writer->append(batch);
    run.still_working();
  });
  if (!writer) return;
  writer->finish();
  folder->publish(name, origin);
}

}  // namespace

template <class T>
void write_traces(const Team& team, sbx::Run& run, const OutputFolder* folder,
                  const Settings& settings, const std::string& origin, NearField* near_field) {
  write_file<NpyTraces<T>>(team, run, folder, settings, "traces.npy", origin, near_field);
  // A release up to 0.6 wrote other headers from the same steps.
  write_file<SegyTraces>(team, run, folder, settings, "traces.sgy", origin + "-timed", near_field);
}

void renew_gather(const std::filesystem::path& folder, const Settings& settings) try {
  if (has_true_times(File::open(folder / "traces.sgy"), settings.problem)) return;
  const auto array = File::open(folder / "traces.npy");
  const auto header = parse_npy_header(array.head(kMaxNpyHeaderBytes), folder / "traces.npy");
  const auto receivers = std::ssize(settings.problem.receivers);
  const OutputFolder out(folder);
  SegyTraces gather(out.staged("traces.sgy"), settings.problem, settings.steps);
  for_each_stretch(receivers, batch_of(settings.steps), [&](auto first, auto count) {
    sbx::TraceTable batch{.steps = settings.steps, .receivers = count};
    batch.samples.resize(settings.steps * count);
    std::vector<std::byte> row(count * header.type.bytes);
    for (std::int64_t n = 0; n < settings.steps; ++n) {
      array.read(header.data_offset + (n * receivers + first) * header.type.bytes, row);
      decode_samples(header.type, row, std::span(batch.samples).subspan(n * count, count));
    }
    gather.append(batch);
  });
  gather.finish();
  out.publish("traces.sgy", Receipts(folder).origin_of("traces.sgy"));
} catch (const sbx::Error& error) {
  if (error.exit() != sbx::Exit::bad_input) throw;
  fmt::print(
      "{} is protected, so its traces.sgy keeps the delay that an earlier release wrote. Its first "
      "sample is at dt_s\n",
      folder.string());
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
                                  const std::string&, NearField*);
template void write_traces<double>(const Team&, sbx::Run&, const OutputFolder*, const Settings&,
                                   const std::string&, NearField*);
template sbx::Bytes traces_of_version_1<float>(sbx::Run&);
template sbx::Bytes traces_of_version_1<double>(sbx::Run&);

}  // namespace wave
