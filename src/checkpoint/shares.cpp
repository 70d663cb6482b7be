#include "checkpoint/shares.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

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
bool covers(std::int64_t bytes, const Box& box, const Index3& grid) {
  constexpr std::int64_t kLongestHeader = 256;
  const std::int64_t nodes = volume(box.extent);
  const std::int64_t whole = 4 * volume(grid);
  if (nodes < kFewestNodes || bytes < 4 * nodes) return false;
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

bool is_misplaced(std::int64_t bytes, const Wants& wants, const Inheritance& inherited) {
  for (std::size_t i = 0; i < wants.items.size(); ++i) {
    const auto saved = inherited.boxes.find(wants.items[i].name);
    if (saved == inherited.boxes.end() || saved->second == wants.boxes[i]) continue;
    const Index3& grid = wants.items[i].grid;
    if (covers(bytes, saved->second, grid) ||
        covers_a_moved_face(bytes, saved->second, wants.boxes[i], grid)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void require_shares_in_place(const comm::Communicator& comm, const Wants& wants,
                             const Inheritance& inherited) {
  for (const Item& item : wants.items) {
    if (item.kind != ItemKind::bytes || item.name.starts_with("sbx.")) continue;
    const auto found = inherited.bytes.find(item.name);
    const auto own = found != inherited.bytes.end() ? found->second : Inheritance::Loaded{};
    // A log that all ranks hold alike, or that one alone holds, is no share.
    std::array counts{own.digest != comm.all_reduce(own.digest, MPI_BOR) ? 1 : 0,
                      own.size > 0 ? 1 : 0};
    comm.start_all_reduce(std::span<int>(counts), MPI_SUM).wait();
    if (counts[0] == 0 || counts[1] < 2) continue;
    comm.refuse_together(
        is_misplaced(own.size, wants, inherited)
            ? fmt::format("'{}' looks like each rank's share of the grid, but rank {} had another "
                          "box when it was saved, and sbx cannot move plain bytes. Give the ranks "
                          "the boxes that they had: decompose chooses by the machines",
                          item.name, comm.rank())
            : "");
  }
}

}  // namespace sbx::checkpoint
