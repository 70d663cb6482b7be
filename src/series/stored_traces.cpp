#include "series/stored_traces.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/environment.hpp"
#include "codec/field/field_codec.hpp"
#include "sbx/error.hpp"
#include "series/steps.hpp"
#include "store/format/geometry.hpp"
#include "verify/traces/known_terms.hpp"

namespace sbx::series {
namespace {

using checkpoint::Buffer;

/// The pieces that hold that item, as {set, item, piece}.
auto pieces_of(const checkpoint::Manifest& manifest, const char* name) {
  std::vector<std::tuple<const checkpoint::PieceSet*, std::size_t, int>> found;
  for (const auto& set : manifest.sets) {
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      if (set.items[i].name != name) continue;
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        if (volume(set.pieces[p].boxes[i].extent) > 0) found.emplace_back(&set, i, p);
      }
    }
  }
  return found;
}

template <class Visit>
void for_each_record(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest,
                     const char* name, const Visit& visit) {
  for (const auto& [set, item, piece] : pieces_of(manifest, name)) {
    // It is a list of buffers, which are too large to copy.
    const Buffer section = codec::unpack_bytes(catalog.section(*set, item, piece));
    base::ByteReader in(section, "traces");
    for (auto count = in.get_varint(); count > 0; --count) visit(in.get_bytes(in.get_varint()));
    if (!in.rest().empty()) in.fail("bytes follow their end");
  }
}

/// Calls `visit(receiver, first_step, samples)` for each receiver of each segment.
template <class Visit>
void for_each_stretch(std::span<const std::byte> segments, const Visit& visit) {
  std::vector<double> samples;
  for (base::ByteReader in(segments, "traces"); !in.rest().empty();) {
    const run::Segment segment(in);
    segment.for_each([&](std::int64_t receiver, std::int64_t /*step*/, double sample) {
      samples.push_back(sample);
      if (std::ssize(samples) < segment.steps()) return;
      visit(receiver, segment.first_step(), std::span<const double>(samples));
      samples.clear();
    });
  }
}

class InMemory final : public TraceSink {
 public:
  void put(std::int64_t receiver, std::int64_t first_step,
           std::span<const double> samples) override {
    auto& trace = traces[receiver];
    trace.resize(std::max<std::size_t>(trace.size(), first_step + samples.size()));
    std::ranges::copy(samples, trace.begin() + first_step);
  }
  void get(std::int64_t receiver, std::int64_t first_step,
           std::span<double> samples) const override {
    std::copy_n(traces.at(receiver).begin() + first_step, samples.size(), samples.begin());
  }

  std::map<std::int64_t, std::vector<double>> traces;
};

/// Release 0.5 of sbx-wave added terms only to its files, and its stores do not say whether it had.
/// `SBX_RAW_TRACES` reads such a store's traces anyway. It is off since they have been 11% wrong
/// near a source. Set it if that run had `positions = "nearest"`, which adds no terms. See
/// journal/bugs/traces-of-0-5-without-their-near-field.md.
void require_no_lost_terms(const checkpoint::Manifest& manifest) {
  constexpr std::byte kRecordOf05{13};
  const Buffer& record = manifest.summary.ledger;
  if (!manifest.fingerprint.starts_with("sbx-wave ") || record.empty() ||
      record[0] != kRecordOf05 || base::environment_text("SBX_RAW_TRACES") == "1")
    return;
  throw Error(Exit::bad_input,
              "release 0.5 saved these traces without the correction that sbx-wave makes near a "
              "source. Read the run's traces.npy, which has it. If the run had positions = "
              "\"nearest\", which was the default with no tables, there is none to make: set "
              "SBX_RAW_TRACES=1");
}

void add_known_terms(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest,
                     const TraceTable& table, bool is_float32, TraceSink& sink) {
  if (pieces_of(manifest, run::kKnownTermsItem).empty()) return require_no_lost_terms(manifest);
  std::int64_t covered = 0;
  for_each_record(catalog, manifest, run::kKnownTermsItem, [&](auto record) {
    const run::KnownTerms terms(record);
    covered = std::max(covered, terms.end);
    for_each_stretch(terms.segments, [&](auto receiver, auto first_step, auto added) {
      if (receiver >= table.receivers || first_step + std::ssize(added) > table.steps)
        throw Error(Exit::halted, "a known term lies outside the traces");
      std::vector<double> samples(added.size());
      sink.get(receiver, first_step, samples);
      for (auto term = added.begin(); double& sample : samples) {
        sample += *term++;
        if (is_float32) sample = static_cast<float>(sample);
      }
      sink.put(receiver, first_step, samples);
    });
  });
  if (covered == table.steps) return;
  throw Error(Exit::bad_input,
              "the program adds terms to these traces, and had yet to work them out when it saved. "
              "Its own trace files have them: give its command again to get those");
}

}  // namespace

bool has_traces(const checkpoint::Manifest& manifest) {
  return !pieces_of(manifest, run::kTracesItem).empty();
}

TraceTable load_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest,
                       TraceSink& sink) {
  const auto step = step_of(manifest);
  const auto not_whole = fmt::format("the traces of step {} are not whole", step);
  TraceTable table;
  std::vector<std::int64_t> counts;
  bool is_float32 = true;
  for_each_record(catalog, manifest, run::kTracesItem, [&](auto record) {
    for_each_stretch(record, [&](auto receiver, auto first_step, auto samples) {
      table.steps = std::max(table.steps, first_step + std::ssize(samples));
      if (table.steps > manifest.id().step) throw Error(Exit::halted, not_whole);
      counts.resize(std::max(std::ssize(counts), receiver + 1));
      counts[receiver] += std::ssize(samples);
      is_float32 = is_float32 && std::ranges::all_of(samples, run::fits_a_float);
      sink.put(receiver, first_step, samples);
    });
  });
  table.receivers = std::ssize(counts);
  if (counts.empty()) throw Error(Exit::bad_input, fmt::format("step {} has no traces", step));
  if (std::ranges::count(counts, table.steps) != table.receivers)
    throw Error(Exit::halted, not_whole);
  add_known_terms(catalog, manifest, table, is_float32, sink);
  return table;
}

TraceTable read_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest) {
  InMemory sink;
  TraceTable table = load_traces(catalog, manifest, sink);
  table.samples.resize(table.steps * table.receivers);
  for (auto& [receiver, trace] : sink.traces) {
    for (std::int64_t n = 0; const double sample : std::exchange(trace, {}))
      table.samples[n++ * table.receivers + receiver] = sample;
  }
  return table;
}

Geometry read_geometry(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest) {
  const auto pieces = pieces_of(manifest, checkpoint::kGeometryItem);
  if (pieces.empty()) return {};
  const auto& [set, item, piece] = pieces.front();
  return checkpoint::unpack_geometry(codec::unpack_bytes(catalog.section(*set, item, piece)));
}

}  // namespace sbx::series
