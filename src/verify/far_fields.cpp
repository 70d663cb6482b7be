#include "verify/far_fields.hpp"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <cstring>

#include "record/nodes.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kMostLanes = 32;
constexpr std::int64_t kMostSamples = 256;
/// A double that changes by 1e-11 moves the float in its low half by 0.5%.
constexpr double kShareOfConstant = 0.03;
/// Values that differ and still form a field are seldom low halves.
constexpr double kShare = 1e-3;
/// A double that changes by a float's round-off moves that float by a factor of 2^32 or more.
constexpr double kWidestField = 0x1p30;
constexpr double kLargestEdit = 0x1p24;
/// Whole numbers under 2^23 are read as denormal floats, which are multiples of this.
constexpr double kOne = 0x1p-149;
/// The low half of a double that should be round may have so much round-off.
constexpr double kLastDigits = 16 * kOne;

std::int64_t count_of(const InputPart& values) {
  return std::ssize(values.bytes) / (values.numbers == Numbers::float64 ? 8 : 4);
}

/// A real that has underflowed is in no field, and counts as infinite.
double value_at(const InputPart& values, std::int64_t place) {
  const auto read = [&](auto value) -> double {
    std::memcpy(&value, &values.bytes[place * sizeof value], sizeof value);
    return value;
  };
  if (values.numbers == Numbers::unknown && read(std::uint32_t{}) * kOne < FLT_MIN)
    return read(std::uint32_t{}) * kOne;
  const double value = values.numbers == Numbers::float64 ? read(double{}) : read(float{});
  return value != 0 && std::abs(value) < FLT_MIN ? HUGE_VAL : value;
}

/// The ends of each lane's values, but for zeros. A lane is the same value of each struct.
class Extremes {
 public:
  explicit Extremes(std::int64_t lanes) : ends_(2 * lanes, -DBL_MAX) {}

  void add(std::int64_t lane, double value) {
    if (value == 0) return;
    if (!(std::abs(value) <= FLT_MAX)) return rule_out(lane);
    ends_[2 * lane] = std::max(ends_[2 * lane], -value);
    ends_[2 * lane + 1] = std::max(ends_[2 * lane + 1], value);
  }
  void rule_out(std::int64_t lane) { ends_[2 * lane] = ends_[2 * lane + 1] = DBL_MAX; }
  void reduce(const comm::Communicator& comm) {
    comm.start_all_reduce(std::span(ends_), MPI_MAX).wait();
  }

  [[nodiscard]] ValueRange of(std::int64_t lane) const {
    return {-ends_[2 * lane], ends_[2 * lane + 1]};
  }
  /// Noise has both signs and any size.
  [[nodiscard]] bool is_field(std::int64_t lane) const {
    const auto [low, high] = of(lane);
    return low <= high && high / low < kWidestField && high / low > 1 / kWidestField;
  }
  [[nodiscard]] bool is_far_field(std::int64_t lane) const {
    const auto [low, high] = of(lane);
    return is_field(lane) && (std::max(high, -low) < 1e-6 || std::max(low, -high) > 1e9);
  }

 private:
  std::vector<double> ends_;
};

/// Of the sizes that fit, the least with the highest share of far fields, or 0 if none has any.
std::int64_t choose_lanes(const comm::Communicator& comm, const InputPart& values) {
  const auto first_of = [](std::int64_t lanes) { return lanes * (lanes - 1) / 2; };
  const std::int64_t count = count_of(values);
  Extremes all(first_of(kMostLanes + 1));
  for (std::int64_t lanes = 2; lanes <= kMostLanes; ++lanes) {
    const std::int64_t structs = count / lanes;
    for (std::int64_t lane = 0; lane < lanes; ++lane) {
      if (count % lanes != 0) all.rule_out(first_of(lanes) + lane);
      for (std::int64_t i = 0; i < std::min(structs, kMostSamples); ++i) {
        const auto one =
            structs > kMostSamples ? static_cast<std::int64_t>(bits_at(0, i) % structs) : i;
        all.add(first_of(lanes) + lane, value_at(values, one * lanes + lane));
      }
    }
  }
  all.reduce(comm);
  std::int64_t best = 0;
  std::int64_t best_fields = 0;
  for (std::int64_t lanes = 2; lanes <= kMostLanes; ++lanes) {
    std::int64_t fields = 0;
    for (std::int64_t lane = 0; lane < lanes; ++lane)
      fields += all.is_far_field(first_of(lanes) + lane) ? 1 : 0;
    if (fields * std::max<std::int64_t>(best, 1) <= best_fields * lanes) continue;
    best = lanes;
    best_fields = fields;
  }
  return best;
}

struct Lanes {
  Extremes extremes;
  std::vector<double> sums;  ///< For each, the weighted one and that of the squares.

  Lanes(const comm::Communicator& comm, const InputPart& values, std::int64_t lanes)
      : extremes(lanes), sums(2 * lanes) {
    const std::int64_t count = count_of(values);
    for (std::int64_t place = 0, lane = 0; place < count; ++place) {
      const double value = value_at(values, place);
      extremes.add(lane, value);
      if (count % lanes != 0) extremes.rule_out(lane);
      if (std::abs(value) <= FLT_MAX) {
        sums[2 * lane] += weight_of(bits_at(comm.rank(), place)) * value;
        sums[2 * lane + 1] += value * value;
      }
      if (++lane == lanes) lane = 0;
    }
    extremes.reduce(comm);
    comm.start_all_reduce(std::span(sums), MPI_SUM).wait();
  }
  [[nodiscard]] FarFields::Field field(std::int64_t lane) const {
    return {lane, extremes.of(lane), sums[2 * lane], std::sqrt(sums[2 * lane + 1])};
  }
};

}  // namespace

FarFields find_far_fields(const comm::Communicator& comm, const InputPart& values) {
  FarFields found{static_cast<std::uint8_t>(values.numbers), choose_lanes(comm, values)};
  if (found.lanes == 0) return found;
  const Lanes all(comm, values, found.lanes);
  for (std::int64_t lane = 0; lane < found.lanes; ++lane) {
    if (all.extremes.is_far_field(lane)) found.list.push_back(all.field(lane));
  }
  return found;
}

bool has_edited_field(const comm::Communicator& comm, const InputPart& values,
                      const FarFields& stored, bool in_same_places) {
  if (stored.list.empty() || stored.lanes < 2 || stored.lanes > kMostLanes) return false;
  const Lanes all(comm, values, stored.lanes);
  const auto is_within = [](double factor, double then, double now) {
    return now / then < factor && now / then > 1 / factor;
  };
  return comm.any(std::ranges::any_of(stored.list, [&](const FarFields::Field& then) {
    if (then.lane < 0 || then.lane >= stored.lanes || !all.extremes.is_field(then.lane))
      return false;
    const FarFields::Field now = all.field(then.lane);
    // Whole numbers have no round-off, but may be a box's indices.
    if (then.range.low > 0 && then.range.high < FLT_MIN) {
      const bool may_be_digits = stored.lanes % 2 == 0 && then.lane % 2 == 0 &&
                                 std::max(then.range.high, now.range.high) <= kLastDigits;
      return in_same_places && !may_be_digits && now.range.high < FLT_MIN &&
             std::abs(now.sum - then.sum) > 1e-12 * then.norm;
    }
    const auto ends_are_within = [&](double factor) {
      return is_within(factor, then.range.low, now.range.low) &&
             is_within(factor, then.range.high, now.range.high);
    };
    if (!ends_are_within(kLargestEdit)) return false;
    const double share = then.range.low == then.range.high ? kShareOfConstant : kShare;
    return !ends_are_within(1 + share) ||
           (in_same_places && (!is_within(1 + share, then.norm, now.norm) ||
                               std::abs(now.sum - then.sum) > share * then.norm));
  }));
}

}  // namespace sbx::run
