#include "exchange/takeover/continuity.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/square.hpp"
#include "codec/block/dither.hpp"
#include "exchange/takeover/repeats.hpp"

namespace sbx::exchange {
namespace {

/// Walsh's functions, and their negatives. Neighbours in a smooth field are nearly equal, so each
/// sum needs signs of its own.
constexpr auto kSigns = [] {
  std::array<Sketch, 2 * Sketch{}.size()> rows{};
  for (std::size_t row = 0; row < rows.size(); ++row) {
    for (std::size_t i = 0; i < Sketch{}.size(); ++i)
      rows[row][i] = std::popcount(row & (i + Sketch{}.size())) % 2 == 0 ? 1 : -1;
  }
  return rows;
}();

/// Each run of as many values as there are sums takes its signs by `key`, which moves on.
template <class T>
void add_values(Sketch& sketch, std::span<const std::byte> bytes, std::uint64_t& key) {
  std::array<T, Sketch{}.size()> values{};
  for (std::size_t first = 0; first < bytes.size(); first += sizeof values) {
    if (bytes.size() - first >= sizeof values) {
      std::memcpy(values.data(), &bytes[first], sizeof values);
    } else {
      values = {};
      std::memcpy(values.data(), &bytes[first], bytes.size() - first);
    }
    const auto& signs = kSigns[codec::derive_key(0, key++) % kSigns.size()];
    for (std::size_t i = 0; i < values.size(); ++i) sketch[i] += signs[i] * values[i];
  }
}

auto adder_for(int value_bytes) {
  return value_bytes == sizeof(float) ? add_values<float> : add_values<double>;
}

}  // namespace

Sketch sketch_of(const AllToAll& call) {
  Sketch sketch{};
  std::uint64_t key = 0;
  for_each_sent(call, [&](auto bytes) { adder_for(call.value_bytes)(sketch, bytes, key); });
  return sketch;
}

Sketch sketch_of(const Swap& call) {
  Sketch sketch{};
  std::uint64_t key = 0;
  adder_for(call.value_bytes)(sketch, std::span(call.from, call.sent * call.value_bytes), key);
  return sketch;
}

// Values that have nothing in common change by about their size.
Course course_of(std::span<const double> changes) {
  constexpr double kLeastBreak = 0.01;
  constexpr double kTimesTheUsual = 9;
  constexpr double kClearBreak = 0.5;
  const auto median_before = [&](std::size_t part) {
    const auto [low, high] = std::minmax(changes[2 + part], changes[4 + part]);
    return std::max(low, std::min(high, changes[6 + part]));
  };
  const double usual = kTimesTheUsual * median_before(0);
  if (changes[0] > usual + kLeastBreak * changes[1]) return Course::broken;
  return usual > kClearBreak * median_before(1) ? Course::unsteady : Course::steady;
}

Changes Continuity::Past::with(const Sketch& sketch) const {
  Changes next{};
  std::copy(changes.begin(), changes.end() - 2, next.begin() + 2);
  for (std::size_t age = 0; age < std::min(calls, sketches.size()); ++age) {
    double change = 0;
    double size = 0;
    for (std::size_t i = 0; i < sketch.size(); ++i) {
      change += base::square(sketch[i] - sketches.at(age)[i]);
      size += base::square(sketch[i]) + base::square(sketches.at(age)[i]);
    }
    if (age > 0 && change >= next[0]) continue;
    next[0] = change;
    next[1] = size;
  }
  // The first change stands for those before it.
  for (std::size_t i = 2; calls == 1 && i < next.size(); ++i) next.at(i) = next.at(i % 2);
  return next;
}

Changes Continuity::note(std::uint64_t kind, std::size_t place, const Sketch& sketch) {
  // A program's arguments may change without end.
  constexpr std::size_t kMostKinds = 1 << 15;
  if (kinds_.size() > kMostKinds) kinds_.clear();
  auto& places = kinds_[kind];
  Past& own = places[place];
  own.changes = own.with(sketch);
  Changes best = own.changes;
  for (auto other = places.begin(); other != places.end() && course_of(best) == Course::broken;
       ++other) {
    if (other->first == place || other->second.calls < 2) continue;
    if (const Changes there = other->second.with(sketch); course_of(there) == Course::steady)
      best = there;
  }
  own.sketches = {sketch, own.sketches[0]};
  ++own.calls;
  return best;
}

}  // namespace sbx::exchange
