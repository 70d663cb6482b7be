#include <cstdint>
#include <vector>

#include "codec/field/frames.hpp"
#include "sbx/error.hpp"

namespace {

template <class T>
void decode_some(std::span<const std::byte> bytes) {
  const sbx::Box box{{1, 2, 0}, {9, 20, 40}};
  std::vector<T> values(sbx::volume(box.extent));
  try {
    sbx::codec::FramesDecoder decoder(bytes, {64, 64, 64});
    for (std::int64_t frame = 0; frame < 60; frame += 3) decoder.decode<T>(frame, box, values);
  } catch (const sbx::Error&) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  decode_some<float>(std::as_bytes(std::span(data, size)));
  decode_some<double>(std::as_bytes(std::span(data, size)));
  return 0;
}
