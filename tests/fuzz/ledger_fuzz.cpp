// Any bytes are either refused, or give a record that is written back as it was read.
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "record/record.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sbx::run::Totals totals{sbx::budget::Ledger({.tolerance = 1e-3, .steps = 1000})};
  sbx::run::CheckRecord record;
  try {
    record = sbx::run::read_record(std::as_bytes(std::span(data, size)), totals).value_or(record);
  } catch (const sbx::Error&) {
    return 0;
  }
  const auto bytes = sbx::run::write_record(totals, record);
  record = sbx::run::read_record(bytes, totals).value_or(sbx::run::CheckRecord{});
  if (sbx::run::write_record(totals, record) != bytes) std::abort();
  totals.ledger.book_steps(1, totals.ledger.step_allowance(1));
  totals.ledger.note_energy(1);
  return 0;
}
