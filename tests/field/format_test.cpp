#include <gtest/gtest.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>

#include "../codec/targets.hpp"
#include "base/checksum.hpp"
#include "sbx/error.hpp"
#include "states.hpp"

namespace sbx::codec::test {
namespace {

std::vector<std::byte> read_golden(const std::string& name) {
  const auto path = std::filesystem::path(SBX_GOLDEN_FOLDER) / (name + ".field");
  std::vector<std::byte> bytes(std::filesystem::file_size(path));
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  return bytes;
}

template <class T>
std::uint64_t digest_as(std::span<const std::byte> bytes, const FieldInfo& info) {
  const auto nodes = volume(info.box.extent);
  std::vector<T> values(info.arrays * nodes);
  decode_field(bytes, info.box, std::span(values).first(nodes), std::span(values).subspan(nodes));
  return base::checksum(std::as_bytes(std::span(values)));
}

std::uint64_t digest(std::span<const std::byte> bytes) {
  const auto info = inspect_field(bytes);
  return info.value_bytes == 4 ? digest_as<float>(bytes, info) : digest_as<double>(bytes, info);
}

// Streams that a release wrote, and the XXH3 of what it decoded from them. Never change these.
const std::pair<const char*, std::uint64_t> kGolden[] = {
    {"1_pair_float32", 0xbbc2d3c6b981fb7e},       {"1_pair_many_bricks", 0x8acf02a22be9905e},
    {"1_pair_three_layers", 0xbb9be5280f85241e},  {"1_pair_exact", 0xf534aaa1b2f680a6},
    {"1_pair_exact_float64", 0x3627807689560566}, {"1_absolute", 0x5f910968c05f5ab6},
    {"1_gradient_plane", 0xc51f79ba025181de},     {"1_l2_fading", 0x61eda5466e5ed458},
    {"1_relative", 0x1466e13bbba879c1},           {"3_pair_dithered", 0xcd899dfddb358f7e},
};

TEST(Format, GoldenStreamsDecodeToTheSameBitsOnEveryTarget) {
  for (const auto target : targets()) {
    const OnTarget on(target);
    for (const auto& [name, expected] : kGolden)
      EXPECT_EQ(digest(read_golden(name)), expected) << name;
  }
}

TEST(Format, AStreamFromOneTargetHoldsItsBoundOnAllOthers) {
  Waves<double> waves(Kind::waves, {7, 37, 21}, 1);
  const double allowed = 1e-18 * static_cast<double>(waves.energy());
  for (const auto writer : targets()) {
    const auto piece = [&] {
      const OnTarget on(writer);
      EXPECT_LE(survey(waves.pair()).floor, waves.energy());
      return encode_field(waves.pair(), allowed);
    }();
    EXPECT_GT(piece.error, 0.9 * allowed);
    for (const auto reader : targets()) {
      const OnTarget on(reader);
      EXPECT_LE(waves.error_of(waves.decoded(piece.bytes)), piece.error);
    }
  }
}

TEST(Format, DamagedStreamsAreRefusedOrDecodeSafely) {
  Random random(2);
  for (const auto& [name, unused] : kGolden) {
    const auto whole = read_golden(name);
    const auto info = inspect_field(whole);
    const auto decode = [&](std::span<const std::byte> bytes) {
      (info.value_bytes == 4 ? digest_as<float> : digest_as<double>)(bytes, info);
    };
    for (int round = 0; round < 100; ++round) {
      EXPECT_THROW(decode(std::span(whole).first(random() % whole.size())), Error);
      auto bytes = whole;
      bytes[random() % (round % 2 == 0 ? 150 : bytes.size())] ^=
          static_cast<std::byte>(1 << random() % 8);
      try {
        decode(bytes);
      } catch (const Error& error) {
        EXPECT_EQ(error.exit(), Exit::halted);
      }
    }
  }
}

// Untouched pages take no memory.
class HugeArray {
 public:
  static constexpr Index3 kExtent{4100, 1024, 1024};
  static constexpr std::size_t kBytes = volume(kExtent) * sizeof(float);

  HugeArray() = default;
  HugeArray(const HugeArray&) = delete;
  HugeArray& operator=(const HugeArray&) = delete;
  ~HugeArray() { munmap(memory_, kBytes); }

  [[nodiscard]] bool mapped() const { return memory_ != MAP_FAILED; }
  std::span<float> values() { return {static_cast<float*>(memory_), kBytes / sizeof(float)}; }

 private:
  void* memory_ = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
};

TEST(Format, MoreThanTwoToThe32ValuesAreIndexedRightly) {
  HugeArray from;
  HugeArray to;
  if (!from.mapped() || !to.mapped()) GTEST_SKIP() << "no room for 34 GB of address space";
  const Box box{.extent = HugeArray::kExtent};
  const auto last_row = make_values<float>(Kind::waves, {1, 1, 1024}, 3);
  std::ranges::copy(last_row, from.values().last(1024).begin());
  const auto piece = encode_field(Field<float>{"x", from.values(), box.extent, box, Norm::l2},
                                  1e-12 * volume(box.extent));

  const Box row{{4099, 1023, 0}, {1, 1, 1024}};
  std::vector<float> restored(1024);
  decode_field<float>(piece.bytes, row, restored);
  EXPECT_LT(largest(minus(restored, last_row)), 1e-5);

  decode_field(encode_field(Field<float>{"x", restored, box.extent, row}, 0).bytes, box,
               to.values());
  EXPECT_TRUE(std::ranges::equal(to.values().last(1024), restored));
}

}  // namespace
}  // namespace sbx::codec::test
