#include <algorithm>
#include <bit>

#include "base/assert.hpp"
#include "codec/field/clip.hpp"

namespace sbx::codec::field {
namespace {

constexpr std::string_view kClipName = "clip of a series";

}  // namespace

ClipDecoder::ClipDecoder(std::span<const std::byte> bytes, int frames)
    : in_(bytes, kClipName),
      header_(read_header(in_)),
      frames_(frames),
      step_(in_.get<double>()),
      lapping_(header_),
      shapes_(header_),
      space_(buffer_size(header_)),
      spectrum_(space_.size()) {
  SBX_ASSERT(frames >= 1 && frames <= kMostClipFrames);
  if (header_.info.arrays != 1) in_.fail("it holds two arrays");
  for (std::int64_t index = 0; index < header_.segment_count(); ++index) {
    segments_.push_back(in_.get_bytes(in_.get_varint()));
  }
  in_.expect_end();
  decoded_.resize(segments_.size());
}

std::vector<ClipDecoder::Brick> ClipDecoder::read_segment(const Segment& segment,
                                                          std::span<const std::byte> bytes) const {
  base::ByteReader in(bytes, kClipName);
  const auto unpacked = unpack_bytes(in.get_bytes(in.get_varint()));
  base::ByteReader map(unpacked, kClipName);
  RansDecoder coder(in);
  std::vector<Brick> bricks;
  std::array<std::int32_t, kRow> levels{};
  for (const Box& box : segment) {
    auto& [tiles, rows] = bricks.emplace_back();
    const std::uint64_t count = map.get_varint();
    if (count > static_cast<std::uint64_t>(volume(box.extent) + kRow - 1) / kRow) {
      in.fail("a brick has too many rows");
    }
    for (std::uint64_t n = 0; n < count; ++n) {
      const std::uint64_t code = map.get_varint();
      if (code >> (frames_ + 1) != 0) in.fail("a row lies beyond the last frame");
      tiles.push_back({code % 2 == 1, code / 2});
      for (int left = std::popcount(code / 2); left > 0; --left) {
        coder.pop(levels);
        rows.insert(rows.end(), levels.begin(), levels.end());
      }
    }
    rows.shrink_to_fit();
  }
  map.expect_end();
  coder.finish();
  in.expect_end();
  return bricks;
}

void ClipDecoder::synthesise(const Box& box, const Brick& brick, int frame, View<float> to) {
  if (brick.tiles.empty()) {
    return each_row(to, to,
                    [](auto /*from*/, auto count, float* row) { std::fill_n(row, count, 0.0F); });
  }
  const Shape& shape = shapes_.of(box.extent);
  const Matrix& time = axis_of(frames_).basis.synthesis;
  std::fill_n(spectrum_.begin(), shape.layout.buffer_size(), 0.0F);
  const float* rows = brick.rows.data();
  std::array<float, kMostClipFrames> weights{};
  std::array<float, kRow> row{};
  for (int n = 0; n < std::ssize(brick.tiles); ++n) {
    const auto [along_time, mask] = brick.tiles[n];
    if (mask == 0) continue;
    int count = 0;
    for (std::uint64_t left = mask; left != 0; left &= left - 1) {
      const int i = std::countr_zero(left);
      weights[count++] = along_time ? time(frame, i) : static_cast<float>(i == frame);
    }
    multiply({weights.data(), 0}, {rows, kRow}, {row.data(), 0}, {1, count, kRow});
    rows += count * kRow;
    const auto places =
        std::span(shape.order).subspan(n * kRow, std::min(kRow, shape.nodes() - n * kRow));
    for (std::size_t i = 0; i < places.size(); ++i) spectrum_[places[i]] = row[i];
  }
  lapping_.synthesise(box, spectrum_.data(), space_.data());
  each_row(view_of(shape.layout, space_.data()), to, copy_row);
}

void ClipDecoder::decode(int frame, const Destination& to) {
  SBX_ASSERT(frame >= 0 && frame < frames_);
  const Box wanted = intersect(to.box, {.extent = header_.info.box.extent});
  if (volume(wanted.extent) == 0) return;
  const Box region = lapping_.support_of(wanted);
  folded_.resize(volume(region.extent));
  const View<float> folded{folded_.data(), region.extent, dense_strides(region.extent)};
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    const Segment segment = header_.segment(static_cast<std::int64_t>(index));
    for (std::size_t n = 0; n < segment.size(); ++n) {
      if (volume(intersect(segment[n], region).extent) == 0) continue;
      if (decoded_[index].empty()) decoded_[index] = read_segment(segment, segments_[index]);
      synthesise(segment[n], decoded_[index][n], frame, folded.part(within(segment[n], region)));
    }
  }
  lapping_.unfold(region, folded.data);
  const auto deliver = [&](auto view) {
    each_row(
        folded.part(within(wanted, region)), view.part(within(wanted, to.box)),
        [this](const float* from, auto count, auto* row) { rescale(from, count, step_, row); });
  };
  std::visit(deliver, to.arrays[0]);
}

}  // namespace sbx::codec::field
