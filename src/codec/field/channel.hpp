// One channel of one brick, from values to entropy-coded coefficients and back.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "codec/field/loops.hpp"
#include "codec/field/shape.hpp"
#include "codec/kernels/rans.hpp"

namespace sbx::codec::field {

/// The transform works in float32. A range too wide for that is coded in layers: each takes what
/// the one before left, with a step that is `kLayerRatio` times finer.
inline constexpr double kLayerRatio = 1 << 16;
inline constexpr int kMostLayers = 3;

/// What the decoder must know before it reads a channel's coefficients.
struct ChannelPlan {
  int layers = 0;                         ///< 0 for a channel of zeros.
  double step = 0;                        ///< Of the finest layer, which is number 0.
  std::array<int, kMostLayers> groups{};  ///< Coefficients beyond these groups are zero.
  /// In a dithered stream: the first groups of layer 0, from which the decoder takes the dither
  /// away again, and the seed of that.
  int dense_groups = 0;
  std::uint32_t seed = 0;
  double reach = 0;  ///< Of the values from their mean. It is not stored.

  void write(bool is_dithered, base::ByteWriter& out) const;
  static ChannelPlan read(bool is_dithered, base::ByteReader& in);
};

/// The layers that values within `reach` of their mean need; over `kMostLayers` if none will do.
int layers_for(double reach, double step);

class ChannelCoder {
 public:
  explicit ChannelCoder(int buffer_size);

  /// Codes `values - mean` with the plan's layers, step, seed and reach, fills in the rest, and
  /// spoils `values`.
  void encode(const Shape& shape, bool graded, bool is_dithered, double* values, double mean,
              ChannelPlan& plan, RansEncoder& out);

  /// With null `values`, only steps over the channel.
  void decode(const Shape& shape, bool graded, const ChannelPlan& plan, RansDecoder& in,
              double* values);

  /// A bound on the squared gradient of `values / unit`: from above if `upper`, else from below.
  double bound_gradient(const Shape& shape, const std::array<float, 3>& axis_weights, bool upper,
                        const double* values, double unit);

 private:
  /// From the first `count` of `levels_` to `space_`.
  void synthesise(const Shape& shape, bool graded, int count, Dither dither = {});

  AlignedVector<float> space_;
  AlignedVector<float> spectrum_;
  AlignedVector<std::int32_t> levels_;
};

}  // namespace sbx::codec::field
