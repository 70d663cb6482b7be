#include "codec/field/frames.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "codec/field/clip.hpp"

namespace sbx::codec {
namespace {

constexpr std::uint8_t kVersion = 1;
constexpr std::string_view kName = "part of a series";

/// Moves the grid's axes of one node to the front. No value moves, and rows become long.
Box squeezed(const Box& box, const Index3& grid) {
  std::array axes{0, 1, 2};
  std::stable_partition(axes.begin(), axes.end(), [&](int axis) { return grid[axis] == 1; });
  Box result;
  for (int a = 0; a < 3; ++a) {
    result.origin[a] = box.origin[axes[a]];
    result.extent[a] = box.extent[axes[a]];
  }
  return result;
}

void add_entry(std::vector<std::byte>& bytes, int clip_frames, std::span<const std::byte> body) {
  base::ByteWriter out(bytes);
  if (bytes.empty()) out.put(kVersion);
  out.put<std::uint8_t>(clip_frames);
  out.put_varint(body.size());
  out.put_bytes(body);
}

}  // namespace

FramesEncoder::FramesEncoder(std::int64_t memory_bytes) : memory_bytes_(memory_bytes) {}
FramesEncoder::~FramesEncoder() = default;

template <class T>
void FramesEncoder::add(const Field<T>& frame, double allowed) {
  const Box box = squeezed(frame.box, frame.grid);
  SBX_ASSERT(std::ssize(frame.values) == volume(box.extent));
  if (frame.values.empty()) return;
  if (frame.norm == Norm::l2) {
    if (!clip_) clip_ = std::make_unique<field::ClipEncoder>(FieldInfo{sizeof(T), 1, box});
    const View<const T> view{frame.values.data(), box.extent, dense_strides(box.extent)};
    bool added = clip_->add(view, allowed);
    if (!added && clip_->frames() > 0) {
      close_clip();
      added = clip_->add(view, allowed);
    }
    if (clip_->frames() == field::kMostClipFrames || clip_->held_bytes() >= memory_bytes_)
      close_clip();
    if (added) return;
  }
  Field<T> alone = frame;
  alone.grid = squeezed({{}, frame.grid}, frame.grid).extent;
  alone.box = box;
  add_entry(bytes_, 0, encode_field(alone, allowed).bytes);
}

void FramesEncoder::close_clip() {
  const int frames = clip_ ? clip_->frames() : 0;
  if (frames > 0) add_entry(bytes_, frames, clip_->finish());
}

std::vector<std::byte> FramesEncoder::finish() {
  close_clip();
  return std::exchange(bytes_, {});
}

FramesDecoder::FramesDecoder(std::span<const std::byte> bytes, const Index3& grid)
    : bytes_(bytes.begin(), bytes.end()), grid_(grid) {
  base::ByteReader in(bytes_, kName);
  if (in.get<std::uint8_t>() != kVersion)
    in.fail("its format is unknown, and may need a newer sbx");
  while (!in.rest().empty()) {
    const int clip_frames = in.get<std::uint8_t>();
    if (clip_frames > field::kMostClipFrames) in.fail("a clip is too long");
    entries_.push_back({frames_, clip_frames, in.get_bytes(in.get_varint())});
    frames_ += std::max(clip_frames, 1);
  }
}

FramesDecoder::FramesDecoder(FramesDecoder&&) noexcept = default;
FramesDecoder& FramesDecoder::operator=(FramesDecoder&&) noexcept = default;
FramesDecoder::~FramesDecoder() = default;

double FramesDecoder::max_error() const {
  double most = 0;
  for (const Entry& entry : entries_) {
    if (entry.clip_frames == 0) most = std::max(most, inspect_field(entry.bytes).max_error);
  }
  return most;
}

template <class T>
void FramesDecoder::decode(std::int64_t frame, const Box& box, std::span<T> values) {
  SBX_ASSERT(std::ssize(values) == volume(box.extent));
  const base::ByteReader in(bytes_, kName);
  if (frame < 0 || frame >= frames_) in.fail("it has too few frames");
  const Entry& entry =
      *std::prev(std::ranges::upper_bound(entries_, frame, {}, &Entry::first_frame));
  const Box wanted = squeezed(box, grid_);
  if (entry.clip_frames == 0) return decode_field(entry.bytes, wanted, values);

  if (open_ != &entry) {
    open_ = nullptr;
    clip_.reset();
    clip_ = std::make_unique<field::ClipDecoder>(entry.bytes, entry.clip_frames);
    open_ = &entry;
  }
  if (clip_->info().value_bytes != sizeof(T)) in.fail("its values have another type");
  const View<T> view{values.data(), wanted.extent, dense_strides(wanted.extent)};
  clip_->decode(static_cast<int>(frame - entry.first_frame),
                {field::within(wanted, clip_->info().box), {view, view}});
}

template void FramesEncoder::add(const Field<float>&, double);
template void FramesEncoder::add(const Field<double>&, double);
template void FramesDecoder::decode(std::int64_t, const Box&, std::span<float>);
template void FramesDecoder::decode(std::int64_t, const Box&, std::span<double>);

}  // namespace sbx::codec
