#include "checkpoint/shares.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::int64_t kFewestNodes = 64;  // Anything may have the size of fewer.

/// `sbx_protect_memory` puts a few bytes first.
bool is_one_real_each(std::int64_t bytes, std::int64_t nodes) {
  constexpr std::int64_t kLongestHeader = 14;
  return nodes >= kFewestNodes && std::ranges::any_of(std::array{4, 8}, [=](std::int64_t size) {
           return bytes >= size * nodes && bytes <= size * nodes + kLongestHeader;
         });
}

/// Ghost cells and components may add any amount. An array over the whole grid, which the ranks add
/// up at the end, fits any box.
bool covers(std::int64_t bytes, const Box& box, const Index3& grid, bool may_be_whole) {
  constexpr std::int64_t kLongestHeader = 256;
  const std::int64_t nodes = volume(box.extent);
  const std::int64_t whole = 4 * volume(grid);
  if (nodes < kFewestNodes || bytes < 4 * nodes) return false;
  if (!may_be_whole && bytes % (4 * nodes) <= kLongestHeader) return true;
  return is_one_real_each(bytes, nodes) || bytes < whole || bytes % whole > kLongestHeader;
}

bool covers_a_moved_face(std::int64_t bytes, const Box& before, const Box& now,
                         const Index3& grid) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto face_of = [axis](Box box) {
      box.origin[axis] = 0;
      box.extent[axis] = 1;
      return box;
    };
    const Box face = face_of(before);
    if (face != face_of(now) && face != face_of({{}, grid}) &&
        is_one_real_each(bytes, volume(face.extent))) {
      return true;
    }
  }
  return false;
}

bool is_misplaced(std::int64_t bytes, const Wants& wants, const Inheritance& inherited,
                  bool may_be_whole) {
  for (std::size_t i = 0; i < wants.items.size(); ++i) {
    const auto saved = inherited.boxes.find(wants.items[i].name);
    if (saved == inherited.boxes.end() || saved->second == wants.boxes[i]) continue;
    const Index3& grid = wants.items[i].grid;
    if (covers(bytes, saved->second, grid, may_be_whole) ||
        covers_a_moved_face(bytes, saved->second, wants.boxes[i], grid)) {
      return true;
    }
  }
  return false;
}

}  // namespace

auto Inheritance::Loaded::of(std::span<const std::byte> bytes, std::span<const std::byte> initial)
    -> Loaded {
  constexpr std::size_t kLongestValue = 16;
  std::size_t filled = 0;
  for (std::size_t at = kLongestValue; at + kLongestValue <= bytes.size(); at += kLongestValue) {
    const auto is_at = [&](auto other, std::size_t place) {
      return std::ranges::equal(bytes.subspan(at, kLongestValue),
                                other.subspan(place, kLongestValue));
    };
    if (is_at(bytes, at - kLongestValue) || (initial.size() == bytes.size() && is_at(initial, at)))
      continue;
    filled += kLongestValue;
  }
  return {
      std::ssize(bytes), base::checksum(bytes),
      static_cast<double>(filled) / static_cast<double>(std::max<std::size_t>(bytes.size(), 1))};
}

void require_shares_in_place(const comm::Communicator& comm, const Wants& wants,
                             const Inheritance& inherited, std::int64_t earlier_starts) {
  for (const Item& item : wants.items) {
    if (item.kind != ItemKind::bytes || item.name.starts_with("sbx.")) continue;
    const auto found = inherited.bytes.find(item.name);
    const auto own = found != inherited.bytes.end() ? found->second : Inheritance::Loaded{};
    // A log that all ranks hold alike, or that one alone holds, is no share.
    std::array counts{own.digest != comm.all_reduce(own.digest, MPI_BOR) ? 1 : 0,
                      own.size > 0 ? 1 : 0};
    comm.start_all_reduce(std::span<int>(counts), MPI_SUM).wait();
    if (counts[0] == 0 || counts[1] < 2) continue;
    // A share with many values a node may have the size of the whole grid. But in arrays over that,
    // each start's boxes fill one grid between them, and their edges and ghost cells a little more.
    const double most = std::min(
        2.0 * static_cast<double>(std::max<std::int64_t>(earlier_starts, 1)), 0.95 * comm.size());
    const bool may_be_whole = comm.all_reduce(own.filled, MPI_SUM) <= most;
    comm.refuse_together(
        is_misplaced(own.size, wants, inherited, may_be_whole)
            ? fmt::format("'{}' looks like each rank's share of the grid, but rank {} had another "
                          "box when it was saved, and sbx cannot move plain bytes. Give the ranks "
                          "the boxes that they had: decompose chooses by the machines. If they are "
                          "no share, set fits_any_box",
                          item.name, comm.rank())
            : "");
  }
}

}  // namespace sbx::checkpoint
