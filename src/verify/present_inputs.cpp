#include "verify/present_inputs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "base/serial.hpp"
#include "comm/memo.hpp"
#include "verify/far_fields.hpp"
#include "verify/float_lanes.hpp"
#include "verify/input_forms.hpp"
#include "verify/input_tiles.hpp"

namespace sbx::run {
namespace {

using enum InputChange::Kind;
using Kind = InputChange::Kind;
using Serial = base::Serial<base::Integers::fixed>;

/// An input's first parts have a column each. The rest are joined, in one for each type.
constexpr std::size_t kPlaces = InputColumn::kPlaces;
constexpr std::size_t kTypes = 4;

/// The column of unknown type in which those floats were `found`, with no forms.
InputColumn origin_of(const InputColumn& found) {
  return {static_cast<std::uint8_t>(found.place - kPlaces),
          static_cast<std::uint8_t>(Numbers::unknown)};
}

class Columns {
 public:
  explicit Columns(std::span<const InputPart> parts) {
    for (std::size_t place = 0; const auto& [bytes, numbers] : parts) {
      const auto key = std::min(place++, kPlaces - 1) * kTypes + static_cast<std::size_t>(numbers);
      if (bytes.empty()) continue;
      keys_ |= std::uint64_t{1} << key;
      spans_[key] = bytes;
      if (place < kPlaces) continue;
      joined_[key].insert(joined_[key].end(), bytes.begin(), bytes.end());
      spans_[key] = joined_[key];
    }
  }

  /// Those that any rank has, with no forms yet. Collective.
  [[nodiscard]] std::vector<InputColumn> all(const comm::Communicator& comm) const {
    const std::uint64_t keys = comm.all_reduce(keys_, MPI_BOR);
    std::vector<InputColumn> columns;
    for (std::uint8_t key = 0; key < kPlaces * kTypes; ++key) {
      if ((keys >> key & 1) == 0) continue;
      columns.push_back(
          {static_cast<std::uint8_t>(key / kTypes), static_cast<std::uint8_t>(key % kTypes)});
    }
    return columns;
  }
  /// The column of the floats among the doubles of an `untyped` one, with no forms yet. Collective.
  std::optional<InputColumn> floats_in(const comm::Communicator& comm, const InputColumn& untyped) {
    const auto bytes = spans_[key_of(untyped)];
    const FloatLanes lanes(comm, bytes);
    const InputColumn column{.place = static_cast<std::uint8_t>(untyped.place + kPlaces),
                             .numbers = static_cast<std::uint8_t>(Numbers::float32),
                             .alphabet = 2 * lanes.digest() + (lanes.is_a_guess() ? 1 : 0)};
    spans_[key_of(column)] = joined_[key_of(column)] = lanes.floats_of(bytes);
    return lanes.is_mixed() ? std::optional(column) : std::nullopt;
  }
  /// Collective.
  InputPart values_of(const comm::Communicator& comm, const InputColumn& column) {
    if (column.is_found() && !spans_.contains(key_of(column))) floats_in(comm, origin_of(column));
    return {spans_[key_of(column)], Numbers{column.numbers}};
  }

 private:
  static std::size_t key_of(const InputColumn& column) {
    return column.place * kTypes + column.numbers;
  }

  std::uint64_t keys_ = 0;
  std::map<std::size_t, std::span<const std::byte>> spans_;
  std::map<std::size_t, std::vector<std::byte>> joined_;
};

bool is_untyped(const InputColumn& column) { return Numbers{column.numbers} == Numbers::unknown; }
bool is_real(const InputColumn& column) { return Numbers{column.numbers} >= Numbers::float32; }

std::uint64_t alphabet_of(const comm::Communicator& comm, std::span<const std::byte> bytes) {
  std::array<int, 256> occurs{1};  // Zeros may be padding.
  for (const std::byte one : bytes) occurs.at(std::to_integer<std::size_t>(one)) = 1;
  comm.start_all_reduce(std::span<int>(occurs), MPI_MAX).wait();
  return base::checksum(std::as_bytes(std::span(occurs)));
}

InputSummary summarise(const comm::Communicator& comm, const std::string& name,
                       std::span<const InputPart> parts, const Part* array) {
  Columns columns(parts);
  InputSummary summary{name, columns.all(comm), {take_ranges(comm, parts, Numbers::float32)}};
  for (const InputColumn& column : std::vector(summary.columns)) {
    const auto floats = is_untyped(column) ? columns.floats_in(comm, column) : std::nullopt;
    if (floats) summary.columns.push_back(*floats);
  }
  for (InputColumn& column : summary.columns) {
    const InputPart values = columns.values_of(comm, column);
    const std::uint64_t size = values.bytes.size();
    column.sizes =
        comm.all_reduce(base::checksum(std::as_bytes(std::span(&size, 1)), comm.rank()), MPI_BXOR);
    column.forms = take_forms(comm, values, array);
    const bool is_shared =
        std::ranges::count(column.forms, InputForm::kCopies, &InputForm::order) > 0;
    const bool is_map = array != nullptr && column.forms.front().bytes >= volume(array->grid);
    if (!is_real(column) && (is_shared || is_map))
      column.alphabet = alphabet_of(comm, values.bytes);
  }
  if (std::ranges::any_of(summary.columns, is_untyped))
    summary.ranges.push_back(take_ranges(comm, parts, Numbers::float64));
  return summary;
}

/// For two forms of one size, as if their order were known to be the same.
Kind change_of(const InputForm& then, const InputForm& now, const InputColumn& column) {
  if (then.digest == now.digest) return kNone;
  const std::size_t count = now.sums.size();
  if (then.sums.size() != count || then.root_sums.size() != count) return kCertain;
  const auto agree = [&](auto sums, auto slack, std::size_t first, std::size_t end) {
    for (std::size_t i = first; i < end; ++i) {
      if (!(std::abs((then.*sums)[i] - (now.*sums)[i]) <= (now.*slack)[i])) return false;
    }
    return first < end;
  };
  const auto are_near = [&](std::size_t first, std::size_t end) {
    return agree(&InputForm::sums, &InputForm::slack, first, end);
  };
  const auto are_rounded = [&](std::size_t first, std::size_t end) {
    return agree(&InputForm::root_sums, &InputForm::root_slack, first, end) ||
           agree(&InputForm::sums, &InputForm::zero_slack, first, end);
  };
  if (is_untyped(column)) {
    const std::size_t floats = std::min(now.bytes / sizeof(float), InputForm::kSums);
    if (now.bytes % sizeof(float) == 0 && are_near(0, floats)) return kPossible;
    if (now.bytes % sizeof(double) != 0 || !are_near(floats, count)) return kCertain;
    // The low half of what is read as a double may be a number of its own.
    if (now.may_be_floats) return kAsFloats;
    return are_rounded(floats, count) ? kPossible : kLikely;
  }
  if (!are_near(0, count)) return kCertain;
  return are_rounded(0, count) ? kNone : kPossible;
}

bool have_one_norm(const InputForm& then, const InputForm& now) {
  for (std::size_t i = 0; i < std::min(then.norms.size(), now.norms.size()); ++i) {
    if (std::abs(then.norms[i] - now.norms[i]) <= kInputShare * now.norms[i]) return true;
  }
  return now.norms.empty();
}

const InputForm* form_of(const InputColumn* column, InputForm::Order order) {
  if (column == nullptr) return nullptr;
  const auto found = std::ranges::find(column->forms, order, &InputForm::order);
  return found != column->forms.end() ? &*found : nullptr;
}

const InputColumn* column_like(const InputColumn& column, const InputSummary& input) {
  const auto found = std::ranges::find_if(input.columns, [&](const InputColumn& other) {
    return other.place == column.place && other.numbers == column.numbers;
  });
  return found != input.columns.end() ? &*found : nullptr;
}

/// Whether both ends of each of `some` lie in one of the `others`, or at 0.
bool lie_within(std::span<const ValueRange> some, std::span<const ValueRange> others) {
  if (some.empty()) return true;
  const double slack = kInputShare * std::max(-some.front().low, some.back().high);
  const auto is_known = [&](double value) {
    return std::abs(value) <= slack || std::ranges::any_of(others, [&](const ValueRange& range) {
             return value >= range.low - slack && value <= range.high + slack;
           });
  };
  return std::ranges::all_of(
      some, [&](const ValueRange& range) { return is_known(range.low) && is_known(range.high); });
}

/// Of the lengths, areas and volumes of equal boxes, with a node more or less, or with ghost cells.
std::vector<double> ratios_of_boxes(std::span<const std::int64_t> then,
                                    std::span<const std::int64_t> now) {
  std::vector<double> all;
  for (const double more : {-1, 0, 1, 2, 4, 8}) {
    std::vector<double> ratios{1};
    for (std::size_t axis = 0; axis < std::min(then.size(), now.size()); ++axis) {
      if (then[axis] == 0 || now[axis] == 0) continue;
      const double ratio =
          (static_cast<double>(now[axis]) + more) / (static_cast<double>(then[axis]) + more);
      for (std::size_t i = 0, count = ratios.size(); i < count && std::isnormal(ratio); ++i)
        ratios.push_back(ratio * ratios[i]);
    }
    all.insert(all.end(), ratios.begin(), ratios.end());
  }
  return all;
}

/// A short list has a sum for each number.
bool is_scaled(const InputForm& then, const InputForm& now, std::span<const double> ratios) {
  if (now.sums.size() >= InputForm::kSums || then.sums.size() != now.sums.size()) return false;
  return std::ranges::equal(then.sums, now.sums, [&](double before, double after) {
    const auto is_near = [=](double value) {
      return std::abs(after - value) <= kInputShare * std::abs(after);
    };
    return std::ranges::any_of(
        ratios, [&](double ratio) { return is_near(before * ratio) || is_near(before / ratio); });
  });
}

/// Compares one input.
struct Comparer {
  const comm::Communicator* comm;
  const InputSummary* then;
  const InputSummary* now;
  const PresentInputs::Reader* read;
  bool has_other_end;
  std::int64_t steps_done;
  std::span<const double> ratios;  ///< See `ratios_of_boxes`.

  [[nodiscard]] Kind on_the_same_boxes() const {
    Kind change = kNone;
    for (const InputColumn& old : then->columns) {
      if (!old.is_found() && column_like(old, *now) == nullptr)
        change = has_other_end ? kPossible : kCertain;
    }
    for (const InputColumn& column : now->columns)
      change = std::max(change, column.is_found() ? of_found(column) : by_rank(column));
    return change;
  }

  [[nodiscard]] Kind by_rank(const InputColumn& column) const {
    const InputColumn* old = column_like(column, *then);
    const InputForm* form = form_of(old, InputForm::kByRank);
    return form != nullptr && old->sizes == column.sizes
               ? change_of(*form, column.forms.front(), column)
               : of_resized(old, column);
  }

  // Round-off in a double gives its low half other bits, so a guess of the lanes seldom survives
  // it, unless it is slight.
  [[nodiscard]] Kind of_found(const InputColumn& floats) const {
    const InputColumn* old = column_like(floats, *then);
    if (old == nullptr || old->alphabet / 2 != floats.alphabet / 2 || old->sizes != floats.sizes ||
        by_rank(floats) != kCertain)
      return kNone;
    const bool is_a_guess = old->alphabet % 2 != 0;
    return !is_a_guess || by_rank(*column_like(origin_of(floats), *now)) >= kLikely ? kAsFloats
                                                                                    : kNone;
  }

  [[nodiscard]] Kind on_other_boxes() const {
    bool is_proven = std::ranges::count(then->columns, false, &InputColumn::is_found) ==
                     std::ranges::count(now->columns, false, &InputColumn::is_found);
    Kind change = kNone;
    for (const InputColumn& column : now->columns) {
      if (column.is_found()) continue;
      const InputColumn* old = column_like(column, *then);
      auto found = by_forms(old, column);
      if (!found && has_grown(old, column)) found = of_resized(old, column);
      is_proven &= found == kNone;
      change = std::max(change, found.value_or(kNone));
    }
    // Equal ranges prove nothing: an edit may keep within them.
    return is_proven ? change : std::max(change, has_same_ranges() ? kPossible : kLikely);
  }

  [[nodiscard]] bool has_grown(const InputColumn* old, const InputColumn& column) const {
    const InputForm* before = form_of(old, InputForm::kCopies);
    const InputForm* after = form_of(&column, InputForm::kCopies);
    return has_other_end && before != nullptr && after != nullptr && before->bytes > 0 &&
           before->bytes < after->bytes;
  }

  // A table with an entry for each step grows with the run.
  [[nodiscard]] Kind of_resized(const InputColumn* old, const InputColumn& column) const {
    if (!has_other_end) return kCertain;
    if (!has_grown(old, column)) return kPossible;
    const InputForm& before = *form_of(old, InputForm::kCopies);
    if (before.bytes < steps_done) return kPossible;
    Columns columns((*read)());
    const InputForm start = take_copies_form(*comm, columns.values_of(*comm, column), before.bytes);
    return std::min(change_of(before, start, column), kPossible);
  }

  /// None if no order is known to be that of both.
  [[nodiscard]] std::optional<Kind> by_forms(const InputColumn* old,
                                             const InputColumn& column) const {
    if (old == nullptr) return {};
    std::optional<Kind> worst;
    std::optional<bool> has_same_norm;
    for (const InputForm& before : old->forms) {
      for (const InputForm& after : column.forms) {
        const auto [surer, order] = std::minmax(before.order, after.order);
        if (before.bytes != after.bytes || (surer == InputForm::kByRank && order != surer))
          continue;
        Kind change = change_of(before, after, column);
        if (change == kNone) return kNone;
        // The ranks' lists in a row are the same only if the boxes follow each other, as slabs do.
        if (order == InputForm::kByRank) continue;
        has_same_norm = has_same_norm.value_or(false) || have_one_norm(before, after);
        if (order == InputForm::kMaybe) continue;
        // Whole numbers may be a box's sizes or indices. Reals may lie in an order of their own.
        if (!is_real(column)) change = std::min(change, kLikely);
        if (order == InputForm::kCopies && is_scaled(before, after, ratios))
          change = std::min(change, kScaled);
        if (order == InputForm::kByNode && have_one_norm(before, after) && has_same_ranges())
          change = kPossible;
        worst = std::max(worst.value_or(kNone), change);
      }
    }
    if (worst) return worst;
    if (old->alphabet != 0 && column.alphabet != 0 && old->alphabet != column.alphabet) {
      const bool is_shared = form_of(old, InputForm::kCopies) != nullptr &&
                             form_of(&column, InputForm::kCopies) != nullptr;
      return is_shared && !is_untyped(column) ? kLikely : kPossible;
    }
    return has_same_norm.value_or(true) ? std::nullopt : std::optional(kLikely);
  }

  [[nodiscard]] bool has_same_ranges() const {
    const bool may_have_more = std::ranges::any_of(now->columns, [&](const InputColumn& column) {
      const InputColumn* old = column_like(column, *then);
      return has_grown(old, column) && form_of(old, InputForm::kCopies)->digest != 0;
    });
    for (std::size_t i = 0; i < std::min(then->ranges.size(), now->ranges.size()); ++i) {
      if (lie_within(then->ranges[i], now->ranges[i]) &&
          (may_have_more || lie_within(now->ranges[i], then->ranges[i])))
        return true;
    }
    return false;
  }
};

const Part* largest_array(State& state) {
  const Part* largest = nullptr;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    if (!part.indices && volume(part.grid) > (largest != nullptr ? volume(largest->grid) : 0))
      largest = &part;
  }
  return largest;
}

std::vector<std::int64_t> common_extents(const comm::Communicator& comm, const Part& array) {
  const auto [x, y, z] = array.box.extent;
  std::array most{x, y, z, -x, -y, -z};
  comm.start_all_reduce(std::span<std::int64_t>(most), MPI_MAX).wait();
  std::vector<std::int64_t> extents(3);
  for (std::size_t axis = 0; axis < 3; ++axis)
    extents[axis] = most.at(axis) == -most.at(axis + 3) ? most.at(axis) : 0;
  return extents;
}

std::string text_of(Kind kind, const std::string& input) {
  constexpr std::array kHow{"",
                            "has another size or order, or slightly other values",
                            "has other values on these ranks",
                            "has other values, if its bytes are of the type float",
                            "has changed as the size of the boxes has",
                            "has other values"};
  return fmt::format("the input {} {}", input, kHow.at(kind));
}

bool is_of(const TiledInput& tiled, const std::string& name, const InputColumn& column) {
  return tiled.name == name && tiled.place == column.place && tiled.numbers == column.numbers;
}

bool has_form(const InputColumn& column, const InputForm& form) {
  return std::ranges::any_of(column.forms, [&](const InputForm& one) {
    return one.bytes == form.bytes && one.digest == form.digest;
  });
}

/// The surest of those that hold on any boxes. An edit on one rank would take away one in which
/// ranks share values, so that by rank follows it.
std::vector<std::size_t> forms_to_tile(const InputColumn& column) {
  for (const auto order : {InputForm::kByNode, InputForm::kCopies, InputForm::kMaybe}) {
    const InputForm* form = form_of(&column, order);
    if (form == nullptr) continue;
    const std::size_t number = form - column.forms.data();
    if (form->bytes == column.forms.front().bytes) return {number};
    return {number, 0};
  }
  return {0};
}

/// The real types of which a column may hold structs. A short list with a type has a sum for each
/// value, and a field has one value a node.
std::vector<Numbers> types_of_fields(const InputColumn& column, const Part* array) {
  std::vector<Numbers> types;
  if (column.is_found()) return types;
  const InputForm* by_node = form_of(&column, InputForm::kByNode);
  const InputForm* copies = form_of(&column, InputForm::kCopies);
  const std::int64_t bytes = (copies != nullptr ? *copies : column.forms.front()).bytes;
  for_each_real_type(Numbers{column.numbers}, [&]<class T>(T /*type*/, double /*share*/) {
    constexpr std::int64_t kSize = sizeof(T);
    constexpr std::int64_t kShortList = 4 * InputForm::kSums * kSize;
    if (array != nullptr &&
        (by_node != nullptr ? by_node->bytes : bytes) == kSize * volume(array->grid))
      return;
    const bool has_structs =
        is_untyped(column) ? bytes % kSize == 0 && bytes > kSize &&
                                 (kSize == sizeof(float) || !column.forms.front().may_be_floats)
                           : by_node == nullptr && bytes > kShortList;
    if (has_structs)
      types.push_back(kSize == sizeof(float) ? Numbers{column.numbers} : Numbers::float64);
  });
  return types;
}

/// Also those that a store does not keep.
void for_each_field(InputSummaries& summaries, const auto& each) {
  each(summaries);
  each(summaries.extents);
  for (InputSummary& input : summaries.inputs) {
    for (InputColumn& column : input.columns) {
      for (InputForm& form : column.forms) {
        for (auto* slack : {&form.slack, &form.root_slack, &form.zero_slack}) each(*slack);
        each(form.may_be_floats);
      }
    }
  }
}

}  // namespace

PresentInputs::PresentInputs(const comm::Communicator& comm, State& state,
                             std::map<std::string, Reader> readers, bool is_declared,
                             std::int64_t last_step)
    : comm_(&comm), readers_(std::move(readers)), state_(&state) {
  const Part* array = largest_array(state);
  std::uint64_t digest = 0;
  const auto add = [&](const auto&... values) {
    ((digest = base::checksum(Serial::to_bytes(values), digest)), ...);
  };
  add(state.layout(), is_declared, last_step);
  if (array != nullptr) add(array->grid, array->box, array->halo.before, array->halo.after);
  for (const auto& [name, read] : readers_) {
    add(name);
    for (const auto& [bytes, numbers] : read())
      add(static_cast<int>(numbers), base::checksum(bytes));
  }
  const auto take = [&] {
    InputSummaries all{is_declared, comm.all_reduce(state.layout(), MPI_BXOR), last_step};
    if (array != nullptr) all.extents = common_extents(comm, *array);
    for (const auto& [name, read] : readers_)
      all.inputs.push_back(summarise(comm, name, read(), array));
    summaries_ = std::move(all);
    std::vector<std::byte> bytes;
    base::ByteWriter out(bytes);
    for_each_field(summaries_, [&](const auto& field) { Serial::write(out, field); });
    return bytes;
  };
  const auto bytes = comm::recall_or_take(comm, "inputs", digest, take);
  base::ByteReader in(bytes, "summary of the inputs");
  for_each_field(summaries_, [&](auto& field) { Serial::read(in, field); });
}

InputChange PresentInputs::change_since(const InputSummaries& stored,
                                        std::int64_t steps_done) const {
  InputChange worst;
  if (stored.is_declared && !std::ranges::equal(stored.inputs, summaries_.inputs, {},
                                                &InputSummary::name, &InputSummary::name))
    worst = {kPossible, "it has declared other inputs than the store has"};
  const bool has_other_end = summaries_.last_step == 0 || summaries_.last_step != stored.last_step;
  const auto ratios = ratios_of_boxes(stored.extents, summaries_.extents);
  std::vector<int> kinds;
  for (const InputSummary& input : summaries_.inputs) {
    int& own = kinds.emplace_back(kNone);
    const auto old = std::ranges::find(stored.inputs, input.name, &InputSummary::name);
    if (old == stored.inputs.end()) continue;
    const Comparer comparer{comm_,         &*old,      &input, &readers_.at(input.name),
                            has_other_end, steps_done, ratios};
    own =
        stored.boxes == summaries_.boxes ? comparer.on_the_same_boxes() : comparer.on_other_boxes();
  }
  // The ranks' sums may differ in their last digits.
  if (!kinds.empty()) comm_->start_all_reduce(std::span(kinds), MPI_MAX).wait();
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    const InputSummary& input = summaries_.inputs[i];
    const auto kind = static_cast<Kind>(kinds[i]);
    if (kind > worst.kind) worst = {kind, text_of(kind, input.name)};
  }
  return worst;
}

// A form is taken to be in the stored order if its few sums are near, or nearly all its tiles. On
// other boxes the values may still lie in one of their own, and then they are the same ones.
std::optional<Kind> PresentInputs::change_of_tiles(checkpoint::Checkpointer& checkpointer,
                                                   const TiledInput& then,
                                                   const InputColumn& column) const {
  if (has_form(column, then.form)) return kNone;
  Columns columns(readers_.at(then.name)());
  const InputPart values = columns.values_of(*comm_, column);
  const auto orders = orders_of(*comm_, values, largest_array(*state_));
  std::optional<Kind> least;
  for (std::size_t i = 0; i < orders.size() && least != kNone; ++i) {
    const InputForm& now = column.forms.at(i);
    const auto [surer, order] = std::minmax(then.form.order, now.order);
    if (now.bytes != then.form.bytes || (surer == InputForm::kByRank && order != surer)) continue;
    const bool is_near = comm_->all(change_of(then.form, now, column) != kCertain);
    if (!is_near && (order == InputForm::kByRank || order == InputForm::kMaybe)) continue;
    const InputTiles tiles(*comm_, values, orders[i]);
    auto [kind, is_local] = tiles.change_since(checkpointer, then, now.may_be_floats);
    if (!is_near && !is_local) continue;
    if (then.boxes != summaries_.boxes) {
      if (order == InputForm::kByRank || order == InputForm::kMaybe) kind = std::min(kind, kLikely);
      if (tiles.digest() == then.values) kind = std::min(kind, kPossible);
    }
    if (column.is_found()) kind = std::min(kind, kAsFloats);
    least = std::min(least.value_or(kind), kind);
  }
  return least;
}

InputChange PresentInputs::change_in_tiles(checkpoint::Checkpointer& checkpointer,
                                           const std::vector<TiledInput>& stored) const {
  InputChange worst;
  for (const InputSummary& input : summaries_.inputs) {
    for (const InputColumn& column : input.columns) {
      std::optional<Kind> kind;
      for (const TiledInput& then : stored) {
        if (!kind && is_of(then, input.name, column))
          kind = change_of_tiles(checkpointer, then, column);
      }
      if (kind > worst.kind) worst = {kind.value(), text_of(kind.value(), input.name)};
    }
  }
  return worst;
}

void PresentInputs::keep_tiles(checkpoint::Checkpointer& checkpointer,
                               std::vector<TiledInput>& stored) const {
  std::vector<TiledInput> all;
  for (const InputSummary& input : summaries_.inputs) {
    for (const InputColumn& column : input.columns) {
      for (const std::size_t number : forms_to_tile(column)) {
        const InputForm& form = column.forms[number];
        const auto then = std::ranges::find_if(stored, [&](const TiledInput& one) {
          return is_of(one, input.name, column) && one.form.digest == form.digest &&
                 one.form.bytes == form.bytes &&
                 (one.form.order == InputForm::kByRank) == (number == 0);
        });
        if (then != stored.end()) all.push_back(*then);
        const bool is_a_guess = column.is_found() && column.alphabet % 2 != 0;
        if (then != stored.end() || is_a_guess || !needs_tiles(column, form)) continue;
        Columns columns(readers_.at(input.name)());
        const InputPart values = columns.values_of(*comm_, column);
        const InputTiles tiles(*comm_, values,
                               orders_of(*comm_, values, largest_array(*state_)).at(number));
        all.push_back(
            {input.name, column.place, column.numbers, form, summaries_.boxes, tiles.digest()});
        tiles.keep(checkpointer, all.back());
      }
    }
  }
  stored = std::move(all);
}

// On other boxes, only the fields of structs that belong to the nodes are known to keep their ends.
InputChange PresentInputs::change_in_fields(const std::vector<StructuredInput>& stored) const {
  InputChange worst;
  for (const StructuredInput& then : stored) {
    const auto input = std::ranges::find(summaries_.inputs, then.name, &InputSummary::name);
    const InputColumn* column =
        input != summaries_.inputs.end() ? column_like(then.column, *input) : nullptr;
    if (column == nullptr) continue;
    const bool in_same_places =
        then.boxes == summaries_.boxes && then.column.sizes == column->sizes;
    bool is_comparable = in_same_places;
    bool is_same = false;
    for (const InputForm& form : then.column.forms) {
      is_same |= has_form(*column, form);
      for (const InputForm& now : column->forms) {
        const auto [surer, order] = std::minmax(form.order, now.order);
        is_comparable |=
            surer > InputForm::kByRank && order >= InputForm::kByNode && form.bytes == now.bytes;
      }
    }
    if (is_same || !is_comparable) continue;
    const Kind kind = is_untyped(*column) || !in_same_places ? kAsFloats : kCertain;
    for (const FarFields& fields : then.readings) {
      Columns columns(readers_.at(then.name)());
      const InputPart values{columns.values_of(*comm_, *column).bytes, Numbers{fields.numbers}};
      if (kind > worst.kind && has_edited_field(*comm_, values, fields, in_same_places))
        worst = {kind, text_of(kCertain, then.name) + " in a field of its structs"};
    }
  }
  return worst;
}

void PresentInputs::seek_fields(std::vector<StructuredInput>& stored) const {
  for (const InputSummary& input : summaries_.inputs) {
    for (const InputColumn& column : input.columns) {
      if (column.is_found() || std::ranges::any_of(stored, [&](const StructuredInput& one) {
            return one.name == input.name && column_like(one.column, input) == &column;
          }))
        continue;
      StructuredInput& found =
          stored.emplace_back(StructuredInput{input.name, column, summaries_.boxes});
      for (const Numbers type : types_of_fields(column, largest_array(*state_))) {
        Columns columns(readers_.at(input.name)());
        auto fields = find_far_fields(*comm_, {columns.values_of(*comm_, column).bytes, type});
        if (!fields.list.empty()) found.readings.push_back(std::move(fields));
      }
      for (InputForm& form : found.column.forms) form = {form.order, form.bytes, form.digest};
      if (found.readings.empty()) found.column.forms.clear();
    }
  }
}

}  // namespace sbx::run
