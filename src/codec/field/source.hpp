// A client's arrays and the norm of their error, with the value type and the kind of state erased.
#pragma once

#include <array>
#include <limits>
#include <numbers>
#include <variant>

#include "codec/field/header.hpp"

namespace sbx::codec::field {

using Input = std::variant<View<const float>, View<const double>>;
using Output = std::variant<View<float>, View<double>>;

/// Two arrays are coded as two *channels*, their mean and their difference; one array is its own
/// channel. A channel `x` has the squared norm `mass * sum(w x^2) + stiffness * |gradient x|^2`,
/// where the gradient uses the header's axis weights. Only the last channel has weights `w`.
struct ChannelNorm {
  double mass = 0;
  double stiffness = 0;
};

enum class Weights { none, given, inverse };

struct Source {
  Header header;
  std::array<Input, 2> arrays;
  std::array<ChannelNorm, 2> norms;
  Weights weighting = Weights::none;
  Input weights;
  /// Of a single array, in place of the plain sum. A solver conserves it, as with a momentum.
  bool keeps_weighted_sum = false;
  /// A cap on each value's absolute error, for a single array.
  double max_error = std::numeric_limits<double>::infinity();
  std::uint64_t seed = 0;  ///< Of the dither, from the name.
  bool has_pins = false;   ///< Values with a weight of 0 are then stored apart.

  [[nodiscard]] int channels() const { return header.info.arrays; }
};

/// The bound of `Norm::absolute` for each real. A complex value has the errors of two.
template <class T>
double bound_of_reals(const Field<T>& field) {
  return field.is_complex ? field.bound / std::numbers::sqrt2 : field.bound;
}

/// Both throw `Exit::bad_input` if an array does not fit its box.
template <class T>
Source source_of(const WavePair<T>& pair);
template <class T>
Source source_of(const Field<T>& field);

/// Leaves only that part of a field's piece, for `encode_field`.
void crop(Source& source, const Box& part);

/// One buffer for each array or channel.
using Buffers = std::array<AlignedVector<double>, 2>;

/// A vector load may reach past the last value of a buffer.
inline int buffer_size(const Header& header) {
  return layout_of(header.brick).buffer_size() + kLanes;
}

Buffers make_buffers(const Header& header);

/// Copies one brick of a source at a time into work buffers.
class BrickReader {
 public:
  explicit BrickReader(const Source& source);

  void read_arrays(const Box& brick);
  void read_channels(const Box& brick);

  [[nodiscard]] double* values(int index) { return values_[index].data(); }
  /// Null for a channel whose weights are all 1.
  [[nodiscard]] const double* weights(int channel) const;

 private:
  const Source* source_;
  Buffers values_;
  AlignedVector<double> weights_;
  Box weighed_{};  ///< The brick that has those.
};

}  // namespace sbx::codec::field
