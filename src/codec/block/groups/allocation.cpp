#include "codec/block/groups/allocation.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/block/groups/spacings.hpp"
#include "codec/block/lattice.hpp"

namespace sbx::codec {
namespace {

constexpr double kLeastPrice = 0.004;
constexpr double kMostPrice = 0.5;

// What a stage, and shaping, must save to be worth their time.
constexpr float kBitsForStage = 0.06F;
constexpr float kBitsForShaping = 0.2F;

// To 0.005, with no help from the C library, whose last bits depend on the CPU.
float log2_of(float x) {
  const float steps = static_cast<float>(std::bit_cast<std::int32_t>(x)) * 0x1p-23F - 127;
  const float rest = steps - std::floor(steps);
  return steps + 0.3466F * rest * (1 - rest);
}

// The dither's part of the variance is known to both ends, and is free.
float residual_bits(float variance) {
  return wire_bits(std::max(variance - float{kRoundingVariance}, 0.0F));
}

// Only the sender keeps the errors of shaping, and each rank is as often the receiver.
std::int64_t bytes_for(const Filter& filter, int count) {
  return filter.bytes(count) + (filter.shaped ? packed_bytes(kErrorsRange.width, count) / 2 : 0);
}

// The residual is P(z) f[m] + Q(z) b[m], and each stage down mixes P and Q as the lattice does.
struct Response {
  explicit Response(const Filter& filter) {
    std::array<float, kMaxOrder + 1> p{1};
    std::array<float, kMaxOrder + 1> q{};
    for (int m = filter.order - 1; m >= 0; --m) {
      const float k = static_cast<float>(filter.reflection[m]) * kReflectionUnit;
      for (int delay = filter.order - 1 - m; delay >= 0; --delay) {
        const float delayed = delay > 0 ? q[delay - 1] : 0;
        q[delay] = delayed - k * p[delay];
        p[delay] -= k * delayed;
        stage_gains[m] += q[delay] * q[delay];
      }
    }
    for (int delay = 0; delay <= kMaxOrder; ++delay) {
      taps[delay] = p[delay] + (delay > 0 ? q[delay - 1] : 0);
    }
  }

  // The residual's variance from rounding errors that are shaped in this way.
  [[nodiscard]] float rounding_variance(std::array<double, 2> shaping) const {
    std::array<double, kMaxOrder + 3> both{};
    for (int delay = 0; delay <= kMaxOrder; ++delay) {
      both[delay] += taps[delay];
      both[delay + 1] += taps[delay] * shaping[0];
      both[delay + 2] += taps[delay] * shaping[1];
    }
    double squares = 0;
    for (const double tap : both) squares += tap * tap;
    return static_cast<float>(squares * kRoundingVariance);
  }

  std::array<float, kMaxOrder> stage_gains{};  // For a unit of variance in a stage's stored errors.
  std::array<float, kMaxOrder + 1> taps{};     // From the points to the residuals.
};

// At the optimum, rounding each stage adds the same share of the residual's variance, which goes
// with the price.
void choose_widths(Filter& filter, const Fit& fit, float price) {
  const auto gains = Response(filter).stage_gains;
  const float share = std::min(price, 0.5F / static_cast<float>(filter.order)) * 0.8F;
  const float noise = share * fit.variance[std::min<int>(filter.order, fit.order)];
  filter.width = {};
  for (int m = 0; m < filter.order; ++m) {
    // The range of a run is about 6.5 sigma, and rounding to a step s adds s^2 / 12.
    const float levels_squared =
        3.5F * fit.variance[m] * std::max(gains[m], 0.3F) / (noise + 1e-9F);
    const auto width = std::lrint(log2_of(levels_squared + 1) / 2);
    filter.width[m] = std::clamp<long>(width, kMinWidth, kMaxWidth);
  }
  while (filter.words().width[1] > kWordBits) --*std::ranges::max_element(filter.width);
}

float stage_cost(int width, float price) {
  return price * static_cast<float>(width) + kBitsForStage;
}

// Drops the last stages if they do not pay. The first is kept until a second has been tried,
// since an oscillation needs both.
int order_that_pays(const Filter& old, const Fit& fit, float price) {
  if (fit.order < 2) return fit.order;
  int best = fit.order;
  float best_cost = residual_bits(fit.variance[fit.order]);
  float saved = 0;
  for (int order = fit.order - 1; order >= 0; --order) {
    saved += stage_cost(old.width[order], price);
    const float cost = residual_bits(fit.variance[order]) - saved;
    if (cost < best_cost) {
      best = order;
      best_cost = cost;
    }
  }
  return best;
}

// What one more stage might save, judged by the last two.
float hope(const Fit& fit) {
  const float now = residual_bits(fit.variance[fit.order]);
  if (fit.order < 2) return std::min(now / 4, 2.0F);
  return std::min(0.3F * (residual_bits(fit.variance[fit.order - 2]) - now), now / 3);
}

// A coarser lattice shrinks what the filter cannot predict of the signal. But the errors that are
// fed back are louder, and the receiver knows nothing of them. The filter in hand suits the present
// choice, which keeps a group from changing back and forth.
bool shaping_pays(const Filter& filter, float variance, const Noise& noise, float price) {
  const Response response(filter);
  const auto harm = static_cast<float>(harm_left(noise));
  const float plain_noise = response.rounding_variance({});
  const float shaped_noise = response.rounding_variance(noise.taps);
  const float signal = std::max(variance - (filter.shaped ? shaped_noise : plain_noise), 0.0F);
  const float plain = filter.shaped ? signal / harm + plain_noise : variance;
  const float shaped = filter.shaped ? variance : signal * harm + shaped_noise / 2;
  const float saved = residual_bits(plain) - residual_bits(shaped);
  const float memory = kErrorBits - saved * static_cast<float>(filter.order);
  return saved > price * memory + (filter.shaped ? 0 : kBitsForShaping);
}

}  // namespace

float wire_bits(float variance) { return log2_of(1 + 17 * variance) / 2; }

void Allocation::begin_step(std::int64_t allowance_bytes) {
  allowance_bytes_ = allowance_bytes;
  const double use = static_cast<double>(used_bytes_) / static_cast<double>(allowance_bytes + 1);
  price_ *= use > 0.97 ? 1.02 : use < 0.94 ? 0.98 : 1;
  price_ = std::clamp(price_, kLeastPrice, kMostPrice);
}

Filter Allocation::revise(const Filter& old, const Fit& fit, int count, const Noise* noise) {
  const auto price = static_cast<float>(price_);
  Filter filter{.shaped = old.shaped, .reflection = fit.reflection};
  filter.order = order_that_pays(old, fit, price);
  filter.shaped =
      noise != nullptr && shaping_pays(filter, fit.variance[filter.order], *noise, price);
  const int new_width = fit.order < 2 ? 3 : std::max(old.width[fit.order - 1] - 1, 3);
  if (filter.order == fit.order && fit.order < kMaxOrder &&
      hope(fit) > stage_cost(new_width, price)) {
    ++filter.order;
  }
  choose_widths(filter, fit, price);

  release(old, count);
  // Over the allowance, each group gives up a little, rather than the first ones everything.
  const auto room = std::max(allowance_bytes_ - used_bytes_, bytes_for(old, count) * 2 / 3);
  filter.shaped &= old.shaped || bytes_for(filter, count) <= room;
  while (bytes_for(filter, count) > room) {
    if (filter.order == 0) {
      filter.shaped = false;
    } else {
      --filter.order;
      choose_widths(filter, fit, price);
    }
  }
  std::fill(filter.reflection.begin() + filter.order, filter.reflection.end(), 0);
  used_bytes_ += bytes_for(filter, count);
  return filter;
}

void Allocation::release(const Filter& old, int count) { used_bytes_ -= bytes_for(old, count); }

}  // namespace sbx::codec
