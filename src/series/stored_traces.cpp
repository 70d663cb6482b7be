#include "series/stored_traces.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "codec/field/field_codec.hpp"
#include "sbx/error.hpp"
#include "series/steps.hpp"
#include "verify/traces/samples.hpp"

namespace sbx::series {
namespace {

using checkpoint::Buffer;

/// The pieces that hold samples, as {set, item, piece}.
auto pieces_of_traces(const checkpoint::Manifest& manifest) {
  std::vector<std::tuple<const checkpoint::PieceSet*, std::size_t, int>> found;
  for (const auto& set : manifest.sets) {
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      if (set.items[i].name != run::kTracesItem) continue;
      for (int p = 0; p < std::ssize(set.pieces); ++p) {
        if (volume(set.pieces[p].boxes[i].extent) > 0) found.emplace_back(&set, i, p);
      }
    }
  }
  return found;
}

}  // namespace

bool has_traces(const checkpoint::Manifest& manifest) {
  return !pieces_of_traces(manifest).empty();
}

TraceTable read_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest) {
  std::vector<run::Segment> segments;
  for (const auto& [set, item, piece] : pieces_of_traces(manifest)) {
    const Buffer section = codec::unpack_bytes(catalog.section(*set, item, piece));
    for (const Buffer& record : checkpoint::from_bytes<std::vector<Buffer>>(section, "traces")) {
      std::ranges::move(run::read_segments(record), std::back_inserter(segments));
    }
  }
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
  return table;
}

}  // namespace sbx::series
