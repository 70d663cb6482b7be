#include "codec/field/channel.hpp"

#include <algorithm>
#include <cmath>

#include "codec/field/loops.hpp"

namespace sbx::codec::field {
namespace {

// Coefficients that share a scale. Half the coder's largest group follows the spectrum more
// closely.
constexpr int kGroup = 128;

// Within this many steps of the mean, the transform's round-off is a small part of a step.
constexpr double kLayerReach = 1 << 18;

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

}  // namespace

void ChannelPlan::write(base::ByteWriter& out) const {
  out.put<std::uint8_t>(layers);
  if (layers > 0) out.put(step);
  for (int layer = 0; layer < layers; ++layer) out.put_varint(groups[layer]);
}

ChannelPlan ChannelPlan::read(base::ByteReader& in) {
  ChannelPlan plan{.layers = in.get<std::uint8_t>()};
  if (plan.layers > kMostLayers) in.fail("a channel has too many layers");
  if (plan.layers > 0) plan.step = in.get<double>();
  for (int layer = 0; layer < plan.layers; ++layer) {
    const auto groups = in.get_varint();
    if (groups > static_cast<unsigned>(kLargestBuffer / kGroup))
      in.fail("a channel has too many groups");
    plan.groups[layer] = static_cast<int>(groups);
  }
  return plan;
}

int layers_for(double reach, double step) {
  int layers = reach == 0 ? 0 : 1;
  for (; layers <= kMostLayers && !(reach <= kLayerReach * step); ++layers) step *= kLayerRatio;
  return layers;
}

ChannelCoder::ChannelCoder(int buffer_size)
    : space_(buffer_size), spectrum_(buffer_size), levels_(buffer_size + kRansLanes) {}

void ChannelCoder::encode(const Shape& shape, bool graded, double* values, double mean,
                          ChannelPlan& plan, RansEncoder& out) {
  const auto& layout = shape.layout;
  for (int layer = plan.layers - 1; layer >= 0; --layer) {
    const double step = step_of(plan, layer);
    narrow(layout, values, mean, 1 / step, space_.data());
    analyse_planes(layout, shape.axes[1]->folded, shape.axes[2]->folded, space_.data());
    analyse_across_planes(layout, shape.axes[0]->folded, space_.data(), spectrum_.data());

    std::fill_n(&levels_[shape.nodes()], kRansLanes, 0);
    const int used = quantise(spectrum_.data(), shape.order,
                              graded ? shape.spacing.data() : nullptr, levels_.data());
    plan.groups[layer] = (used + kGroup - 1) / kGroup;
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
    synthesise(shape, graded, count);
    widen(shape.layout, space_.data(), step_of(plan, layer), layer > 0, values);
  }
}

void ChannelCoder::synthesise(const Shape& shape, bool graded, int count) {
  const auto& layout = shape.layout;
  if (count < shape.nodes()) std::fill_n(spectrum_.data(), layout.buffer_size(), 0.0F);
  dequantise(levels_.data(), std::span(shape.order).first(std::min(count, shape.nodes())),
             graded ? shape.spacing.data() : nullptr, spectrum_.data());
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
