#include "codec/field/header.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "codec/field/axis.hpp"
#include "sbx/error.hpp"

namespace sbx::codec::field {
namespace {

constexpr std::uint8_t kPlainVersion = 1;
constexpr std::uint8_t kVersionWithPins = 2;
constexpr std::uint8_t kDitheredVersion = 3;
constexpr std::int64_t kUsualEdge = 32;
constexpr std::int64_t kMostWidenedNodes = 24 << 10;  // Beyond this the buffers leave the cache.
constexpr std::int64_t kSegmentNodes = 1 << 16;
constexpr std::int64_t kMostSegmentNodes = 1 << 20;
constexpr std::uint64_t kMostNodes = 1ULL << 48;

constexpr std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

Index3 brick_counts(const Header& header) {
  Index3 counts{};
  for (int a = 0; a < 3; ++a) counts[a] = divide_up(header.info.box.extent[a], header.brick[a]);
  return counts;
}

Index3 even_bricks(const Index3& extent, std::int64_t longest) {
  Index3 brick{};
  for (int a = 0; a < 3; ++a) {
    const auto length = std::max<std::int64_t>(extent[a], 1);
    brick[a] = divide_up(length, divide_up(length, longest));
  }
  return brick;
}

bool fits_a_buffer(const Index3& brick) { return layout_of(brick).buffer_size() <= kLargestBuffer; }

Box read_box(base::ByteReader& in) {
  Box box;
  double nodes = 1;
  for (int a = 0; a < 3; ++a) {
    const auto origin = in.get_varint();
    const auto extent = in.get_varint();
    nodes *= static_cast<double>(std::max<std::uint64_t>(extent, 1));
    if (origin > kMostNodes || nodes > kMostNodes) in.fail("its box is too large");
    box.origin[a] = static_cast<std::int64_t>(origin);
    box.extent[a] = static_cast<std::int64_t>(extent);
  }
  return box;
}

}  // namespace

std::int64_t Header::segment_count() const {
  return divide_up(volume(brick_counts(*this)), bricks_per_segment);
}

Segment Header::segment(std::int64_t index) const {
  const Index3 counts = brick_counts(*this);
  const Index3 strides = dense_strides(counts);
  const auto end = std::min((index + 1) * bricks_per_segment, volume(counts));
  Segment boxes;
  for (auto n = index * bricks_per_segment; n < end; ++n) {
    Box box{.extent = brick};
    for (int a = 0; a < 3; ++a) box.origin[a] = n / strides[a] % counts[a] * brick[a];
    boxes.push_back(intersect(box, {.extent = info.box.extent}));
  }
  return boxes;
}

Header plan_header(const FieldInfo& info) {
  Header header{.info = info, .brick = even_bricks(info.box.extent, kUsualEdge)};
  // A thin piece gets wide bricks, which keep enough coefficients at each wavenumber.
  const Index3 wide = even_bricks(info.box.extent, kLongestEdge);
  for (const int a : {1, 0, 2}) {
    Index3 wider = header.brick;
    wider[a] = wide[a];
    if (volume(wider) <= kMostWidenedNodes && fits_a_buffer(wider)) header.brick = wider;
  }
  header.bricks_per_segment = divide_up(kSegmentNodes, volume(header.brick));
  return header;
}

std::int64_t node_count(const Segment& segment) {
  std::int64_t nodes = 0;
  for (const auto& box : segment) nodes += volume(box.extent);
  return nodes;
}

void write_header(const Header& header, base::ByteWriter& out) {
  out.put(header.has_pins      ? kVersionWithPins
          : header.is_dithered ? kDitheredVersion
                               : kPlainVersion);
  out.put<std::uint8_t>(header.info.value_bytes);
  out.put<std::uint8_t>(header.info.arrays);
  for (int a = 0; a < 3; ++a) {
    out.put_varint(header.info.box.origin[a]);
    out.put_varint(header.info.box.extent[a]);
  }
  out.put(header.info.error);
  out.put(header.info.max_error);
  for (const auto edge : header.brick) out.put<std::uint8_t>(edge);
  out.put_varint(header.bricks_per_segment);
  for (const float weight : header.axis_weights) out.put(weight);
  out.put<std::uint8_t>(header.graded ? 1 : 0);
}

Header read_header(base::ByteReader& in) {
  const auto version = in.get<std::uint8_t>();
  if (version < kPlainVersion || version > kDitheredVersion) {
    throw Error(Exit::halted,
                fmt::format("a field stream has format {}, and this release reads up to {}: it is "
                            "damaged, or needs a newer sbx",
                            version, kDitheredVersion));
  }
  Header header;
  header.has_pins = version == kVersionWithPins;
  header.is_dithered = version == kDitheredVersion;
  auto& info = header.info;
  info.value_bytes = in.get<std::uint8_t>();
  info.arrays = in.get<std::uint8_t>();
  if (info.value_bytes != 4 && info.value_bytes != 8) in.fail("its value type is unknown");
  if (info.arrays != 1 && info.arrays != 2) in.fail("it does not hold one array or two");
  if (info.arrays != 1 && header.has_pins) in.fail("a pair has no pins");
  info.box = read_box(in);
  info.error = in.get<double>();
  info.max_error = in.get<double>();
  for (auto& edge : header.brick) {
    edge = in.get<std::uint8_t>();
    if (edge < 1 || edge > kLongestEdge) in.fail("a brick's edge is out of range");
  }
  if (!fits_a_buffer(header.brick)) in.fail("its bricks are too large");
  header.bricks_per_segment = static_cast<std::int64_t>(in.get_varint());
  if (header.bricks_per_segment < 1 ||
      header.bricks_per_segment > kMostSegmentNodes / volume(header.brick)) {
    in.fail("its segment length is out of range");
  }
  for (auto& weight : header.axis_weights) {
    weight = in.get<float>();
    if (!(weight >= 0 && weight <= 1)) in.fail("an axis weight is out of range");
  }
  if (std::ranges::max(header.axis_weights) != 1) in.fail("its axis weights are not scaled");
  header.graded = in.get<std::uint8_t>() != 0;
  return header;
}

}  // namespace sbx::codec::field
