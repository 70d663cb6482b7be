#include "codec/field/source.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/checksum.hpp"
#include "codec/field/loops.hpp"
#include "sbx/error.hpp"

namespace sbx::codec::field {
namespace {

template <class T>
Input input_of(std::span<const T> values, const Box& box, const std::string& name) {
  if (std::ranges::min(box.extent) < 0 || std::ranges::min(box.origin) < 0 ||
      std::ssize(values) != volume(box.extent)) {
    throw Error(
        Exit::bad_input,
        fmt::format("'{}' has an array of {} values, which does not fit its box of {} at {}", name,
                    values.size(), fmt::join(box.extent, " x "), fmt::join(box.origin, ", ")));
  }
  return View<const T>{values.data(), box.extent, dense_strides(box.extent)};
}

// Sets the axis weights, and returns the factor that was taken out of them.
double grade(Header& header, const Index3& grid, const std::array<double, 3>& spacing) {
  std::array<double, 3> weights{};
  for (int a = 0; a < 3; ++a) weights[a] = grid[a] == 1 ? 0 : 1 / (spacing[a] * spacing[a]);
  const double largest = std::ranges::max(weights);
  if (!std::isnormal(largest) || !std::isfinite(weights[0] + weights[1] + weights[2])) return 0;
  for (int a = 0; a < 3; ++a) header.axis_weights[a] = static_cast<float>(weights[a] / largest);
  header.graded = true;
  return largest;
}

void gather_box(const Input& input, const Box& box, double* to) {
  std::visit([&](const auto& view) { gather(view.part(box), layout_of(box.extent), to); }, input);
}

}  // namespace

template <class T>
Source source_of(const WavePair<T>& pair) {
  Source source;
  source.arrays = {input_of<T>(pair.u, pair.box, pair.name),
                   input_of<T>(pair.u_previous, pair.box, pair.name)};
  source.weights = input_of<T>(pair.c2_dt2, pair.box, pair.name);
  source.weighting = Weights::inverse;
  source.header = plan_header({sizeof(T), 2, pair.box});
  source.header.is_dithered = true;
  source.seed = base::checksum(std::as_bytes(std::span(pair.name)));
  const double half_cell = pair.spacing_m[0] * pair.spacing_m[1] * pair.spacing_m[2] / 2;
  const double stiffness = half_cell * grade(source.header, pair.grid, pair.spacing_m);
  source.norms = {{{0, stiffness}, {half_cell, -stiffness / 4}}};
  return source;
}

template <class T>
Source source_of(const Field<T>& field) {
  Source source;
  source.arrays[0] = input_of<T>(field.values, field.box, field.name);
  source.header = plan_header({sizeof(T), 1, field.box});
  source.header.is_dithered =
      field.norm == Norm::l2 || field.norm == Norm::gradient || field.norm == Norm::energy;
  source.seed = base::checksum(std::as_bytes(std::span(field.name)));
  if (field.norm == Norm::gradient) {
    source.norms[0].stiffness = grade(source.header, field.grid, {1, 1, 1});
  } else if (field.norm == Norm::energy && field.weights.size() == 1) {
    source.norms[0].mass = field.weights[0];
  } else {
    source.norms[0].mass = 1;
  }
  if (field.norm == Norm::energy && field.weights.size() != 1) {
    source.weights = input_of<T>(field.weights, field.box, field.name);
    source.weighting = Weights::given;
    source.keeps_weighted_sum = !field.preserve_sum;
  }
  if (field.norm == Norm::absolute) source.max_error = bound_of_reals(field);
  return source;
}

template Source source_of(const WavePair<float>&);
template Source source_of(const WavePair<double>&);
template Source source_of(const Field<float>&);
template Source source_of(const Field<double>&);

void crop(Source& source, const Box& part) {
  const auto cut = [&](auto& view) { view = view.part(part); };
  std::visit(cut, source.arrays[0]);
  if (source.weighting != Weights::none) std::visit(cut, source.weights);
  FieldInfo info = source.header.info;
  for (int a = 0; a < 3; ++a) info.box.origin[a] += part.origin[a];
  info.box.extent = part.extent;
  const bool is_dithered = source.header.is_dithered;
  source.header = plan_header(info);
  source.header.is_dithered = is_dithered;
}

Buffers make_buffers(const Header& header) {
  Buffers buffers;
  for (int i = 0; i < header.info.arrays; ++i) buffers[i].resize(buffer_size(header));
  return buffers;
}

BrickReader::BrickReader(const Source& source)
    : source_(&source),
      values_(make_buffers(source.header)),
      weights_(source.weighting == Weights::none ? 0 : buffer_size(source.header)) {}

void BrickReader::read_arrays(const Box& brick) {
  for (int i = 0; i < source_->channels(); ++i) gather_box(source_->arrays[i], brick, values(i));
  if (std::exchange(weighed_, brick) == brick) return;
  if (source_->weighting != Weights::none) gather_box(source_->weights, brick, weights_.data());
  if (source_->weighting == Weights::inverse) invert(layout_of(brick.extent), weights_.data());
}

void BrickReader::read_channels(const Box& brick) {
  read_arrays(brick);
  if (source_->channels() == 2) split_levels(layout_of(brick.extent), values(0), values(1));
}

const double* BrickReader::weights(int channel) const {
  return channel == source_->channels() - 1 && !weights_.empty() ? weights_.data() : nullptr;
}

}  // namespace sbx::codec::field
