#include "codec/field/segment_encoder.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/checksum.hpp"

namespace sbx::codec::field {
namespace {

// Within this range of steps, no square of an error overflows, and a CPU that flushes subnormal
// numbers to zero decodes the same values, give or take `tiniest`.
bool is_usable(double step, int value_bytes) {
  return step >= (value_bytes == sizeof(float) ? 1e-30 : 1e-100) && step <= 1e100;
}

double tiniest(int value_bytes) {
  return 2 * (value_bytes == sizeof(float) ? std::numeric_limits<float>::min() : 1e-150);
}

// No two bricks or arrays may share their dither. The step tells one save from the next.
std::uint32_t seed_of(const Source& source, const Box& brick, int channel, double step) {
  const Index3& piece = source.header.info.box.origin;
  const std::array<std::int64_t, 5> words{piece[0] + brick.origin[0], piece[1] + brick.origin[1],
                                          piece[2] + brick.origin[2], channel,
                                          std::bit_cast<std::int64_t>(step)};
  return static_cast<std::uint32_t>(base::checksum(std::as_bytes(std::span(words)), source.seed));
}

}  // namespace

std::optional<EncodedField> SegmentEncoder::encode(const Segment& segment, double noise) {
  const int channels = source_->channels();
  std::vector<CodedBrick> coded(segment.size());
  RansEncoder coefficients;  // A stack, so the last brick goes in first.
  for (auto n = segment.size(); n-- > 0;) {
    if (!encode_brick(segment[n], noise, coded[n], coefficients)) return std::nullopt;
  }
  std::vector<std::byte> plans;
  base::ByteWriter plan_writer(plans);
  for (const auto& brick : coded) {
    for (int c = 0; c < channels; ++c)
      brick[c].plan.write(source_->header.is_dithered, plan_writer);
  }
  EncodedField result;
  base::ByteWriter out(result.bytes);
  out.put_varint(plans.size());
  out.put_bytes(plans);
  coefficients.finish(out);

  base::ByteReader in(result.bytes, kStreamName);
  SegmentDecoder decoder(source_->header, work_, in);
  std::vector<std::byte> patches;
  base::ByteWriter patch_writer(patches);
  for (std::size_t n = 0; n < segment.size(); ++n) {
    const Shape& shape = work_.shapes.of(segment[n].extent);
    decoder.read_channels(shape);
    reader_.read_arrays(segment[n]);
    const auto start = patches.size();
    make_patch(shape, coded[n]).write(channels, patch_writer);
    base::ByteReader patch{std::span(patches).subspan(start), kStreamName};
    decoder.apply(shape, Patch::read(channels, shape.layout, patch));
    measure(shape, coded[n], result);
  }
  decoder.finish();
  out.put_bytes(patches);
  if (!std::isfinite(result.error)) return std::nullopt;
  return result;
}

bool SegmentEncoder::encode_brick(const Box& brick, double noise, CodedBrick& coded,
                                  RansEncoder& out) {
  const Shape& shape = work_.shapes.of(brick.extent);
  reader_.read_channels(brick);
  for (int c = source_->channels() - 1; c >= 0; --c) {
    auto& [plan, sums] = coded[c];
    sums = moments(shape.layout, reader_.values(c), reader_.weights(c));
    const double mean = sums.sum / shape.nodes();
    plan.step = step_for(shape, c, sums.weight / shape.nodes(), noise);
    // Such values are all pinned.
    const bool is_pinned = sums.weight == 0 && source_->has_pins;
    if (is_pinned) plan.step = std::max(sums.highest - sums.lowest, 1e-20) * shape.nodes();
    plan.reach = (sums.highest - sums.lowest) / 2;
    plan.layers = layers_for(plan.reach, plan.step);
    if (!std::isfinite(mean) || plan.layers > kMostLayers ||
        !is_usable(plan.step, source_->header.info.value_bytes)) {
      return false;
    }
    plan.seed = seed_of(*source_, brick, c, plan.step);
    work_.coder.encode(shape, is_graded(source_->header, c),
                       source_->header.is_dithered && !is_pinned, reader_.values(c), mean, plan,
                       out);
  }
  return true;
}

// Rounding leaves a variance of step^2 / 12, and the channels share the noise equally.
double SegmentEncoder::step_for(const Shape& shape, int channel, double mean_weight,
                                double noise) const {
  const auto [mass, stiffness] = source_->norms[channel];
  const double cost = is_graded(source_->header, channel)
                          ? stiffness * shape.graded_cost
                          : mass * mean_weight + stiffness * shape.white_wavenumber2;
  return std::sqrt(12 * noise / source_->channels() / cost);
}

Patch SegmentEncoder::make_patch(const Shape& shape, const CodedBrick& coded) {
  Patch patch;
  const auto lost = [&](int c) {
    const Moments decoded = moments(shape.layout, work_.decoded[c].data(), reader_.weights(c));
    const Moments& wanted = coded[c].moments;
    return std::pair((wanted.sum - decoded.sum) / shape.nodes(),
                     (wanted.weighted_sum - decoded.weighted_sum) / wanted.weight);
  };
  patch.offsets[0] = lost(0).first;
  if (source_->channels() == 2) {
    // The wave equation conserves the weighted sum of the difference, and an error in it would
    // raise the whole field a little more at every step. The mean then makes up the sum of `u`.
    const auto [plain, weighted] = lost(1);
    patch.offsets[0] += (plain - weighted) / 2;
    patch.offsets[1] = weighted;
  } else if (source_->keeps_weighted_sum && coded[0].moments.weight > 0) {
    patch.offsets[0] = lost(0).second;
  } else if (std::isfinite(source_->max_error)) {
    add_nudges(shape, patch);
  }
  return patch;
}

void SegmentEncoder::add_nudges(const Shape& shape, Patch& patch) {
  // The rest of the bound is for the offset's last move, and for rounding to the value type.
  const double limit = 0.97 * source_->max_error;
  patch.nudge = 1.9 * limit;
  double moved = 0;
  const auto& layout = shape.layout;
  for (int row = 0; row < layout.extent[0] * layout.extent[1]; ++row) {
    const int start = layout.offset(row / layout.extent[1], 0, row % layout.extent[1]);
    for (int at = start; at < start + layout.extent[2]; ++at) {
      double error = work_.decoded[0][at] + patch.offsets[0] - reader_.values(0)[at];
      while (std::abs(error) > limit && std::ssize(patch.nudges) < shape.nodes()) {
        patch.nudges.push_back({static_cast<std::uint16_t>(at), error > 0});
        moved -= std::copysign(patch.nudge, error);
        error -= std::copysign(patch.nudge, error);
      }
    }
  }
  patch.offsets[0] -= moved / shape.nodes();
}

void SegmentEncoder::measure(const Shape& shape, const CodedBrick& coded, EncodedField& result) {
  const auto& header = source_->header;
  auto& errors = work_.decoded;
  for (int n = 0; n < source_->channels(); ++n) {
    const double largest = subtract(shape.layout, errors[n].data(), reader_.values(n));
    result.max_error = std::max(result.max_error, largest + tiniest(header.info.value_bytes));
  }
  if (source_->channels() == 2) split_levels(shape.layout, errors[0].data(), errors[1].data());
  for (int c = 0; c < source_->channels(); ++c) {
    const auto [mass, stiffness] = source_->norms[c];
    const double unit = coded[c].plan.step;
    if (mass != 0) {
      result.error += mass * (1 + 1e-6) *
                      moments(shape.layout, errors[c].data(), reader_.weights(c)).weighted_squares;
    }
    if (stiffness != 0) {
      result.error += stiffness * unit * unit *
                      work_.coder.bound_gradient(shape, header.axis_weights, stiffness > 0,
                                                 errors[c].data(), unit);
    }
  }
}

}  // namespace sbx::codec::field
