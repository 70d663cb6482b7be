// Every parser of a store's files and names, and of the requests between ranks.
#include <cstdlib>

#include "base/checksum.hpp"
#include "checkpoint/protocol/requests.hpp"
#include "sbx/error.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {
namespace {

void refusing_cleanly(const auto& parse) {
  try {
    parse();
  } catch (const Error&) {
  }
}

/// Whatever parses must survive being written and read again.
template <class Record>
Record round_trip(std::span<const std::byte> bytes) {
  auto record = unseal<Record>(bytes);
  const auto again = unseal_if_whole<Record>(seal(record));
  if (!again || seal(*again) != seal(record)) std::abort();
  return record;
}

void fuzz(std::span<const std::byte> bytes) {
  // A right checksum lets the input reach the parser behind it.
  Buffer sealed(bytes.begin(), bytes.end() - std::min<std::ptrdiff_t>(std::ssize(bytes), 8));
  base::ByteWriter(sealed).put(base::checksum(sealed));
  refusing_cleanly([&] { round_trip<Roster>(sealed); });
  refusing_cleanly([&] { round_trip<PartList>(sealed); });
  refusing_cleanly([&] { round_trip<Mark>(sealed); });
  refusing_cleanly([&] { round_trip<Reached>(sealed); });
  refusing_cleanly([&] { round_trip<Reread>(sealed); });
  refusing_cleanly([&] { round_trip<StreamNote>(sealed); });
  refusing_cleanly([&] {
    for (const PieceSet& set : round_trip<Manifest>(sealed).sets) {
      if (raw_bytes(set) < 0 || stored_bytes(set) < 0) std::abort();
    }
  });
  refusing_cleanly([&] {
    base::ByteReader in(bytes, "piece");
    in.get_bytes(12);
    PieceId id;
    Serial::read(in, id);
    parse_piece(bytes, id);
  });
  refusing_cleanly([&] { from_bytes<Request>(bytes, "request"); });

  const std::string name(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  parse_folder_name(name);
  parse_manifest_name(name);
  parse_list_name(name);
  parse_piece_name(name);
}

}  // namespace
}  // namespace sbx::checkpoint

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  sbx::checkpoint::fuzz(std::as_bytes(std::span(data, size)));
  return 0;
}
