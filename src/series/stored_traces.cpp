#include "series/stored_traces.hpp"

#include <fmt/format.h>

#include <algorithm>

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
    const Buffer section = codec::unpack_bytes(catalog.section(*set, item, piece));
    std::ranges::for_each(checkpoint::from_bytes<std::vector<Buffer>>(section, "traces"), visit);
  }
}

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
                     TraceTable& table) {
  if (pieces_of(manifest, run::kKnownTermsItem).empty()) return require_no_lost_terms(manifest);
  const bool is_float32 = std::ranges::all_of(table.samples, run::fits_a_float);
  std::int64_t covered = 0;
  for_each_record(catalog, manifest, run::kKnownTermsItem, [&](const Buffer& record) {
    const run::KnownTerms terms(record);
    covered = std::max(covered, terms.end);
    for (const run::Segment& segment : run::read_segments(terms.segments)) {
      segment.for_each([&](std::int64_t receiver, std::int64_t row, double term) {
        if (receiver >= table.receivers || row >= table.steps)
          throw Error(Exit::halted, "a known term lies outside the traces");
        double& sample = table.samples[row * table.receivers + receiver];
        sample = is_float32 ? static_cast<float>(sample + term) : sample + term;
      });
    }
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

TraceTable read_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest) {
  std::vector<run::Segment> segments;
  for_each_record(catalog, manifest, run::kTracesItem, [&](const Buffer& record) {
    std::ranges::move(run::read_segments(record), std::back_inserter(segments));
  });
  const auto step = step_of(manifest);
  if (segments.empty()) throw Error(Exit::bad_input, fmt::format("step {} has no traces", step));
  TraceTable table;
  std::int64_t samples = 0;
  for (const run::Segment& segment : segments) {
    table.steps = std::max(table.steps, segment.first_step() + segment.steps());
    table.receivers = std::max(table.receivers, std::ranges::max(segment.receivers()) + 1);
    samples += segment.steps() * std::ssize(segment.receivers());
  }
  if (samples % table.receivers != 0 || samples / table.receivers != table.steps) {
    throw Error(Exit::halted, fmt::format("the traces of step {} are not whole", step));
  }
  table.samples.resize(samples);
  for (const run::Segment& segment : segments) {
    segment.for_each([&](std::int64_t receiver, std::int64_t row, double sample) {
      table.samples[row * table.receivers + receiver] = sample;
    });
  }
  add_known_terms(catalog, manifest, table);
  return table;
}

Geometry read_geometry(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest) {
  const auto pieces = pieces_of(manifest, checkpoint::kGeometryItem);
  if (pieces.empty()) return {};
  const auto& [set, item, piece] = pieces.front();
  return checkpoint::unpack_geometry(codec::unpack_bytes(catalog.section(*set, item, piece)));
}

}  // namespace sbx::series
