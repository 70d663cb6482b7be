#include "verify/marks.hpp"

#include <cmath>
#include <utility>

#include "base/assert.hpp"
#include "verify/tiles.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kNumbersInAMark = 3;

}  // namespace

Marks::Marks(std::string name, const Portion& portion, std::int64_t each)
    : name_(std::move(name)),
      portion_(portion),
      numbers_each_(kNumbersInAMark * each),
      numbers_(portion.count * numbers_each_) {}

void Marks::put(std::size_t place, std::size_t number, const Mark& mark) {
  std::ranges::copy(std::array{mark.value, mark.round_off, mark.scale},
                    &numbers_.at(place * numbers_each_ + number * kNumbersInAMark));
}

Field<double> Marks::row() {
  return kept_row(name_, numbers_, portion_.first * numbers_each_, portion_.total * numbers_each_);
}

void Marks::keep(checkpoint::Checkpointer& checkpointer) {
  if (portion_.total * numbers_each_ > 0) checkpointer.keep(row());
}

void Marks::recall(checkpoint::Checkpointer& checkpointer) {
  if (portion_.total * numbers_each_ > 0) checkpointer.recall(row());
}

std::optional<std::int64_t> Marks::departure(const comm::Communicator& comm, const Marks& other,
                                             double harmless) const {
  return first_beyond(comm, other, [=](std::int64_t /*mark*/) { return harmless; });
}

// The scattered sum's scale is for a change of all nodes, so a few could change by far more. A
// model's round-off moves many tiles. If few have moved, that sum gets one deviation of the
// harmless share, a few last digits, and as much as the plain sum shows of all nodes.
std::optional<std::int64_t> Marks::departure_of_levels(const comm::Communicator& comm,
                                                       const Marks& other, double harmless) const {
  constexpr std::int64_t kFewTiles = 4;
  std::int64_t moved = 0;
  for (std::int64_t first = 0; first < std::ssize(numbers_); first += numbers_each_) {
    bool has_moved = false;
    for (auto i = first; i < first + numbers_each_; i += kNumbersInAMark)
      has_moved |= differ(numbers_[i], other.numbers_[i], numbers_[i + 1] + other.numbers_[i + 1]);
    moved += has_moved ? 1 : 0;
  }
  const bool is_local = comm.all_reduce(moved, MPI_SUM) <= std::max(kFewTiles, portion_.total / 16);
  return first_beyond(comm, other, [&](std::int64_t i) {
    if (!is_local || i / kNumbersInAMark % 2 != 0) return harmless;
    const std::int64_t plain = i + kNumbersInAMark;
    const double of_all = std::abs(numbers_[plain] - other.numbers_[plain]) / numbers_[plain + 2];
    return std::fmin(harmless, harmless / kSigmas + 4 * kLastDigit + of_all);
  });
}

std::optional<std::int64_t> Marks::first_beyond(
    const comm::Communicator& comm, const Marks& other,
    const std::function<double(std::int64_t)>& harmless) const {
  SBX_ASSERT(numbers_.size() == other.numbers_.size());
  std::int64_t first = portion_.total;
  for (std::int64_t i = 0; i < std::ssize(numbers_); i += kNumbersInAMark) {
    const double most = numbers_[i + 1] + other.numbers_[i + 1] + harmless(i) * numbers_[i + 2];
    if (differ(numbers_[i], other.numbers_[i], most))
      first = std::min(first, portion_.first + i / numbers_each_);
  }
  first = comm.all_reduce(first, MPI_MIN);
  return first < portion_.total ? std::optional(first) : std::nullopt;
}

void Levels::put(Marks& marks, std::size_t tile, std::size_t first, double digits) const {
  constexpr double kWeight = 1.5;
  const double scale = kSigmas * kWeight * std::sqrt(squares) / kRoot;
  const double chance = kSigmas * kWeight / 2 * std::sqrt(noise_squares);
  marks.put(tile, first, {scattered, chance + digits / kRoot * scale, scale});
  marks.put(tile, first + 1, {plain, noise + digits / kRoot * plain, plain / kRoot});
}

}  // namespace sbx::run
