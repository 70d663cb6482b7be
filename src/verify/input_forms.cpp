#include "verify/input_forms.hpp"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <cstring>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "record/nodes.hpp"
#include "verify/float_lanes.hpp"

namespace sbx::run {
namespace {

constexpr auto kSums = InputForm::kSums;

/// This rank's terms of a form, for one real type.
struct RealSums {
  std::array<double, kTerms * kSums> sums{};

  template <class T>
  void add(std::span<const std::byte> bytes, std::uint64_t place) {
    place /= sizeof(T);
    for_each_value<T>(bytes, [&](double value) {
      const InputTerms terms = terms_of(value, place);
      for (std::size_t row = 0; row < kTerms; ++row)
        sums[row * kSums + place % kSums] += terms[row];
      ++place;
    });
  }

  // A difference such as 1 - exp(-x) has the round-off of its terms, however small it is. But a
  // short list holds constants, each in a unit of its own.
  void finish(const comm::Communicator& comm, std::size_t count, double share, InputForm& form) {
    comm.start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
    const auto row = [&](InputTerm one) { return std::span(sums).subspan(one * kSums, kSums); };
    const double loudest = count > kSums ? std::sqrt(std::ranges::max(row(kOfSquares))) : 0;
    const double terms = share * std::min(loudest, 1.0);
    form.norms.push_back(std::sqrt(std::reduce(row(kOfSquares).begin(), row(kOfSquares).end())));
    for (std::size_t i = 0; i < std::min(count, kSums); ++i) {
      form.sums.push_back(row(kOfValues)[i]);
      form.slack.push_back(std::max(kInputShare * std::sqrt(row(kOfSquares)[i]), terms));
      form.zero_slack.push_back(count > 4 * kSums ? 1e-13 * loudest : -1);
      form.root_sums.push_back(row(kOfRoots)[i]);
      form.root_slack.push_back(share * std::sqrt(row(kOfRootSquares)[i]));
    }
  }
};

/// It does not depend on where the stretches of an order end.
std::uint64_t digest_of(std::span<const std::byte> bytes, std::uint64_t place) {
  std::uint64_t digest = 0;
  for (std::size_t at = 0; at < bytes.size();) {
    std::uint32_t word = 0;
    const std::size_t within = (place + at) % sizeof word;
    const std::size_t length = std::min(sizeof word - within, bytes.size() - at);
    if (length == sizeof word) {
      std::memcpy(&word, &bytes[at], sizeof word);
    } else {
      std::memcpy(reinterpret_cast<std::byte*>(&word) + within, &bytes[at], length);
    }
    digest += scramble((place + at) / sizeof word + 1) * word;
    at += length;
  }
  return digest;
}

std::uint64_t digest_of(const InputPart& values, const Walk& walk) {
  std::uint64_t digest = 0;
  walk([&](auto offset, auto place, auto length) {
    digest += digest_of(values.bytes.subspan(offset, length), place);
  });
  return digest;
}

/// Only the ranks that `count` add their values.
InputOrder order_of(const comm::Communicator& comm, const InputPart& values, InputForm form,
                    Walk walk, bool counts) {
  if (!counts) walk = [](const Take& /*take*/) {};
  form.digest = comm.all_reduce(digest_of(values, walk), MPI_SUM);
  return {std::move(form), std::move(walk)};
}

InputOrder order_of_copies(const comm::Communicator& comm, const InputPart& values,
                           std::int64_t bytes) {
  const Walk walk = [=](const Take& take) { take(0, 0, bytes); };
  return order_of(comm, values, {InputForm::kCopies, bytes}, walk, comm.rank() == 0);
}

InputForm with_sums(const comm::Communicator& comm, const InputPart& values,
                    const InputOrder& order) {
  InputForm form = order.form;
  for_each_real_type(values.numbers, [&]<class T>(T /*type*/, double share) {
    RealSums sums;
    order.walk([&](auto offset, auto place, auto length) {
      sums.add<T>(values.bytes.subspan(offset, length), place);
    });
    sums.finish(comm, form.bytes / sizeof(T), share, form);
  });
  if (values.numbers != Numbers::unknown) return form;
  // They may be floats if a double's low halves would be wild at most twice as often as its high.
  std::int64_t surplus = 0;
  order.walk([&](auto offset, auto place, auto length) {
    place /= sizeof(float);
    for_each_value<float>(values.bytes.subspan(offset, length), [&](double value) {
      if (is_wild(value)) surplus += place % 2 == 0 ? 1 : -2;
      ++place;
    });
  });
  form.may_be_floats = comm.all_reduce(surplus, MPI_SUM) <= 0;
  return form;
}

std::int64_t size_of(Numbers numbers) {
  return numbers == Numbers::float64 ? 8 : numbers == Numbers::float32 ? 4 : 1;
}

/// A rank's box of a grid, with the halo that its values have around it.
struct Placement {
  Index3 grid{};
  Box box{};
  Halo halo{};
  /// If the values leave out some axes, several ranks have them. These are the nodes along those,
  /// in this box and in all, and whether this box is the first along them.
  std::uint64_t own_copies = 1;
  std::uint64_t copies = 1;
  bool is_first = true;
};

/// `axes` has a bit for each that is kept.
Placement along(const Part& array, unsigned axes) {
  Placement placement{array.grid, array.box};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if ((axes >> axis & 1) != 0) continue;
    placement.own_copies *= std::exchange(placement.box.extent[axis], 1);
    placement.copies *= std::exchange(placement.grid[axis], 1);
    placement.is_first &= std::exchange(placement.box.origin[axis], 0) == 0;
  }
  if (volume(array.box.extent) == 0) placement.box = {};
  return placement;
}

std::optional<InputOrder> order_on(const comm::Communicator& comm, const InputPart& values,
                                   const Placement& placement) {
  const Box& box = placement.box;
  const Index3 shape = placement.halo.around(box.extent);
  const bool has_nodes = volume(box.extent) > 0;
  const std::int64_t size = std::ssize(values.bytes);
  const auto each = comm.all_reduce(has_nodes ? size / volume(shape) : 0, MPI_MAX);
  if (each == 0 || each % size_of(values.numbers) != 0 ||
      comm.any(has_nodes && size != each * volume(shape)))
    return {};
  const Walk walk = [=](const Take& take) {
    const Index3& grid = placement.grid;
    const Index3& skip = placement.halo.before;
    for (std::int64_t x = 0; has_nodes && x < box.extent[0]; ++x) {
      for (std::int64_t y = 0; y < box.extent[1]; ++y) {
        take(each * (((x + skip[0]) * shape[1] + y + skip[1]) * shape[2] + skip[2]),
             each * (((x + box.origin[0]) * grid[1] + y + box.origin[1]) * grid[2] + box.origin[2]),
             each * box.extent[2]);
      }
    }
  };
  const bool is_one = size_of(values.numbers) > 1 ? each == size_of(values.numbers) : each <= 8;
  InputOrder order =
      order_of(comm, values,
               {is_one ? InputForm::kByNode : InputForm::kMaybe, each * volume(placement.grid)},
               walk, placement.is_first);
  if (placement.copies > 1 && comm.all_reduce(placement.own_copies * digest_of(values, walk),
                                              MPI_SUM) != placement.copies * order.form.digest)
    return {};
  return order;
}

/// The orders that follow the array's boxes. `before` of all `bytes` are on lower ranks.
void add_orders_on(const comm::Communicator& comm, const InputPart& values, const Part& array,
                   std::int64_t before, std::int64_t bytes, std::vector<InputOrder>& orders) {
  const auto add = [&](const Placement& placement) {
    auto order = order_on(comm, values, placement);
    if (order) orders.push_back(std::move(*order));
    return order.has_value();
  };
  if (comm.any(array.halo != Halo{}) && add({array.grid, array.box, array.halo})) return;

  std::uint64_t split = 0;
  for (std::size_t axis = 0; axis < 3 && volume(array.box.extent) > 0; ++axis)
    split |= array.box.extent[axis] < array.grid[axis] ? 1U << axis : 0;
  split = comm.all_reduce(split, MPI_BOR);
  // The box, then its faces, then its edges. Axes that are not split change no order.
  std::array<bool, 8> has_form{true};
  for (const unsigned axes : {7U, 3U, 5U, 6U, 1U, 2U, 4U}) {
    if (!has_form.at(axes & split)) has_form.at(axes & split) = add(along(array, axes));
  }

  // Slabs in the order of the ranks, as on the far side of a transpose.
  for (std::size_t axis = 0; axis < 3 && split != 0 && bytes % volume(array.grid) == 0; ++axis) {
    Placement slab{array.grid, {{}, array.grid}};
    const std::int64_t plane = bytes / array.grid[axis];
    if (split == 1U << axis || comm.any(std::ssize(values.bytes) % plane != 0)) continue;
    slab.box.origin[axis] = before / plane;
    slab.box.extent[axis] = std::ssize(values.bytes) / plane;
    if (add(slab)) orders.back().form.order = InputForm::kMaybe;
  }
}

}  // namespace

InputForm take_copies_form(const comm::Communicator& comm, const InputPart& values,
                           std::int64_t bytes) {
  return with_sums(comm, values, order_of_copies(comm, values, bytes));
}

std::vector<InputOrder> orders_of(const comm::Communicator& comm, const InputPart& values,
                                  const Part* array) {
  const std::int64_t size = std::ssize(values.bytes);
  const auto sizes = comm.all_gather(size);
  const auto before = std::reduce(sizes.begin(), sizes.begin() + comm.rank());
  const auto bytes = std::reduce(sizes.begin(), sizes.end());
  const Walk by_rank = [=](const Take& take) { take(0, before, size); };
  std::vector orders{order_of(comm, values, {InputForm::kByRank, bytes}, by_rank, true)};

  const std::uint64_t own = base::checksum(values.bytes);
  std::array bits{own, ~own};
  comm.start_all_reduce(std::span<std::uint64_t>(bits), MPI_BOR).wait();
  if (bits[0] == ~bits[1]) orders.push_back(order_of_copies(comm, values, size));
  if (array != nullptr && bytes > 0) add_orders_on(comm, values, *array, before, bytes, orders);
  return orders;
}

std::vector<InputForm> take_forms(const comm::Communicator& comm, const InputPart& values,
                                  const Part* array) {
  std::vector<InputForm> forms;
  for (const InputOrder& order : orders_of(comm, values, array))
    forms.push_back(with_sums(comm, values, order));
  return forms;
}

std::vector<ValueRange> take_ranges(const comm::Communicator& comm,
                                    std::span<const InputPart> parts, Numbers unknown) {
  constexpr std::size_t kRanges = 32;
  // Zeros may be padding. Outside these sizes lie markers, and whole numbers that are read as real.
  const auto for_each = [&](const auto& work) {
    const auto take = [&](double value) {
      if (std::abs(value) > 1e-30 && std::abs(value) < 1e30) work(value);
    };
    for (const auto& [bytes, given] : parts) {
      const Numbers numbers = given == Numbers::unknown ? unknown : given;
      if (numbers == Numbers::float32) for_each_value<float>(bytes, take);
      if (numbers == Numbers::float64) for_each_value<double>(bytes, take);
    }
  };
  // For each of `count` bins, the highest of its values' negatives and of its values.
  const auto extremes = [&](std::size_t count, const auto& bin_of) {
    std::vector<double> ends(2 * count, -DBL_MAX);
    for_each([&](double value) {
      const std::size_t bin = 2 * bin_of(value);
      ends[bin] = std::max(ends[bin], -value);
      ends[bin + 1] = std::max(ends[bin + 1], value);
    });
    comm.start_all_reduce(std::span(ends), MPI_MAX).wait();
    std::vector<ValueRange> ranges;
    for (std::size_t bin = 0; bin < ends.size(); bin += 2) {
      if (ends[bin] > -DBL_MAX) ranges.push_back({-ends[bin], ends[bin + 1]});
    }
    return ranges;
  };
  auto all = extremes(1, [](double /*value*/) { return std::size_t{0}; });
  if (all.empty() || all[0].low == all[0].high) return all;
  const double scale = kRanges / (all[0].high - all[0].low);
  return extremes(kRanges, [=, low = all[0].low](double value) {
    return std::min(static_cast<std::size_t>((value - low) * scale), kRanges - 1);
  });
}

}  // namespace sbx::run
