#include "codec/field/channel.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::codec::field {
namespace {

// Within this many steps of the mean, the transform's round-off is a small part of a step.
constexpr double kLayerReach = 1 << 18;
// A coefficient seldom has more round-off than this share of that distance.
constexpr double kRoundOff = 0x1p-21;

double step_of(const ChannelPlan& plan, int layer) {
  double step = plan.step;
  for (int i = 0; i < layer; ++i) step *= kLayerRatio;
  return step;
}

int coded_count(const Shape& shape, int groups) {
  return std::min(groups * kGroup, round_up(shape.nodes(), kRansLanes));
}

void analyse_across_planes(const BrickLayout& layout, const Basis& basis, const float* from,
                           float* to) {
  basis.analyse({from, layout.plane_stride()}, {to, layout.plane_stride()}, layout.plane_width());
}

// Rounding with a dither leaves no bias, so equal bricks get errors that cancel in a sum. It
// doubles the variance, unless the decoder takes the dither away again. That leaves 1/12 in every
// coefficient, also in one that is 0. So it is done for as many groups as give the least in all.
int count_dense_groups(std::span<const float> variances, int nodes) {
  int best = 0;
  float saving = 0;
  float most_saving = 0;
  for (int group = 0; group < std::ssize(variances); ++group) {
    saving += variances[group] - static_cast<float>(std::min(kGroup, nodes - group * kGroup)) / 12;
    if (saving <= most_saving) continue;
    most_saving = saving;
    best = group + 1;
  }
  return best;
}

}  // namespace

void ChannelPlan::write(bool is_dithered, base::ByteWriter& out) const {
  out.put<std::uint8_t>(layers);
  if (layers > 0) out.put(step);
  for (int layer = 0; layer < layers; ++layer) out.put_varint(groups[layer]);
  if (!is_dithered || layers == 0) return;
  out.put_varint(dense_groups);
  if (dense_groups > 0) out.put(seed);
}

ChannelPlan ChannelPlan::read(bool is_dithered, base::ByteReader& in) {
  ChannelPlan plan{.layers = in.get<std::uint8_t>()};
  if (plan.layers > kMostLayers) in.fail("a channel has too many layers");
  if (plan.layers > 0) plan.step = in.get<double>();
  for (int layer = 0; layer < plan.layers; ++layer) {
    const auto groups = in.get_varint();
    if (groups > static_cast<unsigned>(kLargestBuffer / kGroup))
      in.fail("a channel has too many groups");
    plan.groups[layer] = static_cast<int>(groups);
  }
  if (!is_dithered || plan.layers == 0) return plan;
  const auto dense_groups = in.get_varint();
  if (dense_groups > static_cast<unsigned>(plan.groups[0])) in.fail("a channel lacks dense groups");
  plan.dense_groups = static_cast<int>(dense_groups);
  if (dense_groups > 0) plan.seed = in.get<std::uint32_t>();
  return plan;
}

int layers_for(double reach, double step) {
  int layers = reach == 0 ? 0 : 1;
  for (; layers <= kMostLayers && !(reach <= kLayerReach * step); ++layers) step *= kLayerRatio;
  return layers;
}

ChannelCoder::ChannelCoder(int buffer_size)
    : space_(buffer_size), spectrum_(buffer_size), levels_(buffer_size + kRansLanes) {}

void ChannelCoder::encode(const Shape& shape, bool graded, bool is_dithered, double* values,
                          double mean, ChannelPlan& plan, RansEncoder& out) {
  const auto& layout = shape.layout;
  for (int layer = plan.layers - 1; layer >= 0; --layer) {
    const double step = step_of(plan, layer);
    narrow(layout, values, mean, 1 / step, space_.data());
    analyse_planes(layout, shape.axes[1]->folded, shape.axes[2]->folded, space_.data());
    analyse_across_planes(layout, shape.axes[0]->folded, space_.data(), spectrum_.data());

    std::fill_n(&levels_[shape.nodes()], kRansLanes, 0);
    const Dither dither{plan.seed, is_dithered && layer == 0 ? round_up(shape.nodes(), kGroup) : 0,
                        static_cast<float>(kRoundOff * std::min(plan.reach / step, kLayerReach))};
    std::array<float, kLargestBuffer / kGroup> variances{};
    const int used =
        quantise(spectrum_.data(), shape.order, graded ? shape.spacing.data() : nullptr, dither,
                 levels_.data(), variances.data());
    plan.groups[layer] = (used + kGroup - 1) / kGroup;
    plan.dense_groups =
        count_dense_groups(std::span(variances).first(plan.groups[layer]), shape.nodes());
    const int count = coded_count(shape, plan.groups[layer]);
    for (int at = 0; at < count; at += kGroup) {
      out.push(std::span(levels_).subspan(at, std::min(kGroup, count - at)));
    }
    if (layer > 0) {
      synthesise(shape, graded, count);
      widen(layout, space_.data(), -step, true, values);
    }
  }
  if (plan.groups == decltype(plan.groups){}) plan.layers = 0;
}

void ChannelCoder::decode(const Shape& shape, bool graded, const ChannelPlan& plan, RansDecoder& in,
                          double* values) {
  if (plan.layers == 0 && values != nullptr) std::fill_n(values, shape.layout.buffer_size(), 0.0);
  for (int layer = 0; layer < plan.layers; ++layer) {
    const int count = coded_count(shape, plan.groups[layer]);
    for (int at = round_up(count, kGroup) - kGroup; at >= 0; at -= kGroup) {
      in.pop(std::span(levels_).subspan(at, std::min(kGroup, count - at)));
    }
    if (values == nullptr) continue;
    synthesise(shape, graded, count, {plan.seed, layer == 0 ? plan.dense_groups * kGroup : 0});
    widen(shape.layout, space_.data(), step_of(plan, layer), layer > 0, values);
  }
}

void ChannelCoder::synthesise(const Shape& shape, bool graded, int count, Dither dither) {
  const auto& layout = shape.layout;
  if (count < shape.nodes()) std::fill_n(spectrum_.data(), layout.buffer_size(), 0.0F);
  dequantise(levels_.data(), std::span(shape.order).first(std::min(count, shape.nodes())),
             graded ? shape.spacing.data() : nullptr, dither, spectrum_.data());
  transform_across_planes(layout, shape.axes[0]->basis.synthesis, spectrum_.data(), space_.data());
  synthesise_planes(layout, shape.axes[1]->basis, shape.axes[2]->basis, space_.data());
}

double ChannelCoder::bound_gradient(const Shape& shape, const std::array<float, 3>& axis_weights,
                                    bool upper, const double* values, double unit) {
  const auto& layout = shape.layout;
  const auto root = [&](int a) -> auto& {
    return upper ? shape.axes[a]->upper : shape.axes[a]->lower;
  };
  narrow(layout, values, 0, 1 / unit, space_.data());
  analyse_across_planes(layout, root(0), space_.data(), spectrum_.data());
  double sum = axis_weights[0] * sum_of_squares(layout, spectrum_.data());

  const auto [planes, rows, columns] = layout.extent;
  const BrickLayout one_plane{{1, rows, columns}};
  const int stride = layout.row_stride();
  const Rows<float> product{spectrum_.data(), stride};
  for (int i = 0; i < planes; ++i) {
    const Rows<const float> plane{&space_[layout.offset(i, 0, 0)], stride};
    root(1).analyse(plane, product, stride);
    sum += axis_weights[1] * sum_of_squares(one_plane, product.data);
    multiply(plane, root(2).synthesis.rows(), product, {rows, columns, stride});
    sum += axis_weights[2] * sum_of_squares(one_plane, product.data);
  }
  // The slack covers float32's round-off and underflow.
  return upper ? sum * 1.001 + 1e-30 : sum * 0.999;
}

}  // namespace sbx::codec::field
