#include "run/late_arrays.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/checksum.hpp"
#include "checkpoint/halo.hpp"
#include "verify/input_forms.hpp"
#include "verify/portions.hpp"

namespace sbx::run {
namespace {

constexpr const char* kField = "sbx.identity.late_arrays";
enum Place : std::uint8_t { kTop, kLargest, kNorm, kFirstSum };
constexpr std::size_t kSums = 16;
constexpr std::size_t kNumbers = kFirstSum + kSums;
/// The name's digest, whether there are first sums, and both lists.
constexpr std::size_t kRow = 2 + 2 * kNumbers;

double key_of(const std::string& name) {
  return static_cast<double>(base::checksum(std::as_bytes(std::span(name))) >> 12);
}

template <class T>
std::vector<double> sums_of(const comm::Communicator& comm, std::span<T> values, const Part& part) {
  const Magnitudes sizes(comm, [&](const auto& work) { std::ranges::for_each(values, work); });
  std::vector<double> sums(kNumbers);
  sums[kTop] = without_marker(sizes.top);
  sums[kLargest] = without_marker(sizes.largest);
  for_each_node(values, part, 0, [&](T given, std::uint64_t bits, auto /*node*/) {
    const double value = sizes.clamp(given);
    sums[kNorm] += value * value;
    sums[kFirstSum + bits % kSums] += weight_of(bits) * value;
  });
  comm.start_all_reduce(std::span(sums).subspan(kNorm), MPI_SUM).wait();
  sums[kNorm] = std::sqrt(sums[kNorm]);
  comm.broadcast(sums, 0);
  return sums;
}

}  // namespace

// Round-off that is more than a few values' shows in most sums. So a sum that stands out holds a
// changed value, however large the array is.
bool are_same_values(std::span<const double> then, std::span<const double> now) {
  constexpr double kOverTheMedian = 16;
  if (then.size() != kNumbers || now.size() != kNumbers) return false;
  std::array<double, kSums> changes{};
  for (std::size_t i = 0; i < kSums; ++i)
    changes.at(i) = std::abs(now[kFirstSum + i] - then[kFirstSum + i]);
  std::ranges::sort(changes);
  const double spread =
      std::min(kOverTheMedian * changes[kSums / 2], kInputShare * now[kNorm] / std::sqrt(kSums));
  return changes.back() <= kInputShare * now[kLargest] + spread &&
         std::abs(now[kTop] - then[kTop]) <= kInputShare * now[kTop];
}

auto LateArrays::rows() -> Rows& {
  if (rows_) return *rows_;
  std::vector<double> numbers;
  if (kept_->has_restored(kField)) {
    const std::int64_t total = kept_->restored_grid(kField)[2];
    numbers.resize(comm_->rank() == 0 ? total : 0);
    kept_->look_up(kept_row(kField, numbers, 0, total));
    comm_->broadcast(numbers, 0);
  }
  Rows& rows = rows_.emplace();
  for (auto row = numbers.begin(); numbers.end() - row >= std::int64_t{kRow}; row += kRow) {
    const auto first = row + 2 + kNumbers;
    rows[row[0]] = {"", {row + 2, first}, {first, row[1] != 0 ? first + kNumbers : first}};
  }
  return rows;
}

template <class T>
void LateArrays::note(const Field<T>& field) {
  const Part part{.item = field.name, .array = {}, .grid = field.grid, .box = field.box};
  const bool is_new = !rows().contains(key_of(field.name));
  LateArray& array = rows()[key_of(field.name)];
  if (is_new && kept_->array_steps().contains(field.name)) {
    std::vector<T> old(volume(field.box.extent));
    try {
      kept_->look_up(
          Field<T>{.name = field.name, .values = old, .grid = field.grid, .box = field.box});
      array.first_sums = sums_of(*comm_, std::span(old), part);
    } catch (const Error&) {
      // An array of another shape, or one that is lost, may be replaced all the same.
      array.first_sums.assign(kNumbers, -1);
    }
  }
  const checkpoint::Interior<T> inner(field.values, field.box.extent, field.halo,
                                      checkpoint::CopyBack::no);
  const auto sums = sums_of(*comm_, inner.values(), part);
  if (std::exchange(array.sums, sums) == sums) return;

  std::vector<double> numbers;
  for (const auto& [key, one] : comm_->rank() == 0 ? rows() : Rows()) {
    numbers.insert(numbers.end(), {key, one.first_sums.empty() ? 0.0 : 1.0});
    numbers.insert(numbers.end(), one.sums.begin(), one.sums.end());
    numbers.insert(numbers.end(), one.first_sums.begin(), one.first_sums.end());
    numbers.resize(numbers.size() + kNumbers - one.first_sums.size());
  }
  kept_->keep_along(kept_row(kField, numbers, 0, std::int64_t{kRow} * std::ssize(rows())));
}

std::optional<LateArray> LateArrays::note(const checkpoint::Items::Any& field, bool is_late) {
  const std::string name = std::visit([](const auto& one) { return one.name; }, field);
  if (!is_late && !rows().contains(key_of(name))) return {};
  const auto* floats = std::get_if<Field<float>>(&field);
  floats != nullptr ? note(*floats) : note(std::get<Field<double>>(field));
  LateArray array = rows().at(key_of(name));
  array.name = name;
  return array;
}

std::vector<LateArray> LateArrays::all() {
  std::vector<LateArray> arrays;
  for (const auto& [name, step] : kept_->array_steps()) {
    if (rows().contains(key_of(name))) arrays.emplace_back(rows()[key_of(name)]).name = name;
  }
  return arrays;
}

}  // namespace sbx::run
