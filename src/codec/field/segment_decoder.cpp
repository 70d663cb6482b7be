#include "codec/field/segment_decoder.hpp"

#include "codec/field/loops.hpp"

namespace sbx::codec::field {

void Patch::write(int channels, base::ByteWriter& out) const {
  for (int c = 0; c < channels; ++c) out.put(offsets[c]);
  out.put_varint(nudges.size());
  if (!nudges.empty()) out.put(nudge);
  int before = 0;
  for (const auto [at, down] : nudges) {
    out.put_varint(2 * (at - before) + (down ? 1 : 0));
    before = at;
  }
}

Patch Patch::read(int channels, const BrickLayout& layout, base::ByteReader& in) {
  Patch patch;
  for (int c = 0; c < channels; ++c) patch.offsets[c] = in.get<double>();
  const auto count = in.get_varint();
  if (count > 0) patch.nudge = in.get<double>();
  for (std::uint64_t n = 0, at = 0; n < count; ++n) {
    const auto code = in.get_varint();
    at += code / 2;
    if (at >= static_cast<std::uint64_t>(layout.buffer_size()))
      in.fail("a nudge lies outside its brick");
    patch.nudges.push_back({static_cast<std::uint16_t>(at), code % 2 == 1});
  }
  return patch;
}

SegmentDecoder::SegmentDecoder(const Header& header, Workspace& work, base::ByteReader& in)
    : header_(&header),
      work_(&work),
      plans_(in.get_bytes(in.get_varint()), kStreamName),
      coefficients_(in) {}

void SegmentDecoder::read_channels(const Shape& shape, bool wanted) {
  for (int c = 0; c < header_->info.arrays; ++c) {
    work_->coder.decode(shape, is_graded(*header_, c),
                        ChannelPlan::read(header_->is_dithered, plans_), coefficients_,
                        wanted ? work_->decoded[c].data() : nullptr);
  }
}

void SegmentDecoder::apply(const Shape& shape, const Patch& patch) {
  auto& [first, second] = work_->decoded;
  for (const auto [at, down] : patch.nudges) first[at] += down ? -patch.nudge : patch.nudge;
  join_levels(shape.layout, patch.offsets, header_->info.value_bytes == sizeof(float), first.data(),
              second.empty() ? nullptr : second.data());
}

void SegmentDecoder::finish() const {
  plans_.expect_end();
  coefficients_.finish();
}

Box within(const Box& inner, const Box& outer) {
  Box box = inner;
  for (int a = 0; a < 3; ++a) box.origin[a] -= outer.origin[a];
  return box;
}

void decode_transformed(const Header& header, const Segment& segment, base::ByteReader& in,
                        Workspace& work, const Destination& to) {
  SegmentDecoder decoder(header, work, in);
  for (const Box& brick : segment) {
    const Shape& shape = work.shapes.of(brick.extent);
    const Patch patch = Patch::read(header.info.arrays, shape.layout, in);
    const Box common = intersect(brick, to.box);
    decoder.read_channels(shape, volume(common.extent) > 0);
    if (volume(common.extent) == 0) continue;
    decoder.apply(shape, patch);
    const auto [i, j, k] = within(common, brick).origin;
    const auto first = shape.layout.offset(static_cast<int>(i), 0, static_cast<int>(j)) + k;
    for (int n = 0; n < header.info.arrays; ++n) {
      const auto copy = [&](auto view) {
        scatter(&work.decoded[n][first], shape.layout, view.part(within(common, to.box)));
      };
      std::visit(copy, to.arrays[n]);
    }
  }
  decoder.finish();
}

}  // namespace sbx::codec::field
