#include "codec/block/groups/predictor.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/block/groups/predictor.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/block/lanes-inl.hpp"

// Both ends must hold the same bits. So all of this works on each value alone, and fuses alike on
// every target, or takes a maximum, which has no order.
HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {
namespace {

// Holds its own copy of the constants, so that no store can seem to change them.
class Stage {
 public:
  HWY_INLINE Stage() {}  // NOLINT(modernize-use-equals-default): as for `Complex`.
  HWY_INLINE Stage(const Past& past, int m)
      : words_(past.words[past.word[m]].data()),
        mask_(all(past.mask[m])),
        step_(all(past.step[m])),
        offset_(all(past.offset[m])) {}

  [[nodiscard]] HWY_INLINE Floats at(std::ptrdiff_t i) const {
    return fused(hn::ConvertTo(kF, hn::And(load(words_ + i), mask_)), step_, offset_);
  }

 private:
  const std::int32_t* words_;
  Ints mask_;
  Floats step_;
  Floats offset_;
};

// Gives the points at `i`, and finds whichever of points and ranks the group lacks. A point's rank
// is its distance from the prediction in half spacings, rounded down. The sign is left out, since
// only one of the two places at that distance is on the lattice.
template <bool kToRanks>
HWY_INLINE Words join(Group& group, std::ptrdiff_t i, Floats prediction) {
  const auto above = hn::BitCast(kU, to_ints(fused(prediction, all(2.0F), all(0.5F))));
  const auto flip = [](Words bits, Words sign) HWY_ATTR {
    return hn::Xor(bits, hn::BitCast(kU, hn::BroadcastSignBit(hn::BitCast(kI, sign))));
  };
  if constexpr (kToRanks) {
    const auto points = hn::BitCast(kU, load(&group.points[i]));
    const auto halves = points + points - above;
    store(flip(halves, halves), &group.ranks[i]);
    return points;
  } else {
    const auto ranks = load(&group.ranks[i]);
    const auto halves = flip(ranks, hn::ShiftLeft<31>(ranks + above));
    const auto points = hn::ShiftRight<1>(hn::BitCast(kI, halves + above));
    store(points, &group.points[i]);
    return hn::BitCast(kU, points);
  }
}

// One pass reads the past, predicts, and moves the filter on.
template <bool kToRanks, int kOrder = kMaxOrder>
std::uint32_t run_filter(Group& group, const Past& past, const Filter& filter, Present& present) {
  if constexpr (kOrder > 0) {
    if (filter.order < kOrder) {
      return run_filter<kToRanks, kOrder - 1>(group, past, filter, present);
    }
  }
  Stage stages[kMaxOrder];
  Floats k[kMaxOrder];
  Floats peaks[kMaxOrder];
  SBX_UNROLL for (int m = 0; m < kOrder; ++m) {
    stages[m] = Stage(past, m);
    k[m] = all(static_cast<float>(filter.reflection[m]) * kReflectionUnit);
    peaks[m] = hn::Zero(kF);
  }
  auto total = hn::Zero(kU);
  for (std::ptrdiff_t i = 0, count = group.count; i < count; i += kN) {
    const auto offset = load(&group.dither[i]);
    Floats old[kMaxOrder];
    Floats prediction[kMaxOrder + 1]{offset};  // By the first m stages.
    SBX_UNROLL for (int m = 0; m < kOrder; ++m) {
      old[m] = stages[m].at(i);
      prediction[m + 1] = fused(k[m], old[m], prediction[m]);
    }
    const auto points = join<kToRanks>(group, i, prediction[kOrder]);
    total += points;
    const auto point = hn::ConvertTo(kF, hn::BitCast(kI, points));
    SBX_UNROLL for (int m = 0; m < kOrder; ++m) {
      const auto backward =
          m == 0 ? point - offset : fused<-1>(k[m - 1], point - prediction[m - 1], old[m - 1]);
      peaks[m] = hn::Max(peaks[m], hn::Abs(backward));
      store(backward, &present.errors[m][i]);
    }
  }
  SBX_UNROLL for (int m = 0; m < kOrder; ++m) present.largest[m] = max_of(peaks[m]);
  return folded_sum(total);
}

// Rounds `errors[m] * gains[m]` into fields of one word, the first one highest, and packs the
// words.
template <int kFields = kMaxOrder>
void pack_fields(std::span<const Run<float>> errors, const float* gains, const std::uint8_t* widths,
                 int count, std::byte* out) {
  if constexpr (kFields > 1) {
    if (errors.size() < kFields) return pack_fields<kFields - 1>(errors, gains, widths, count, out);
  }
  Floats gain[kFields];
  Floats middle[kFields];
  Words shift[kFields];
  std::uint32_t exponents = 0;
  int width = 0;
  SBX_UNROLL for (int m = 0; m < kFields; ++m) {
    gain[m] = all(gains[m]);
    middle[m] = all(static_cast<float>(1 << (widths[m] - 1)) - 0.5F);
    shift[m] = hn::Set(kU, widths[m]);
    exponents = (exponents << widths[m]) + std::bit_cast<std::uint32_t>(kRounder);
    width += widths[m];
  }
  Run<std::int32_t> words;
#pragma GCC unroll 2
  for (std::ptrdiff_t i = 0; i < kGroupSize; i += kN) {
    auto word = hn::Zero(kU);
    SBX_UNROLL for (int m = 0; m < kFields; ++m) {
      const auto exact = fused(load(&errors[m][i]), gain[m], middle[m]);
      const auto level = hn::BitCast(kU, exact + all(kRounder));
      word = m == 0 ? level : (word << shift[m]) + level;
    }
    store(hn::BitCast(kI, word), &words[i]);
  }
  pack_run(words, count, {static_cast<std::int32_t>(exponents), width}, out);
}

}  // namespace

constexpr auto& ranks_of_points = run_filter<true>;
constexpr auto& points_of_ranks = run_filter<false>;
constexpr auto& pack_errors = pack_fields<>;

Fit fit_lattice(const Group& group, const Past& past) {
  const std::ptrdiff_t count = group.count;
  Fit fit{.order = past.order};
  Run<float> forward;
  Sum squares;
  for (std::ptrdiff_t i = 0; i < count; i += kN) {
    const auto value = hn::ConvertTo(kF, load(&group.points[i])) - load(&group.dither[i]);
    store(value, &forward[i]);
    squares.add_product(value, value);
  }
  for (int m = 0;; ++m) {
    const float forward_squares = std::exchange(squares, {}).total();
    fit.variance[m] = forward_squares / static_cast<float>(count);
    if (m == past.order) return fit;
    const Stage stage(past, m);
    Sum cross;
    Sum old_squares;
    for (std::ptrdiff_t i = 0; i < count; i += kN) {
      const auto old = stage.at(i);
      cross.add_product(load(&forward[i]), old);
      old_squares.add_product(old, old);
    }
    const float k = std::clamp(2 * cross.total() / (forward_squares + old_squares.total() + 1e-9F),
                               -1.0F, 1.0F);
    fit.reflection[m] = static_cast<std::int16_t>(std::lrint(k / kReflectionUnit));
    for (std::ptrdiff_t i = 0; i < count; i += kN) {
      const auto rest = fused<-1>(all(k), stage.at(i), load(&forward[i]));
      store(rest, &forward[i]);
      squares.add_product(rest, rest);
    }
  }
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(ranks_of_points);
HWY_EXPORT(points_of_ranks);
HWY_EXPORT(pack_errors);
HWY_EXPORT(fit_lattice);

namespace {

// So that a prediction always fits an integer.
constexpr float kLargestStage = 0x1.fp27F;

float power_of_two(int exponent) { return std::bit_cast<float>((127 + exponent) << 23); }

}  // namespace

std::uint32_t rank_points(Group& group, const Past& past, const Filter& filter, Present& present) {
  return HWY_DYNAMIC_DISPATCH(ranks_of_points)(group, past, filter, present);
}

std::uint32_t find_points(Group& group, const Past& past, const Filter& filter, Present& present) {
  return HWY_DYNAMIC_DISPATCH(points_of_ranks)(group, past, filter, present);
}

Steps remember(const Present& present, const Filter& filter, int count, std::byte* packed) {
  if (filter.order == 0) return {};
  const auto words = filter.words();
  Steps steps;
  Steps gains;
  int first = 0;
  for (int m = 0; m < kMaxOrder; ++m) {
    const float top_level = power_of_two(filter.width[m] - 1) * 0.999F;
    const float largest = std::max(present.largest[m], 0x1p-10F);
    gains[m] = top_level / largest;
    steps[m] = m < filter.order ? largest / top_level : 0;
    first += m < filter.order ? 1 - words.of(m) : 0;
  }
  const auto errors = std::span(present.errors).first(filter.order);
  const auto pack = HWY_DYNAMIC_DISPATCH(pack_errors);
  pack(errors.first(first), gains.data(), filter.width.data(), count, packed);
  if (first < filter.order) {
    packed += packed_bytes(words.width[0], count);
    pack(errors.subspan(first), &gains[first], &filter.width[first], count, packed);
  }
  return steps;
}

void recall(const std::byte* packed, const Filter& filter, const Steps& steps, float rescale,
            int count, Past& past) {
  const auto words = filter.words();
  past.order = filter.order;
  for (int m = 0; m < kMaxOrder; ++m) {
    const int shift = words.width[0] + words.of(m) * words.width[1] - words.ends[m];
    const float step =
        std::min(kLargestStage * power_of_two(1 - filter.width[m]), steps[m] * rescale);
    past.word[m] = words.of(m);
    past.mask[m] = ((1 << filter.width[m]) - 1) << shift;
    past.step[m] = step * power_of_two(-shift);
    past.offset[m] = step * (0.5F - power_of_two(filter.width[m] - 1));
  }
  for (int word = 0; word < 2 && words.width[word] > 0; ++word) {
    unpack_run(packed, count, {0, words.width[word]}, past.words[word]);
    packed += packed_bytes(words.width[word], count);
  }
}

Fit fit(const Group& group, const Past& past) {
  return HWY_DYNAMIC_DISPATCH(fit_lattice)(group, past);
}

}  // namespace sbx::codec
#endif
