#include "run/kept_sums.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "checkpoint/halo.hpp"
#include "record/nodes.hpp"
#include "verify/input_forms.hpp"

namespace sbx::run {
namespace {

enum Place : std::uint8_t { kLargest, kNorm, kFirstSum };
constexpr std::size_t kSums = 16;

}  // namespace

template <class T>
std::vector<double> sums_of_kept(const comm::Communicator& comm, const Field<T>& field) {
  const Box box = field.indices ? Box{{}, extent_of(*field.indices)} : field.box;
  const Part part{
      .item = field.name, .array = {}, .grid = field.grid, .box = box, .indices = field.indices};
  const checkpoint::Interior<T> inner(field.values, box.extent, field.halo,
                                      checkpoint::CopyBack::no);
  std::vector<double> sums(kFirstSum + kSums);
  for_each_node(inner.values(), part, 0, [&](T given, std::uint64_t bits, auto /*node*/) {
    const double value = without_marker(given);
    sums[kLargest] = std::max(sums[kLargest], std::abs(value));
    sums[kNorm] += value * value;
    sums[kFirstSum + bits % kSums] += weight_of(bits) * value;
  });
  sums[kLargest] = comm.all_reduce(sums[kLargest], MPI_MAX);
  comm.start_all_reduce(std::span(sums).subspan(kNorm), MPI_SUM).wait();
  sums[kNorm] = std::sqrt(sums[kNorm]);
  return sums;
}

template std::vector<double> sums_of_kept(const comm::Communicator&, const Field<float>&);
template std::vector<double> sums_of_kept(const comm::Communicator&, const Field<double>&);

// Round-off that is more than a few values' shows in most sums. So a sum that stands out holds a
// changed value, however large the array is.
bool are_same_values(std::span<const double> then, std::span<const double> now) {
  constexpr double kOverTheMedian = 16;
  if (then.size() != kFirstSum + kSums || now.size() != then.size()) return false;
  std::array<double, kSums> changes{};
  for (std::size_t i = 0; i < kSums; ++i)
    changes.at(i) = std::abs(now[kFirstSum + i] - then[kFirstSum + i]);
  std::ranges::sort(changes);
  const double spread =
      std::min(kOverTheMedian * changes[kSums / 2], kInputShare * now[kNorm] / std::sqrt(kSums));
  return changes.back() <= kInputShare * now[kLargest] + spread;
}

}  // namespace sbx::run
