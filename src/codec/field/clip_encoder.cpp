#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/assert.hpp"
#include "codec/field/clip.hpp"
#include "codec/field/loops.hpp"

namespace sbx::codec::field {
namespace {

// A frame's error has three parts, whose norms add at worst: the rows that are dropped early, the
// transforms' round-off, and the rounding. These limits hold the first two to a fifth each.
constexpr float kNegligible = 0.01F / 12;  // The mean square of a row that may be dropped.
constexpr double kRoundOff = 1e-6;
constexpr double kMostRoundOff = 0.1;
constexpr double kMostSpread = 4;  // Of the allowances in one clip.

constexpr double kAim = 0.8;
/// In one frame the error of the modes in time can pile up, so later attempts do without them. Then
/// a step of a sixth always holds, and no level of a brick with these squares reaches 2^30.
constexpr int kAttemptsAlongTime = 2;
constexpr float kLargestSquares = 0x1p48F;
constexpr double kFinestStep = 1.0 / 16;

/// It grows as the bits that the rows would take.
float cost_of(const float* rows, int count, float scale) {
  float cost = 0;
  for (int i = 0; i < count; ++i) {
    const float mean = row_magnitude(rows + i * kRow) * scale / kRow;
    if (mean > 0.05F) cost += std::log2(1 + 16 * mean * mean);
  }
  return cost;
}

}  // namespace

struct ClipEncoder::Attempt {
  Attempt(int frames, double step, bool use_time)
      : scale(static_cast<float>(1 / step)),
        may_use_time(use_time),
        own(frames * kRow),
        modes(frames * kRow),
        errors(frames) {}

  float scale;
  bool may_use_time;
  AlignedVector<float> own;
  AlignedVector<float> modes;
  std::vector<double> errors;  ///< For each frame, in squared steps.
  /// Of one segment. The coder is a stack, so all goes in from the last.
  RansEncoder levels;
  std::vector<std::vector<Tile>> tiles;
};

ClipEncoder::ClipEncoder(const FieldInfo& piece)
    : header_(plan_header(piece)),
      lapping_(header_),
      shapes_(header_),
      folded_(volume(piece.box.extent)),
      space_(buffer_size(header_) + kRow),
      spectrum_(space_.size()) {
  header_.info.max_error = std::numeric_limits<double>::infinity();
}

std::optional<ClipEncoder::Frame> ClipEncoder::analyse(const Input& input, double unit) {
  const Index3& extent = header_.info.box.extent;
  const View<float> folded{folded_.data(), extent, dense_strides(extent)};
  std::visit([&](auto view) { rescale(view.data, volume(extent), 1 / unit, folded.data); }, input);
  lapping_.fold({.extent = extent}, folded.data);

  Frame frame;
  for (std::int64_t index = 0; index < header_.segment_count(); ++index) {
    for (const Box& brick : header_.segment(index)) {
      const Shape& shape = shapes_.of(brick.extent);
      each_row(folded.part(brick), view_of(shape.layout, space_.data()), copy_row);
      const double squares = sum_of_squares(shape.layout, space_.data());
      if (!(squares <= kLargestSquares)) return std::nullopt;
      frame.squares += squares;
      auto& kept = frame.bricks.emplace_back();
      if (squares <= kNegligible * kRow && shape.nodes() >= kRow) {
        frame.dropped += squares;
        continue;
      }

      lapping_.analyse(brick, space_.data(), spectrum_.data());
      int end = round_up(shape.nodes(), kRow);
      for (int i = 0; i < shape.nodes(); ++i) space_[i] = spectrum_[shape.order[i]];
      std::fill(&space_[shape.nodes()], &space_[end], 0.0F);
      for (; end > 0; end -= kRow) {
        const float last = row_squares(&space_[end - kRow]);
        if (last > kNegligible * static_cast<float>(std::min(kRow, shape.nodes() + kRow - end)))
          break;
        frame.dropped += last;
      }
      kept.assign(space_.begin(), space_.begin() + end);
    }
  }
  return frame;
}

bool ClipEncoder::add(const Input& input, double allowed) {
  const auto nodes = static_cast<double>(volume(header_.info.box.extent));
  const double unit = frames_.empty() ? std::sqrt(12 * kAim * allowed / nodes) : unit_;
  const bool is_single = header_.info.value_bytes == sizeof(float);
  if (!(unit >= (is_single ? 1e-30 : 1e-100) && unit <= (is_single ? 1e25 : 1e100))) return false;
  allowed /= unit * unit;
  const auto is_unlike = [&](const Frame& other) {
    return !(allowed <= kMostSpread * other.allowed && other.allowed <= kMostSpread * allowed);
  };
  if (frames() == kMostClipFrames || std::ranges::any_of(frames_, is_unlike)) return false;

  auto frame = analyse(input, unit);
  if (!frame || kRoundOff * std::sqrt(frame->squares) > kMostRoundOff * std::sqrt(allowed)) {
    return false;
  }
  frame->allowed = allowed;
  for (const auto& brick : frame->bricks) held_bytes_ += std::ssize(brick) * sizeof(float);
  frames_.push_back(std::move(*frame));
  unit_ = unit;
  return true;
}

Tile ClipEncoder::encode_tile(Attempt& attempt) const {
  const Basis& time = axis_of(frames()).folded;
  time.analyse({attempt.own.data(), kRow}, {attempt.modes.data(), kRow}, kRow);
  Tile tile{attempt.may_use_time && cost_of(attempt.modes.data(), frames(), attempt.scale) <
                                        cost_of(attempt.own.data(), frames(), attempt.scale)};

  auto& rows = tile.along_time ? attempt.modes : attempt.own;
  std::array<std::int32_t, kRow> levels{};
  for (int i = frames(); i-- > 0;) {
    float* row = &rows[i * kRow];
    if (!round_row(row, attempt.scale, levels.data())) continue;
    tile.rows |= std::uint64_t{1} << i;
    attempt.levels.push(levels);
  }
  if (tile.along_time) {
    time.synthesise({attempt.modes.data(), kRow}, {attempt.own.data(), kRow}, kRow, frames());
  }
  for (int i = 0; i < frames(); ++i) attempt.errors[i] += row_squares(&attempt.own[i * kRow]);
  tile.along_time &= tile.rows != 0;
  return tile;
}

void ClipEncoder::encode_brick(std::size_t brick, Attempt& attempt) const {
  std::size_t longest = 0;
  for (const Frame& frame : frames_) longest = std::max(longest, frame.bricks[brick].size());
  auto& tiles = attempt.tiles.emplace_back(longest / kRow);
  for (std::size_t n = tiles.size(); n-- > 0;) {
    for (int i = 0; i < frames(); ++i) {
      const auto& kept = frames_[i].bricks[brick];
      if (n * kRow < kept.size()) {
        std::copy_n(&kept[n * kRow], kRow, &attempt.own[i * kRow]);
      } else {
        std::fill_n(&attempt.own[i * kRow], kRow, 0.0F);
      }
    }
    tiles[n] = encode_tile(attempt);
  }
  while (!tiles.empty() && tiles.back().rows == 0) tiles.pop_back();
}

std::vector<std::byte> ClipEncoder::finish() {
  const double round_off =
      kRoundOff * std::sqrt(std::ranges::max_element(frames_, {}, &Frame::squares)->squares);
  double step = std::sqrt(std::ranges::min_element(frames_, {}, &Frame::allowed)->allowed /
                          frames_.front().allowed);
  for (int tries = 1;; ++tries) {
    SBX_ASSERT(step > kFinestStep);
    std::vector<std::byte> bytes;
    base::ByteWriter out(bytes);
    Attempt attempt(frames(), step, tries <= kAttemptsAlongTime);
    write_header(header_, out);
    out.put(unit_ / attempt.scale);
    for (std::int64_t index = 0, first = 0; index < header_.segment_count(); ++index) {
      const auto count = std::ssize(header_.segment(index));
      for (auto n = count; n-- > 0;) encode_brick(first + n, attempt);
      first += count;

      std::vector<std::byte> map;
      base::ByteWriter map_writer(map);
      for (; !attempt.tiles.empty(); attempt.tiles.pop_back()) {
        map_writer.put_varint(attempt.tiles.back().size());
        for (const Tile& tile : attempt.tiles.back())
          map_writer.put_varint(2 * tile.rows + (tile.along_time ? 1 : 0));
      }
      std::vector<std::byte> body;
      base::ByteWriter body_writer(body);
      const auto packed = pack_bytes(map);
      body_writer.put_varint(packed.size());
      body_writer.put_bytes(packed);
      std::exchange(attempt.levels, {}).finish(body_writer);
      out.put_varint(body.size());
      out.put_bytes(body);
    }

    double excess = 0;
    for (int i = 0; i < frames(); ++i) {
      const double left = std::sqrt(frames_[i].allowed) - std::sqrt(frames_[i].dropped) - round_off;
      excess = std::max(excess, 1.001 * std::sqrt(attempt.errors[i]) * step / left);
    }
    if (excess <= 1) {
      frames_.clear();
      held_bytes_ = 0;
      return bytes;
    }
    step /= std::min(std::pow(1.05 * excess, tries), 2.0);
  }
}

}  // namespace sbx::codec::field
