#include "codec/field/field_codec.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/assert.hpp"
#include "codec/field/exact.hpp"
#include "codec/field/pins.hpp"
#include "codec/field/segment_encoder.hpp"
#include "codec/field/survey.hpp"
#include "sbx/error.hpp"

namespace sbx::codec {
namespace field {
namespace {

constexpr std::int64_t kMostReserved = 1 << 30;
// A lossy segment is read twice, so it should stay in the cache. Its coder's state takes 128 bytes.
constexpr std::int64_t kLeastLossyNodes = 1 << 14;
constexpr int kAttempts = 5;
// Below this, sums of squared errors could underflow.
constexpr double kLeastNoise = 1e-200;
// A segment's error scatters by about 0.3%, and a miss costs a second attempt.
constexpr double kAim = 0.99;
// At this many standard deviations to a pointwise bound, finer steps and nudges cost the same.
constexpr double kDeviationsToBound = 2.4;

struct Goal {
  double noise = 0;    ///< The squared error to aim for at each node. 0 rules the transform out.
  double allowed = 0;  ///< A cap on the piece's squared error.
  Trim trim{};
};

std::optional<EncodedField> transform_within(SegmentEncoder& encoder, const Segment& segment,
                                             double noise, double allowed, double max_error) {
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    auto result = encoder.encode(segment, noise);
    if (!result || (result->error <= allowed && result->max_error <= max_error)) return result;
    // Rounding to the value type does not shrink with the step, so later attempts cut deeper.
    const double excess = std::max(result->error / allowed, result->max_error / max_error);
    noise /= std::min(std::pow(1.02 * excess, attempt * attempt), 16.0);
  }
  return std::nullopt;
}

std::pair<Method, EncodedField> encode_segment(const Source& source, const Segment& segment,
                                               std::optional<SegmentEncoder>& encoder,
                                               const Goal& goal) {
  auto lossy = encoder
                   ? transform_within(*encoder, segment, goal.noise, goal.allowed, source.max_error)
                   : std::nullopt;
  const auto raw_bytes = node_count(segment) * source.channels() * source.header.info.value_bytes;
  if (lossy && std::ssize(lossy->bytes) < raw_bytes / 2)
    return {Method::transform, std::move(*lossy)};
  auto exact = encode_exact(source, segment, goal.trim);
  if (lossy && lossy->bytes.size() < exact.bytes.size())
    return {Method::transform, std::move(*lossy)};
  return {Method::exact, std::move(exact)};
}

std::vector<std::byte> bytes_of(const Header& header) {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  write_header(header, out);
  return bytes;
}

EncodedField encode(const Source& source, const Goal& goal) {
  Header header = source.header;
  if (goal.noise > kLeastNoise)
    header.bricks_per_segment = 1 + (kLeastLossyNodes - 1) / volume(header.brick);
  auto& info = header.info;
  const auto all_nodes = volume(info.box.extent);
  auto bytes = bytes_of(header);
  // Pages that stay untouched take no memory, while growing would hold the stream twice.
  bytes.reserve(std::min(all_nodes * info.arrays * info.value_bytes * 65 / 64, kMostReserved));
  base::ByteWriter out(bytes);
  std::optional<SegmentEncoder> encoder;
  if (goal.noise > kLeastNoise) encoder.emplace(source);

  std::int64_t nodes = 0;
  for (std::int64_t index = 0; index < header.segment_count(); ++index) {
    const Segment segment = header.segment(index);
    nodes += node_count(segment);
    // A segment may use what those before it left.
    const double share = (1 - 1e-12) * static_cast<double>(nodes) / static_cast<double>(all_nodes);
    const Goal own{goal.noise, share * goal.allowed - info.error, goal.trim};
    const auto [method, part] = encode_segment(source, segment, encoder, own);
    out.put(method);
    out.put_varint(part.bytes.size());
    out.put_bytes(part.bytes);
    info.error += part.error;
    info.max_error = std::max(info.max_error, part.max_error);
  }
  std::ranges::copy(bytes_of(header), bytes.begin());
  return {std::move(bytes), info.error, info.max_error};
}

Goal goal_of(double allowed, const Box& box) {
  return {kAim * allowed / static_cast<double>(std::max<std::int64_t>(volume(box.extent), 1)),
          allowed};
}

template <class T>
Goal goal_of(const Field<T>& field, double allowed) {
  switch (field.norm) {
    case Norm::lossless:
    case Norm::automatic:
      return {};
    case Norm::relative:
      return {.trim = {field.bound, field.preserve_sum}};
    case Norm::absolute:
      return {std::pow(std::max(bound_of_reals(field), 0.0) / kDeviationsToBound, 2),
              std::numeric_limits<double>::infinity()};
    default:
      return goal_of(allowed, field.box);
  }
}

void decode(const Header& header, base::ByteReader& in, const Destination& to) {
  std::optional<Workspace> work;
  for (std::int64_t index = 0; index < header.segment_count(); ++index) {
    const auto method = in.get<Method>();
    base::ByteReader part(in.get_bytes(in.get_varint()), kStreamName);
    const Segment segment = header.segment(index);
    const auto wanted = [&](const Box& brick) {
      return volume(intersect(brick, to.box).extent) > 0;
    };
    if (std::ranges::none_of(segment, wanted)) continue;
    if (method == Method::exact) {
      decode_exact(header, segment, part, to);
    } else if (method == Method::transform) {
      decode_transformed(header, segment, part, work ? *work : work.emplace(header), to);
    } else {
      in.fail("a segment's method is unknown");
    }
    part.expect_end();
  }
  in.expect_end();
}

}  // namespace
}  // namespace field

template <class T>
Survey survey(const WavePair<T>& pair) {
  return field::survey_source(field::source_of(pair));
}

template <class T>
Survey survey(const Field<T>& field) {
  return field::survey_source(field::source_of(field));
}

template <class T>
EncodedField encode_field(const WavePair<T>& pair, double allowed) {
  return field::encode(field::source_of(pair), field::goal_of(allowed, pair.box));
}

template <class T>
EncodedField encode_field(const Field<T>& field, double allowed, const Pins& pins,
                          const Ties* ties) {
  auto source = field::source_of(field);
  const std::int64_t pinned = pins.count();
  if (pinned == 0) return field::encode(source, field::goal_of(field, allowed));
  SBX_ASSERT(pins.fits(std::ssize(field.values)));
  const Box free = field::box_around(field.box.extent, pins, false);
  std::int64_t not_zero = 0;
  pins.for_each([&](std::int64_t place) { not_zero += field.values[place] != 0 ? 1 : 0; });
  // The lossy part would cost more than the last quarter of the exact values.
  const bool is_futile =
      allowed == 0 || volume(free.extent) == 0 || 4 * not_zero > 3 * std::ssize(field.values);
  if (is_futile && ties == nullptr) return field::encode(source, {});

  field::Header header = source.header;
  field::crop(source, free);
  source.has_pins = true;
  // Weights tell which values count. With none, each has its even share of the error.
  if (field.norm != Norm::energy) allowed = share_of(allowed, free, field.box.extent);
  EncodedField result = field::encode(source, field::goal_of(allowed, free));
  if (ties != nullptr)
    result.max_error = std::max(result.max_error, field::most_error_of<T>(field.values, *ties));
  header.has_pins = true;
  header.info.error = result.error;
  header.info.max_error = result.max_error;
  const auto lossy = std::exchange(result.bytes, field::bytes_of(header));
  base::ByteWriter out(result.bytes);
  field::write_with_pins<T>(lossy, field.values, pins, ties, out);
  return result;
}

template <class T>
std::optional<Ties> encode_ties(const Field<T>& leader, const Pins& places, double variance) {
  const Box box = field::box_around(leader.box.extent, places, true);
  const auto nodes = volume(box.extent);
  if (nodes == 0 || nodes > field::kMostNodesToATie * places.count()) return {};
  auto source =
      field::source_of(Field<T>{leader.name, leader.values, leader.grid, leader.box, Norm::l2});
  field::crop(source, box);
  Ties ties{&places,
            {},
            field::encode(source, field::goal_of(variance * static_cast<double>(nodes), box))};
  places.for_each([&](std::int64_t place) { ties.values.push_back(leader.values[place]); });
  return ties;
}

FieldInfo inspect_field(std::span<const std::byte> bytes) {
  base::ByteReader in(bytes, field::kStreamName);
  return field::read_header(in).info;
}

template <class T>
void decode_field(std::span<const std::byte> bytes, const Box& box, std::span<T> first,
                  std::span<T> second) {
  base::ByteReader in(bytes, field::kStreamName);
  const auto header = field::read_header(in);
  const auto& info = header.info;
  const auto nodes = volume(box.extent);
  if (info.value_bytes != sizeof(T) || std::ssize(first) != nodes ||
      std::ssize(second) != (info.arrays - 1) * nodes) {
    throw Error(Exit::halted, fmt::format("a field stream holds {} array(s) of float{}, and cannot "
                                          "fill arrays of {} and {} float{} over {} nodes",
                                          info.arrays, 8 * info.value_bytes, first.size(),
                                          second.size(), 8 * sizeof(T), nodes));
  }
  if (header.has_pins) return field::decode_with_pins(header, in, box, first);
  const auto view = [&](std::span<T> values) {
    return View<T>{values.data(), box.extent, dense_strides(box.extent)};
  };
  field::decode(header, in, {field::within(box, info.box), {view(first), view(second)}});
}

template Survey survey(const WavePair<float>&);
template Survey survey(const WavePair<double>&);
template Survey survey(const Field<float>&);
template Survey survey(const Field<double>&);
template EncodedField encode_field(const WavePair<float>&, double);
template EncodedField encode_field(const WavePair<double>&, double);
template EncodedField encode_field(const Field<float>&, double, const Pins&, const Ties*);
template EncodedField encode_field(const Field<double>&, double, const Pins&, const Ties*);
template std::optional<Ties> encode_ties(const Field<float>&, const Pins&, double);
template std::optional<Ties> encode_ties(const Field<double>&, const Pins&, double);
template void decode_field(std::span<const std::byte>, const Box&, std::span<float>,
                           std::span<float>);
template void decode_field(std::span<const std::byte>, const Box&, std::span<double>,
                           std::span<double>);

}  // namespace sbx::codec
