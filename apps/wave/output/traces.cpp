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
#include "output/root_files.hpp"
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

/// Fetches the traces to the root, and adds its near field. Every call is collective.
struct Fetcher {
  void prepare() const {
    constexpr double kBetweenStops_s = 2;
    while (team.max(near_field == nullptr || near_field->prepare_for(kBetweenStops_s) ? 0 : 1) > 0)
      run.heed_stop();
  }

  [[nodiscard]] sbx::TraceTable fetch(const sbx::TraceWindow& window) const {
    auto batch = run.traces(window);
    if (near_field != nullptr) near_field->add_to(batch, window);
    return batch;
  }

  const Team& team;
  sbx::Run& run;
  NearField* near_field;
};

/// A [steps, receivers] array, whose lines are rows.
template <class T>
RootFile array_of(const Fetcher& fetcher, const Settings& settings) {
  const auto receivers = std::ssize(settings.problem.receivers);
  const auto append = [&fetcher, receivers](auto first, auto count, Draft* draft) {
    count = std::min(count, batch_of(receivers));
    const auto batch = fetcher.fetch({.first_step = first, .steps = count});
    const std::vector<T> values(batch.samples.begin(), batch.samples.end());
    if (draft != nullptr) draft->append(std::as_bytes(std::span(values)));
    return count;
  };
  return {.head = [shape = std::array{settings.steps, receivers}](
                      const Draft&) { return sbx::base::npy_header(sizeof(T), shape); },
          .lines = receivers > 0 ? settings.steps : 0,
          .line_bytes = receivers * static_cast<std::int64_t>(sizeof(T)),
          .append = append};
}

/// A SEG-Y file, whose lines are traces. Only the root has an `encoder`. The memo is its peak.
RootFile gather_from(const Fetcher& fetcher, const Settings& settings, SegyEncoder* encoder) {
  const auto append = [&fetcher, encoder, most = batch_of(settings.steps)](auto first, auto count,
                                                                           Draft* draft) {
    count = std::min(count, most);
    const auto batch = fetcher.fetch({first, count});
    if (draft != nullptr) {
      draft->append(encoder->traces(batch, first));
      draft->memo() = std::max(draft->memo(), encoder->peak);
    }
    return count;
  };
  const auto head = [encoder](Draft& draft) {
    encoder->peak = draft.memo();
    return encoder->file_headers();
  };
  return {.head = head,
          .lines = std::ssize(settings.problem.receivers),
          .line_bytes = encoder != nullptr ? encoder->trace_bytes() : 0,
          .append = append};
}

}  // namespace

template <class T>
void write_traces(const Team& team, sbx::Run& run, const OutputFolder* folder,
                  const Settings& settings, const std::string& origin, NearField* near_field,
                  const Stopwatch& since_start) {
  const Fetcher fetcher{team, run, near_field};
  RootFiles files(team, folder, since_start);
  const auto write = [&](const std::string& name, const std::string& from, const RootFile& file) {
    if (has_receipt(team, folder, name, from)) return false;
    fetcher.prepare();
    return files.write(name, from, file, until_a_stop(run));
  };
  write("traces.npy", origin, array_of<T>(fetcher, settings));
  std::optional<SegyEncoder> encoder;
  if (team.is_root()) encoder.emplace(gather_of(settings.problem), settings.steps);
  const auto gather = gather_from(fetcher, settings, encoder ? &*encoder : nullptr);
  // A release up to 0.6 wrote other headers from the same steps.
  if (write("traces.sgy", origin + "-timed", gather) && encoder) encoder->print_remarks();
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
                                  const std::string&, NearField*, const Stopwatch&);
template void write_traces<double>(const Team&, sbx::Run&, const OutputFolder*, const Settings&,
                                   const std::string&, NearField*, const Stopwatch&);
template sbx::Bytes traces_of_version_1<float>(sbx::Run&);
template sbx::Bytes traces_of_version_1<double>(sbx::Run&);

}  // namespace wave
