#include "exchange/transport/parcel.hpp"

#include "base/bytes.hpp"

namespace sbx::exchange {

void add_to_parcel(std::vector<std::byte>& parcel, const Letter& letter) {
  base::ByteWriter writer(parcel);
  for (const std::uint64_t number : {letter.sender, letter.receiver, letter.chunk}) {
    writer.put_varint(number);
  }
  writer.put_varint(letter.last ? 1 : 0);
  writer.put_varint(letter.frame.size());
  writer.put_bytes(letter.frame);
}

std::vector<Letter> open_parcel(std::span<const std::byte> parcel) {
  base::ByteReader reader(parcel, "parcel of blocks");
  std::vector<Letter> letters;
  while (!reader.rest().empty()) {
    letters.push_back({.sender = reader.get_varint(),
                       .receiver = reader.get_varint(),
                       .chunk = reader.get_varint(),
                       .last = reader.get_varint() != 0,
                       .frame = reader.get_bytes(reader.get_varint())});
  }
  return letters;
}

}  // namespace sbx::exchange
