#include "verify/energy/coded_state.hpp"

#include <algorithm>
#include <utility>

#include "codec/field/field_codec.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kSlabs = 4;
constexpr std::int64_t kLeastSlabValues = 32'768;

}  // namespace

template <class Fill>
void CodedState::encode(std::span<const double> noise, const Fill& fill) {
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    if (values.empty()) return;
    const Index3 extent = (*state_)[array].box.extent;
    const auto plane = extent[1] * extent[2];
    const auto planes = std::max((extent[0] + kSlabs - 1) / kSlabs, kLeastSlabValues / plane);
    for (std::int64_t done = 0; done < extent[0]; done += planes) {
      const auto first = static_cast<std::size_t>(done * plane);
      const Box box{{}, {std::min(planes, extent[0] - done), extent[1], extent[2]}};
      std::vector<T> slab(volume(box.extent));
      fill(std::span(slab), values, array, first);
      const Field<T> field{
          .name = {}, .values = std::span(slab), .grid = box.extent, .box = box, .norm = Norm::l2};
      const auto coded =
          codec::encode_field(field, noise[array] * static_cast<double>(slab.size()));
      // The codec's own vector has room for the raw values.
      arrays_[array].push_back({first, box, {coded.bytes.begin(), coded.bytes.end()}});
      pulse::working();
    }
  });
}

CodedState::CodedState(State& state, std::span<const double> noise) : CodedState(state) {
  encode(noise, [](auto slab, auto values, std::size_t /*array*/, std::size_t first) {
    std::ranges::copy(values.subspan(first, slab.size()), slab.begin());
  });
}

CodedState::CodedState(State& state, std::span<const double> noise, const StateSum& sum,
                       double factor)
    : CodedState(state) {
  encode(noise, [&](auto slab, auto /*values*/, std::size_t array, std::size_t first) {
    sum.add_to(slab, array, first, factor);
  });
}

CodedState::CodedState(State& state, std::span<const double> noise, StateSum&& sum, double factor)
    : CodedState(state) {
  StateSum own = std::move(sum);
  encode(noise, [&](auto slab, auto /*values*/, std::size_t array, std::size_t first) {
    own.add_to(slab, array, first, factor);
    own.drop(array, first + slab.size());
  });
}

void CodedState::add_state(std::span<const std::uint8_t> left_out, double factor,
                           std::span<const double> noise) {
  auto before = std::exchange(arrays_, std::vector<std::vector<Slab>>(arrays_.size()));
  encode(noise, [&]<class T>(std::span<T> slab, auto values, std::size_t array, std::size_t first) {
    const auto old = std::ranges::find(before[array], first, &Slab::first);
    if (old != before[array].end())
      codec::decode_field<T>(std::exchange(old->bytes, {}), old->box, slab);
    for (std::size_t i = 0, end = left_out[array] != 0 ? 0 : slab.size(); i < end; ++i)
      slab[i] = static_cast<T>(slab[i] + factor * values[first + i]);
  });
}

void CodedState::put_back() const {
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    for (const auto& [first, box, bytes] : arrays_[array])
      codec::decode_field<T>(bytes, box, values.subspan(first, volume(box.extent)));
  });
}

void CodedState::mix_with_state(double own, double present) const {
  state_->for_each([&]<class T>(std::span<T> values, std::size_t array) {
    for (const auto& [first, box, bytes] : arrays_[array]) {
      std::vector<T> slab(volume(box.extent));
      codec::decode_field<T>(bytes, box, slab);
      const auto part = values.subspan(first, slab.size());
      std::ranges::transform(slab, part, part.begin(), [=](double coded, double value) {
        return static_cast<T>(own * coded + present * value);
      });
    }
  });
}

}  // namespace sbx::run
