// Any bytes are either refused, or give a record that is written back as it was read.
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "run/record.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sbx::run::Books books{sbx::budget::Ledger({.tolerance = 1e-3, .steps = 1000})};
  sbx::run::Dossier dossier;
  try {
    dossier = sbx::run::read_record(std::as_bytes(std::span(data, size)), books).value_or(dossier);
  } catch (const sbx::Error&) {
    return 0;
  }
  const auto bytes = sbx::run::write_record(books, dossier);
  dossier = sbx::run::read_record(bytes, books).value_or(sbx::run::Dossier{});
  if (sbx::run::write_record(books, dossier) != bytes) std::abort();
  books.ledger.book_steps(1, books.ledger.step_allowance(1));
  books.ledger.note_energy(1);
  return 0;
}
