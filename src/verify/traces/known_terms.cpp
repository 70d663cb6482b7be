#include "verify/traces/known_terms.hpp"

#include <algorithm>
#include <utility>

namespace sbx::run {
namespace {

void write_nonzero(base::ByteWriter& out, const TraceTable& table, std::int64_t first_step) {
  std::vector<bool> has_term(table.receivers);
  for (std::size_t i = 0; i < table.samples.size(); ++i) {
    if (table.samples[i] != 0) has_term[i % table.receivers] = true;
  }
  std::vector<std::int64_t> receivers;
  for (std::int64_t receiver = 0; receiver < table.receivers; ++receiver) {
    if (has_term[receiver]) receivers.push_back(receiver);
  }
  std::vector<double> rows;
  for (std::int64_t row = 0; row < table.steps; ++row) {
    for (const auto receiver : receivers)
      rows.push_back(table.samples[row * table.receivers + receiver]);
  }
  if (!rows.empty()) Segment(std::move(receivers), first_step, rows).write(out);
}

}  // namespace

KnownTerms::KnownTerms(std::span<const std::byte> record) {
  base::ByteReader in(record, "known terms");
  end = in.get<std::int64_t>();
  segments = in.rest();
}

std::vector<std::byte> KnownTerms::record(const Traces& traces, std::int64_t receivers,
                                          IndexRange steps) {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put(steps.end);
  const auto most = rows_in_a_batch(receivers);
  for (auto first = steps.first; first < steps.end; first += most) {
    const auto rows = std::min(most, steps.end - first);
    TraceTable table{rows, receivers, std::vector<double>(rows * receivers)};
    traces.add_known_terms(table, {.first_step = first, .steps = rows});
    write_nonzero(out, table, first);
  }
  return bytes;
}

}  // namespace sbx::run
