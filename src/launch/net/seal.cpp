#include "launch/net/seal.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "base/bytes.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

constexpr std::size_t kTagBytes = crypto_verify_16_BYTES;

const unsigned char* raw(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

void need_sodium() {
  static const bool ready = sodium_init() >= 0;
  if (!ready) throw Error(Exit::halted, "libsodium cannot start");
}

Key tag_of(const Key& key, std::uint64_t number, std::span<const std::byte> message) {
  return derive(key, {std::as_bytes(std::span(&number, 1)), message});
}

}  // namespace

Key random_key() {
  need_sodium();
  Key key;
  randombytes_buf(key.data(), key.size());
  return key;
}

std::string random_text() {
  std::string text;
  for (const std::byte byte : random_key())
    text += fmt::format("{:02x}", std::to_integer<int>(byte));
  return text;
}

Key derive(const Key& key, std::initializer_list<std::span<const std::byte>> parts) {
  need_sodium();
  Key result;
  crypto_generichash_state state;
  crypto_generichash_init(&state, raw(key.data()), key.size(), result.size());
  for (const auto part : parts) crypto_generichash_update(&state, raw(part.data()), part.size());
  crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(result.data()), result.size());
  return result;
}

std::vector<std::byte> Sealer::seal(std::span<const std::byte> message) {
  const Key tag = tag_of(key_, number_++, message);
  std::vector<std::byte> frame;
  base::ByteWriter out(frame);
  out.put(static_cast<std::uint32_t>(message.size()));
  out.put_bytes(message);
  out.put_bytes(std::span(tag).first(kTagBytes));
  return frame;
}

void Opener::feed(std::span<const std::byte> bytes) {
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

std::optional<std::vector<std::byte>> Opener::next() {
  if (buffer_.size() < sizeof(std::uint32_t)) return std::nullopt;
  base::ByteReader in(buffer_, "control message");
  const std::size_t size = in.get<std::uint32_t>();
  if (size > (number_ == 0 ? first_limit_ : kMaxMessageBytes)) in.fail("it is too large");
  if (in.rest().size() < size + kTagBytes) return std::nullopt;

  const auto message = in.get_bytes(size);
  const Key expected = tag_of(key_, number_++, message);
  if (crypto_verify_16(raw(in.get_bytes(kTagBytes).data()), raw(expected.data())) != 0) {
    in.fail("it was not sealed with this job's secret");
  }
  std::vector<std::byte> opened(message.begin(), message.end());
  buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(in.rest()));
  return opened;
}

}  // namespace sbx::launch
