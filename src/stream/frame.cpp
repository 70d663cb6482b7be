#include "stream/frame.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace sbx::stream {
namespace {

using checkpoint::Serial;

/// Keeps every offset inside 64 bits.
constexpr double kMostBytes = 0x1p60;

struct Head {
  std::int64_t offset = 0;
  std::optional<Region> region;
  std::int64_t size = 0;
  static auto fields(auto& s) { return std::tie(s.offset, s.region, s.size); }
};

bool is_sound(const Region& region) {
  const auto& [grid, box, value_bytes] = region;
  const bool is_empty = std::ranges::min(box.extent) == 0;
  auto bytes = static_cast<double>(value_bytes);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (grid[axis] < 1 || box.extent[axis] < 0) return false;
    if (!is_empty && (box.origin[axis] < 0 || box.extent[axis] > grid[axis] - box.origin[axis]))
      return false;
    bytes *= static_cast<double>(grid[axis]);
  }
  return bytes >= 1 && bytes <= kMostBytes;
}

/// Calls `visit` with the offset and the size of each stretch of the grid's bytes that the box has.
void for_each_stretch(const Region& region, const auto& visit) {
  const auto& [grid, box, value_bytes] = region;
  auto [planes, rows, values] = box.extent;
  if (values == grid[2]) values *= std::exchange(rows, 1);
  if (values == grid[1] * grid[2]) values *= std::exchange(planes, 1);
  for (std::int64_t x = box.origin[0]; x < box.origin[0] + planes; ++x) {
    for (std::int64_t y = box.origin[1]; y < box.origin[1] + rows; ++y)
      visit(((x * grid[1] + y) * grid[2] + box.origin[2]) * value_bytes, values * value_bytes);
  }
}

}  // namespace

std::string complaint_about(const Share& share) {
  if (!share.region) return {};
  const auto& [grid, box, value_bytes] = *share.region;
  if (!is_sound(*share.region)) {
    return fmt::format("the box of {} at {} must lie in the grid of {}, and a value have a size",
                       fmt::join(box.extent, " x "), fmt::join(box.origin, ", "),
                       fmt::join(grid, " x "));
  }
  if (std::min(std::ranges::min(share.halo.before), std::ranges::min(share.halo.after)) < 0)
    return "a halo cannot be negative";
  const std::int64_t values = volume(share.halo.around(box.extent));
  if (volume(box.extent) == 0 || std::ssize(share.bytes) == values * value_bytes) return {};
  return fmt::format("the array has {} values, but its box and any halo have {}",
                     std::ssize(share.bytes) / value_bytes, values);
}

std::int64_t size_of(const Share& share) {
  return share.region ? volume(share.region->box.extent) * share.region->value_bytes
                      : std::ssize(share.bytes);
}

void add_record(Buffer& records, std::int64_t offset, const Share& share) {
  if (size_of(share) == 0) return;
  base::ByteWriter out(records);
  Serial::write(out, Head{offset, share.region, size_of(share)});
  if (!share.region) return out.put_bytes(share.bytes);
  const Index3& extent = share.region->box.extent;
  const Region inside{
      share.halo.around(extent), {share.halo.before, extent}, share.region->value_bytes};
  for_each_stretch(inside, [&](std::int64_t at, std::int64_t size) {
    out.put_bytes(share.bytes.subspan(at, size));
  });
}

void Assembler::add(std::span<const std::byte> records) {
  for (base::ByteReader in(records, "record of a stream"); !in.rest().empty();) {
    Head head;
    Serial::read(in, head);
    const auto bytes = in.get_bytes(head.size);
    if (static_cast<double>(head.offset) > kMostBytes || bytes.empty())
      in.fail("it is empty, or lies too far in");
    if (!head.region) {
      std::int64_t& filled = filled_[head.offset];
      write_(head.offset + std::exchange(filled, filled + head.size), bytes);
      continue;
    }
    if (!is_sound(*head.region) || std::ranges::min(head.region->box.extent) == 0 ||
        size_of({Share::Kind::field, bytes, head.region}) != head.size)
      in.fail("its box does not fit");
    std::int64_t done = 0;
    for_each_stretch(*head.region, [&](std::int64_t at, std::int64_t size) {
      write_(head.offset + at, bytes.subspan(std::exchange(done, done + size), size));
    });
  }
}

}  // namespace sbx::stream
