#include "verify/input_tiles.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/checksum.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kValues = Tiling::kNodes;
/// The worst of 1e8 tiles has about twice the round-off of the worst of a form's sums.
constexpr double kLuck = 2;

Field<double> row_of(const TiledInput& input, std::size_t value_bytes, const Portion& portion,
                     std::vector<double>& numbers) {
  const std::string key = fmt::format("{} {} {} {} {}", input.name, input.place, input.numbers,
                                      value_bytes, input.form.order == InputForm::kByRank);
  const auto digest = base::checksum(std::as_bytes(std::span(key)));
  return kept_row(fmt::format("sbx.identity.input.{:016x}", digest), numbers, 2 * portion.first,
                  2 * portion.total);
}

}  // namespace

bool needs_tiles(const InputColumn& column, const InputForm& form) {
  constexpr std::int64_t kFewestTiles = 64;
  const auto value_bytes = Numbers{column.numbers} == Numbers::float64 ? 8 : 4;
  const bool is_drowned =
      Numbers{column.numbers} != Numbers::unknown &&
      std::ranges::any_of(form.norms, [](double norm) { return norm > Magnitudes::kLeastFill; });
  return !form.sums.empty() &&
         form.bytes > value_bytes * (is_drowned ? kFewestTiles : kValues * kFewestTiles);
}

InputTiles::InputTiles(const comm::Communicator& comm, const InputPart& values,
                       const InputOrder& order)
    : comm_(&comm) {
  for_each_real_type(values.numbers, [&]<class T>(T /*type*/, double share) {
    constexpr std::int64_t kBytes = kValues * sizeof(T);
    const Portion portion(comm, (order.form.bytes + kBytes - 1) / kBytes);
    const Magnitudes sizes(comm, [&](const auto& work) {
      order.walk([&](auto offset, auto /*place*/, auto length) {
        for_each_value<T>(values.bytes.subspan(offset, length), work);
      });
    });
    std::vector<Contribution<kTerms>> all;
    const Take take = [&](std::int64_t offset, std::int64_t place, std::int64_t length) {
      place /= sizeof(T);
      for_each_value<T>(values.bytes.subspan(offset, length), [&](double value) {
        if (all.empty() || all.back().thing != place / kValues) all.push_back({place / kValues});
        auto& sums = all.back().sums;
        std::ranges::transform(sums, terms_of(sizes.clamp(value), place++), sums.begin(),
                               std::plus{});
        digest_ += scramble(std::bit_cast<std::uint64_t>(value));
      });
    };
    if (order.form.order == InputForm::kCopies) {
      const std::int64_t first = std::min(portion.first * kBytes, order.form.bytes);
      take(first, first, std::min(portion.count * kBytes, order.form.bytes - first));
    } else {
      order.walk(take);
    }
    readings_.push_back({sizeof(T), share, portion, add_up(comm, portion, all)});
  });
  digest_ = comm.all_reduce(digest_, MPI_SUM);
}

void InputTiles::keep(checkpoint::Checkpointer& checkpointer, const TiledInput& as) const {
  for (const Reading& reading : readings_) {
    std::vector<double> numbers;
    for (const InputTerms& tile : reading.tiles)
      numbers.insert(numbers.end(), {tile[kOfValues], tile[kOfRoots]});
    checkpointer.keep(row_of(as, reading.value_bytes, reading.portion, numbers));
  }
}

// Bytes of unknown type have changed only as much as both readings say. But if they may be floats,
// a change in a few tiles is an edit: the round-off of doubles would not spare all the others.
auto InputTiles::change_since(checkpoint::Checkpointer& checkpointer, const TiledInput& stored,
                              bool may_be_floats) const -> Change {
  Change least{InputChange::kCertain};
  auto as_floats = InputChange::kNone;
  for (const Reading& reading : readings_) {
    std::vector<double> then(2 * reading.tiles.size());
    checkpointer.recall(row_of(stored, reading.value_bytes, reading.portion, then));
    auto [kind, is_local] = change_of(reading, then);
    if (may_be_floats && &reading == &readings_.front() && kind == InputChange::kCertain)
      as_floats = is_local ? kind : InputChange::kAsFloats;
    // The low half of what is read as a double may be a number of its own.
    if (&reading != &readings_.front() && kind == InputChange::kPossible)
      kind = InputChange::kLikely;
    least = {std::min(least.kind, kind), least.is_local || is_local};
  }
  return {std::max(least.kind, as_floats), least.is_local};
}

// The slacks are those of a form. But a quiet tile may have the round-off of the rest, as after a
// transform, so each counts with the mean tile.
auto InputTiles::change_of(const Reading& now, const std::vector<double>& then) const -> Change {
  InputTerms mean{};
  for (const InputTerms& tile : now.tiles) {
    for (const InputTerm term : {kOfSquares, kOfRootSquares})
      mean[term] += tile[term] / static_cast<double>(now.portion.total);
  }
  comm_->start_all_reduce(std::span<double>(mean), MPI_SUM).wait();
  std::array<std::int64_t, 2> counts{};
  auto& [changed, unrounded] = counts;
  for (std::size_t i = 0; i < now.tiles.size(); ++i) {
    const InputTerms& tile = now.tiles[i];
    const double norm = kLuck * std::sqrt(tile[kOfSquares] + mean[kOfSquares]);
    const double root_norm = kLuck * std::sqrt(tile[kOfRootSquares] + mean[kOfRootSquares]);
    const double change = std::abs(tile[kOfValues] - then[2 * i]);
    if (!(change <= kInputShare * norm)) ++changed;
    if (std::abs(tile[kOfRoots] - then[2 * i + 1]) > now.share * root_norm && change > 1e-13 * norm)
      ++unrounded;
  }
  comm_->start_all_reduce(std::span<std::int64_t>(counts), MPI_SUM).wait();
  const auto least = unrounded > 0 ? InputChange::kPossible : InputChange::kNone;
  return {changed > 0 ? InputChange::kCertain : least, 8 * changed < now.portion.total};
}

}  // namespace sbx::run
