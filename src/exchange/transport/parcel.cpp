#include "exchange/transport/parcel.hpp"

#include <array>

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

/// Sender, receiver, chunk, whether the letter is the last, and its frame's length.
using Address = std::array<std::uint64_t, 5>;

std::uint32_t checksum_of(const Address& address) {
  return static_cast<std::uint32_t>(base::checksum(std::as_bytes(std::span(address))));
}

}  // namespace

void add_to_parcel(std::vector<std::byte>& parcel, const Letter& letter) {
  base::ByteWriter writer(parcel);
  const Address address{letter.sender, letter.receiver, letter.chunk, letter.last ? 1U : 0U,
                        letter.frame.size()};
  for (const std::uint64_t number : address) writer.put_varint(number);
  writer.put(checksum_of(address));
  writer.put_bytes(letter.frame);
}

std::vector<Letter> open_parcel(std::span<const std::byte> parcel) {
  base::ByteReader reader(parcel, "parcel of blocks");
  std::vector<Letter> letters;
  while (!reader.rest().empty()) {
    Address address{};
    for (std::uint64_t& number : address) number = reader.get_varint();
    if (reader.get<std::uint32_t>() != checksum_of(address))
      throw Error(Exit::halted, "a block's address was damaged on its way between machines");
    const auto [sender, receiver, chunk, last, bytes] = address;
    letters.push_back({sender, receiver, chunk, last != 0, reader.get_bytes(bytes)});
  }
  return letters;
}

}  // namespace sbx::exchange
