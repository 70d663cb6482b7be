#include "record/state.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/checksum.hpp"
#include "base/serial.hpp"
#include "record/nodes.hpp"

namespace sbx::run {
namespace {

template <class T>
double sum_of_squares(std::span<T> values) {
  constexpr std::size_t kLanes = 16;
  std::array<double, kLanes> sums{};
  const std::size_t whole = values.size() / kLanes * kLanes;
  with_wide_vectors([&sums, values, whole] {
    std::array<double, kLanes> own{};
    for (std::size_t i = 0; i < whole; i += kLanes) {
      for (std::size_t lane = 0; lane < kLanes; ++lane)
        own[lane] += double{values[i + lane]} * values[i + lane];
    }
    sums = own;
  });
  for (const double value : values.subspan(whole)) sums[0] += value * value;
  return std::reduce(sums.begin(), sums.end());
}

/// NaN counts as infinite.
template <class T>
T largest_of(std::span<T> values) {
  using Bits = std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>;
  Bits highest = 0;
  with_wide_vectors([&highest, values] {
    Bits own = 0;
    for (const T value : values) own = std::max(own, std::bit_cast<Bits>(std::abs(value)));
    highest = own;
  });
  return std::bit_cast<T>(std::min(highest, std::bit_cast<Bits>(static_cast<T>(INFINITY))));
}

/// The first of the `arrays` that has some of this memory, apart from `except`.
std::optional<std::size_t> array_in(std::span<const std::span<std::byte>> arrays,
                                    std::span<const std::byte> bytes,
                                    std::optional<std::size_t> except = {}) {
  for (std::size_t array = 0; array < arrays.size() && !bytes.empty(); ++array) {
    const auto own = arrays[array];
    if (array != except && !own.empty() && std::less<>()(own.data(), bytes.data() + bytes.size()) &&
        std::less<>()(bytes.data(), own.data() + own.size())) {
      return array;
    }
  }
  return {};
}

/// Calls `work(bytes)` for each row of the part's box, where the array lies in `memory`.
template <class Work>
void for_each_row(const Part& part, std::span<std::byte> memory, const Work& work) {
  const auto rows = [&]<class T>(const Array<T>& /*array*/) {
    checkpoint::for_each_inner_row(
        std::span(reinterpret_cast<T*>(memory.data()), memory.size() / sizeof(T)), part.box.extent,
        part.halo, [&](auto row) { work(std::as_writable_bytes(row)); });
  };
  std::visit(rows, part.array);
}

/// Calls `work(values, part, array)` in place, for each array that is not constant. One with a halo
/// comes row by row, and `part` then has that row for its box.
template <class Work>
void for_each_stretch(std::span<Part> parts, const Work& work) {
  for (std::size_t array = 0; array < parts.size(); ++array) {
    Part& part = parts[array];
    const auto walk = [&]<class T>(Array<T>& values) {
      values.relocate();
      if (part.halo == Halo{}) return work(std::span<T>(values), part, array);
      const Box& box = part.box;
      Part line{
          .item = {}, .array = {}, .grid = part.grid, .box = {box.origin, {1, 1, box.extent[2]}}};
      std::int64_t rows = 0;
      checkpoint::for_each_inner_row(std::span<T>(values), box.extent, part.halo, [&](auto row) {
        line.box.origin[0] = box.origin[0] + rows / box.extent[1];
        line.box.origin[1] = box.origin[1] + rows++ % box.extent[1];
        work(row, line, array);
      });
    };
    if (!part.constant) std::visit(walk, part.array);
  }
}

/// Calls `work(bytes)` for each stretch of ghost cells.
template <class Work>
void for_each_ghosts(const Part& part, std::span<std::byte> memory, const Work& work) {
  if (part.halo == Halo{} || volume(part.box.extent) == 0) return;
  std::byte* next = memory.data();
  for_each_row(part, memory, [&](std::span<std::byte> row) {
    work(std::span(next, row.data()));
    next = row.data() + row.size();
  });
  work(std::span(next, memory.data() + memory.size()));
}

// They are compared as numbers, since a step may turn a wall's 0 into -0.
template <class T>
void invalidate_changed(std::span<std::byte> ghosts, const std::byte* first) {
  const T stale = erased_ghost();
  const std::span values(reinterpret_cast<T*>(ghosts.data()), ghosts.size() / sizeof(T));
  std::transform(values.begin(), values.end(), reinterpret_cast<const T*>(first), values.begin(),
                 [=](T now, T then) { return now == then ? now : stale; });
}

}  // namespace

// Arithmetic passes a NaN's payload on, and so does a conversion between float and double.
float erased_ghost() { return std::bit_cast<float>(0x7fe5b3a1); }

bool is_erased_ghost(double value) {
  const auto unsigned_bits = [](float nan) { return std::bit_cast<std::uint32_t>(nan) << 1; };
  return std::isnan(value) &&
         unsigned_bits(static_cast<float>(value)) == unsigned_bits(erased_ghost());
}

void State::add(Part part) {
  part.number = parts_.size();
  parts_.push_back(std::move(part));
  arrange(Order::by_name);
}

void State::arrange(Order order) {
  std::ranges::sort(parts_, {}, [=](const Part& part) {
    return std::pair(order == Order::by_name ? std::string_view(part.item) : "", part.number);
  });
}

std::span<std::byte> State::memory(std::size_t array) {
  const auto locate = []<class T>(Array<T>& values) {
    values.relocate();
    return std::as_writable_bytes(std::span<T>(values));
  };
  return std::visit(locate, parts_[array].array);
}

std::vector<std::byte> State::ghosts(std::size_t array) {
  std::vector<std::byte> all;
  for_each_ghosts(parts_[array], memory(array),
                  [&](auto some) { all.insert(all.end(), some.begin(), some.end()); });
  return all;
}

std::vector<std::vector<std::byte>> State::ghosts() {
  std::vector<std::vector<std::byte>> all(size());
  for (std::size_t array = 0; array < size(); ++array) all[array] = ghosts(array);
  return all;
}

void State::set_ghosts(std::size_t array, std::span<const std::byte> ghosts) {
  base::ByteReader in(ghosts, "ghost cells");
  for_each_ghosts(parts_[array], memory(array),
                  [&](auto some) { std::ranges::copy(in.get_bytes(some.size()), some.begin()); });
}

void State::note_first_ghosts() {
  if (!has_halo() || first_ghosts_.size() == size()) return;
  first_ghosts_.resize(size());
  for (std::size_t array = 0; array < size(); ++array)
    first_ghosts_[parts_[array].number] = ghosts(array);
}

void State::erase_changed_ghosts() {
  if (!has_halo()) return;
  note_first_ghosts();
  for (std::size_t array = 0; array < size(); ++array) {
    const Part& part = parts_[array];
    const bool is_float = std::holds_alternative<Array<float>>(part.array);
    const std::byte* next = first_ghosts_[part.number].data();
    for_each_ghosts(part, memory(array), [&](std::span<std::byte> some) {
      is_float ? invalidate_changed<float>(some, next) : invalidate_changed<double>(some, next);
      next += some.size();
    });
  }
}

void State::require_no_stale_ghosts() {
  if (!has_halo()) return;
  for (std::size_t array = 0; array < size(); ++array) {
    if (!visit(array, [](auto values) { return std::ranges::any_of(values, is_erased_ghost); }))
      continue;
    throw Error(Exit::bad_input,
                fmt::format("{} has been worked out from ghost cells that were filled before the "
                            "step, which a lossy run and a resume on other boxes do not keep. Fill "
                            "them in every step, before it reads them",
                            parts_[array].item));
  }
}

bool State::has_halo() const {
  return std::ranges::any_of(parts_, [](const Part& part) { return part.halo != Halo{}; });
}

std::shared_ptr<void> State::hold(std::size_t array) {
  return std::visit([](const auto& values) { return values.hold(); }, parts_[array].array);
}

std::vector<std::span<std::byte>> State::memories() {
  std::vector<std::span<std::byte>> all;
  for (std::size_t array = 0; array < size(); ++array) all.push_back(memory(array));
  return all;
}

std::string State::why_entangled() {
  const auto all = memories();
  for (std::size_t array = 0; array < size(); ++array) {
    const auto other = array_in(all, all[array], array);
    if (!other) continue;
    const std::string& first = parts_[array].item;
    const std::string& second = parts_[*other].item;
    return fmt::format(
        "{} share memory, so sbx cannot give each its own values. Make one a copy of the other",
        first == second ? "the two levels of " + first
                        : fmt::format("the protected arrays {} and {}", first, second));
  }
  return {};
}

void State::set_zero() {
  for_each_stretch(parts_, [](auto values, const auto&...) { std::ranges::fill(values, 0); });
}

void State::scale(double factor) {
  if (factor == 1) return;
  for_each_stretch(parts_, [=]<class T>(std::span<T> values, const auto&...) {
    with_wide_vectors([=] {
      for (T& value : values) value = static_cast<T>(value * factor);
    });
  });
}

void State::add_white(std::span<const double> sizes, std::uint64_t seed) {
  for_each_stretch(parts_, [&]<class T>(std::span<T> values, const Part& part, std::size_t array) {
    if (sizes[array] == 0) return;
    const double unit = sizes[array] * 0x1p-63;
    for_each_node(values, part, (seed << 32) + array,
                  [=](T& value, std::uint64_t bits, std::int64_t /*node*/) {
                    value = static_cast<T>(
                        value + unit * static_cast<double>(static_cast<std::int64_t>(bits)));
                  });
  });
}

std::int64_t State::bytes() {
  std::int64_t bytes = 0;
  for_each_stretch(
      parts_, [&](auto values, const auto&...) { bytes += std::ssize(std::as_bytes(values)); });
  return bytes;
}

// Rows are too short for the hash's full speed, so they are joined in the cache.
std::uint64_t State::digest(std::size_t array) {
  constexpr std::size_t kBatchBytes = 16'384;
  if (parts_[array].halo == Halo{}) return base::checksum(memory(array));
  std::uint64_t digest = 0;
  std::vector<std::byte> batch;
  batch.reserve(2 * kBatchBytes);
  for_each_row(parts_[array], memory(array), [&](std::span<std::byte> row) {
    batch.insert(batch.end(), row.begin(), row.end());
    if (batch.size() < kBatchBytes) return;
    digest = base::checksum(batch, digest);
    batch.clear();
  });
  return base::checksum(batch, digest);
}

std::vector<std::uint64_t> State::digests() {
  std::vector<std::uint64_t> all;
  for (std::size_t array = 0; array < size(); ++array) all.push_back(digest(array));
  return all;
}

std::uint64_t State::digest_of(std::span<const std::uint64_t> digests) {
  return base::checksum(std::as_bytes(digests));
}

std::uint64_t State::layout() const {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put(comm_->size());
  out.put(comm_->rank());
  for (const Part& part : parts_) base::Serial<base::Integers::fixed>::write(out, part.box);
  return base::checksum(bytes);
}

void State::load(std::span<const std::byte> saved) {
  base::ByteReader in(saved, "test state");
  for_each([&](auto values, std::size_t /*array*/) {
    const auto bytes = std::as_writable_bytes(values);
    std::ranges::copy(in.get_bytes(bytes.size()), bytes.begin());
  });
}

Sketch State::sketch() {
  std::vector<double> sums(size() * Sketch::kSums);
  for (std::size_t array = 0; array < size(); ++array) {
    std::array<double, 2 * Sketch::kSums> signed_sums{};
    visit(array, [&](auto values) {
      for_each_node(values, parts_[array], 0,
                    [&](double value, std::uint64_t bits, std::int64_t /*node*/) {
                      signed_sums[bits % signed_sums.size()] += value;
                    });
    });
    for (std::size_t i = 0; i < Sketch::kSums; ++i) {
      sums[array * Sketch::kSums + i] = signed_sums[i] - signed_sums[Sketch::kSums + i];
    }
  }
  comm_->start_all_reduce(std::span(sums), MPI_SUM).wait();
  return Sketch(std::move(sums));
}

std::vector<double> State::largest() {
  std::vector<double> largest(size());
  for_each_stretch(parts_, [&](auto values, const Part& /*part*/, std::size_t array) {
    largest[array] = std::max<double>(largest[array], largest_of(values));
  });
  comm_->start_all_reduce(std::span(largest), MPI_MAX).wait();
  return largest;
}

bool State::at_rest() { return std::ranges::count(largest(), 0) == std::ssize(parts_); }

auto State::loudness_at_faces(std::span<const double> shares, std::span<const double> sizes)
    -> Faces {
  constexpr std::int64_t kPlanes = 2;
  std::array<double, 7> means{};
  for_each([&]<class T>(std::span<T> values, std::size_t array) {
    const Part& part = parts_[array];
    const auto add_mean = [&](double& mean, const Box& region) {
      Box mine = intersect(region, part.box);
      if (volume(mine.extent) == 0) return;
      for (std::size_t axis = 0; axis < 3; ++axis) mine.origin[axis] -= part.box.origin[axis];
      const auto view =
          View<T>{values.data(), part.box.extent, dense_strides(part.box.extent)}.part(mine);
      double squares = 0;
      for (std::int64_t row = 0; row < mine.extent[0] * mine.extent[1]; ++row) {
        squares += sum_of_squares(
            std::span(view.row(row / mine.extent[1], row % mine.extent[1]), mine.extent[2]));
      }
      mean += squares / sizes[array] / sizes[array] / static_cast<double>(volume(region.extent));
    };
    if (shares[array] == 0 || part.indices) return;
    add_mean(means.back(), {{}, part.grid});
    for (std::size_t face = 0; face + 1 < means.size(); ++face) {
      const std::size_t axis = face / 2;
      Box planes{{}, part.grid};
      planes.extent[axis] = kPlanes;
      planes.origin[axis] = face % 2 == 0 ? 0 : part.grid[axis] - kPlanes;
      if (part.grid[axis] > 4 * kPlanes) add_mean(means[face], planes);
    }
  });
  comm_->start_all_reduce(std::span<double>(means), MPI_SUM).wait();
  Faces faces{};
  std::ranges::transform(std::span(means).first(faces.size()), faces.begin(),
                         [&](double mean) { return mean / means.back(); });
  return faces;
}

double State::highest_squares(std::span<const double> weights) {
  double highest = 0;
  for_each([&]<class T>(std::span<T> values, std::size_t array) {
    if (weights[array] == 0) return;
    // Near the end of its type's range a value, or what a step makes of it, rounds as one this
    // large.
    const double least = 0x1p10 * std::numeric_limits<T>::min();
    const double squares =
        sum_of_squares(values) + least * least * static_cast<double>(values.size());
    highest = std::max(highest, weights[array] * squares);
  });
  return highest;
}

StateCopy::StateCopy(State& state, checkpoint::Checkpointer& checkpointer)
    : state_(&state), checkpointer_(&checkpointer), copies_(state.size()) {
  for (std::size_t array = 0; array < state.size(); ++array) {
    state.visit(array, [&](auto values) {
      copies_[state[array].number] = std::make_unique<checkpoint::ScratchCopy>(
          checkpointer.scratch_copy(std::as_bytes(values)));
    });
  }
}

std::vector<const checkpoint::ScratchCopy*> StateCopy::all_copies() const {
  std::vector<const checkpoint::ScratchCopy*> all(copies_.size());
  std::ranges::transform(copies_, all.begin(), [](const auto& copy) { return copy.get(); });
  return all;
}

void StateCopy::move_to_disk(bool lasts) {
  if (lasts) spares_ = checkpointer_->spare(all_copies());
  for (auto& copy : copies_) {
    std::vector<std::byte> bytes(copy->size());
    copy->read(bytes);
    copy.reset();
    copy = std::make_unique<checkpoint::ScratchCopy>(checkpointer_->scratch_copy(bytes));
  }
  malloc_trim(0);
}

void StateCopy::put_back() const {
  for (std::size_t array = 0; array < copies_.size(); ++array) put_back(array);
  const auto all = state_->memories();
  for (std::size_t array = 0; array < copies_.size(); ++array) {
    if (!array_in(all, all[array], array)) continue;
    std::vector<std::byte> copy(copy_of(array).size());
    copy_of(array).read(copy);
    const auto is_same = [&](auto now) { return std::ranges::equal(copy, std::as_bytes(now)); };
    if (!state_->visit(array, is_same)) throw Error(Exit::bad_input, state_->why_entangled());
  }
}

void StateCopy::put_back(std::size_t array) const {
  state_->visit(array, [&](auto values) {
    const auto bytes = std::as_writable_bytes(values);
    const bool is_read = spares_ && copy_of(array).try_read(bytes);
    if (spares_)
      spares_->mend(is_read ? std::vector<const checkpoint::ScratchCopy*>() : all_copies());
    if (!is_read) copy_of(array).read(bytes);
  });
}

void StateCopy::hold_ghosts() {
  ghosts_.assign(copies_.size(), {});
  for (std::size_t array = 0; array < copies_.size(); ++array)
    ghosts_[(*state_)[array].number] = state_->ghosts(array);
}

void StateCopy::hold_places() {
  for (std::size_t array = 0; array < copies_.size(); ++array) {
    const auto memory = state_->memory(array);
    if (auto holder = state_->hold(array))
      places_.push_back({(*state_)[array].number, memory, std::move(holder)});
  }
}

bool StateCopy::is_displaced() const {
  const auto all = state_->memories();
  return std::ranges::any_of(places_, [&](const Buffer& place) {
    const auto array = array_in(all, place.memory);
    return array && (*state_)[*array].number != place.number;
  });
}

bool StateCopy::is_in_use() const {
  const auto all = state_->memories();
  return std::ranges::any_of(
      places_, [&](const Buffer& place) { return array_in(all, place.memory).has_value(); });
}

void StateCopy::give_back() {
  const auto all = state_->memories();
  for (const Buffer& place : std::exchange(places_, {})) {
    if (!array_in(all, place.memory)) fill(place);
  }
  const auto ghosts = std::exchange(ghosts_, {});
  for (std::size_t array = 0; array < ghosts.size(); ++array)
    state_->set_ghosts(array, ghosts[(*state_)[array].number]);
}

void StateCopy::fill(const Buffer& place) const {
  std::size_t array = 0;
  while ((*state_)[array].number != place.number) ++array;
  if ((*state_)[array].halo == Halo{}) return copy_of(array).read(place.memory);
  std::vector<std::byte> copy(copy_of(array).size());
  copy_of(array).read(copy);
  base::ByteReader in(copy, "state");
  for_each_row((*state_)[array], place.memory,
               [&](auto row) { std::ranges::copy(in.get_bytes(row.size()), row.begin()); });
}

void StateCopy::add_to_state(double factor) const {
  merge_with_state([=](double value, double copied) { return value + factor * copied; });
}

}  // namespace sbx::run
