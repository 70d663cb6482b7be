#include "checkpoint/protocol/shares.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::int64_t kFewestNodes = 64;  // Anything may have the size of fewer.

bool is_one_real_each(std::int64_t bytes, std::int64_t nodes) {
  return nodes >= kFewestNodes && (bytes == 4 * nodes || bytes == 8 * nodes);
}

/// A few reals for each node, with or without ghost cells. An array over the whole grid, which the
/// ranks add up at the end, may have such a size too, but fits any box.
bool covers(std::int64_t bytes, const Box& box, const Index3& grid) {
  constexpr std::int64_t kMostGhosts = 16;  // Of both sides together.
  constexpr std::int64_t kMostBytesEach = 72;
  if (is_one_real_each(bytes, volume(box.extent))) return true;
  if (volume(box.extent) < kFewestNodes || is_one_real_each(bytes, volume(grid))) return false;
  for (std::int64_t ghosts = 0; ghosts <= kMostGhosts; ghosts += 2) {
    Index3 padded = box.extent;
    for (auto& side : padded) side += side > 1 ? ghosts : 0;
    if (bytes % (4 * volume(padded)) == 0 && bytes <= kMostBytesEach * volume(padded)) return true;
  }
  return false;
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

}  // namespace

void require_shares_in_place(const Wants& wants, const PieceSet& set, int rank) {
  // `sbx_protect_memory` puts this first.
  const auto header = std::ssize(fmt::format("{} ranks\n", set.pieces.size()));
  const std::vector<Box>& saved = set.pieces[rank].boxes;
  const auto is_misplaced = [&](std::int64_t bytes) {
    for (std::size_t i = 0; i < saved.size() && bytes > 0; ++i) {
      const Item& array = set.items[i];
      const Box& now = wants.boxes[wants.find(array).value()];
      if (array.kind == ItemKind::bytes || saved[i] == now) continue;
      if (covers(bytes, saved[i], array.grid) ||
          covers_a_moved_face(bytes, saved[i], now, array.grid)) {
        return true;
      }
    }
    return false;
  };
  for (std::size_t i = 0; i < saved.size(); ++i) {
    const Item& item = set.items[i];
    if (item.kind != ItemKind::bytes || item.name.starts_with("sbx.")) continue;
    const std::int64_t bytes = volume(saved[i].extent);
    if (!is_misplaced(bytes) && !is_misplaced(bytes - header)) continue;
    throw Error(Exit::bad_input,
                fmt::format("'{}' has the size of a box, but rank {} had another box when it was "
                            "saved, and sbx cannot move plain bytes. Give the ranks the boxes that "
                            "they had: decompose chooses by the machines",
                            item.name, rank));
  }
}

}  // namespace sbx::checkpoint
