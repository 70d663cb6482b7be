#include "run/checks/handed_bytes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/checksum.hpp"
#include "sbx/error.hpp"

namespace sbx::run {
namespace {

struct Left {
  std::uint64_t origin = 0;
  std::int64_t steps = 0;
  std::uint64_t digest = 0;
  Excerpts all{};
  Excerpts written{};  ///< By that run.
  /// It was restored from a store that began with blank bytes, though it was handed some.
  bool lacks_a_run = false;
  bool began_blank = false;  ///< In the first of the runs that have handed it on.
};

/// By name, what the last run to finish with such an item has left on this rank.
thread_local std::map<std::string, Left> left_by_runs;

/// It is 0 for zeros or nothing, which are the same on any ranks.
std::uint64_t own_digest(std::span<const std::byte> bytes, int rank) {
  const bool is_blank = std::ranges::count(bytes, std::byte{}) == std::ssize(bytes);
  return is_blank ? 0 : base::checksum(bytes, rank);
}

template <class Entry>
Entry* find(std::span<Entry> list, const std::string& name) {
  const auto found = std::ranges::find(list, name, &Handed::name);
  return found != list.end() ? &*found : nullptr;
}

bool is_missing(const Handed& then, const Handed& now) {
  return !then.is_reset && then.origin != 0 && now.origin == 0 && then.digest != 0 &&
         then.digest != now.digest &&
         (now.digest == 0 || (then.is_as_left && then.ranks == now.ranks));
}

}  // namespace

HandedBytes::HandedBytes(const comm::Communicator& comm, std::span<const Bytes> items,
                         bool may_be_read)
    : comm_(&comm), may_be_read_(may_be_read) {
  for (const Bytes& item : items) items_.push_back({&item});
  std::ranges::sort(items_, {}, [](const Item& item) { return item.bytes->name; });
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const Left& left = left_by_runs[items_[i].bytes->name];
    handed_.push_back({.name = items_[i].bytes->name,
                       .ranks = comm.size(),
                       .origin = comm.all_reduce(left.origin, MPI_BOR),
                       .origin_steps = comm.all_reduce(left.steps, MPI_MAX),
                       .is_as_left = true});
    items_[i].lacks_a_run = comm.all_reduce(left.lacks_a_run ? 1 : 0, MPI_MAX) > 0;
    items_[i].began_blank = may_be_read && comm.all_reduce(left.began_blank ? 1 : 0, MPI_MIN) == 1;
    if (left.origin != 0) items_[i].before = left.all;
    handed_[i].digest = total(may_be_read ? own_digest(look_at(i), comm.rank()) : left.digest);
  }
}

std::uint64_t HandedBytes::total(std::uint64_t own_digest) {
  return comm_->all_reduce(own_digest, MPI_BXOR);
}

bool HandedBytes::is_most(std::int64_t own_part, std::int64_t own_whole) {
  return comm_->all_reduce(2 * own_part - own_whole, MPI_SUM) > 0;
}

// The program may have put the next shot's number beside its stack.
std::vector<std::byte> HandedBytes::look_at(std::size_t number) {
  Item& item = items_[number];
  const Left& left = left_by_runs[item.bytes->name];
  auto bytes = item.bytes->save();
  const Excerpts& now = item.before.emplace(bytes);
  const bool is_same = own_digest(bytes, comm_->rank()) == left.digest;
  handed_[number].is_as_left =
      comm_->all_reduce(is_same ? 1 : 0, MPI_MIN) == 1 ||
      is_most(left.written.found_in(now), left.written.comparable_with(now));
  return bytes;
}

std::vector<Handed> HandedBytes::at_first_step() {
  auto all = handed_;
  for (std::size_t i = 0; i < all.size(); ++i)
    all[i].is_reset = total(own_digest(items_[i].bytes->save(), comm_->rank())) != all[i].digest;
  return all;
}

void HandedBytes::before_clients_step() {
  was_looked_at_ = true;
  for (std::size_t i = 0; i < items_.size(); ++i) items_[i].magnitudes = Magnitudes(look_at(i));
}

// sbx is not called between a reset and that step. But one term leaves most of a stack standing.
std::vector<Handed> HandedBytes::after_clients_step() {
  if (!was_looked_at_) before_clients_step();
  auto all = handed_;
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Magnitudes& before = items_[i].magnitudes;
    const bool has_fallen = is_most(before.fallen_in(items_[i].bytes->save()), before.count());
    all[i].is_reset = all[i].origin != 0 && (!all[i].is_as_left || has_fallen);
  }
  return all;
}

void HandedBytes::require_whole(std::span<const Handed> record) const {
  for (std::size_t i = 0; i < handed_.size(); ++i) {
    const Handed* then = find(record, handed_[i].name);
    if (!items_[i].lacks_a_run || !handed_[i].is_as_left || then == nullptr || then->is_reset ||
        !then->is_as_left || then->origin == 0 || then->digest == 0) {
      continue;
    }
    throw Error(
        Exit::bad_input,
        fmt::format("this run takes {0} over from the one before it. That one's store began "
                    "with other bytes in {0}, since no run came before it then. Give "
                    "both new folders",
                    then->name));
  }
}

auto HandedBytes::compare(std::span<const Handed> stored, bool has_finished) const -> Difference {
  Difference doubt;
  for (std::size_t i = 0; i < handed_.size(); ++i) {
    const Handed& now = handed_[i];
    const Handed* then = find(stored, now.name);
    if (then == nullptr || then->is_reset || then->digest == now.digest) continue;
    // The program may add to a stack between the runs. A time stamp is never blank, and a shot's
    // number has the same digest on as many ranks.
    const bool has_grown = items_[i].began_blank && then->ranks == now.ranks;
    const bool is_handed = now.origin != 0 && (now.is_as_left || has_grown) && now.digest != 0;
    if (then->origin == now.origin && (then->origin_steps == now.origin_steps || !is_handed))
      continue;
    if (then->digest == 0 && (then->origin == 0 || !may_be_read_)) {
      doubt.was_first = doubt.was_first || now.origin != 0;
      continue;
    }
    if (!may_be_read_ && (then->origin == 0 || !then->is_as_left)) continue;
    if (then->ranks != now.ranks && !is_handed && now.digest != 0 && then->digest != 0) continue;
    // A program that skips its finished runs may count on the restore for what they had left.
    if (now.origin == 0 && !(has_finished && is_missing(*then, now))) continue;
    doubt = {
        fmt::format("its run began with other bytes in {}, and after another run or other steps",
                    now.name),
        is_handed, doubt.was_first};
    if (is_handed) break;
  }
  return doubt;
}

std::string HandedBytes::missing(std::span<const Handed> stored) const {
  for (const Handed& now : handed_) {
    const Handed* then = find(stored, now.name);
    if (then != nullptr && is_missing(*then, now)) return now.name;
  }
  return "";
}

void HandedBytes::renew(std::span<Handed> stored) const {
  for (const Handed& now : handed_) {
    Handed* then = find(stored, now.name);
    if (then == nullptr || then->digest != now.digest || now.origin == 0) continue;
    then->origin = now.origin;
    then->origin_steps = now.origin_steps;
  }
}

// A program that resets them in one run takes nothing over in the next either.
void HandedBytes::hand_on(std::uint64_t origin, std::int64_t steps, std::span<Handed> stored) {
  for (std::size_t i = 0; i < items_.size(); ++i) {
    const Handed& now = handed_[i];
    Handed* then = find(stored, now.name);
    Left& left = left_by_runs[now.name] = {};
    if (then != nullptr && then->is_reset) continue;
    const auto bytes = items_[i].bytes->save();
    left = {origin, steps, own_digest(bytes, comm_->rank()), Excerpts(bytes)};
    left.began_blank = now.origin != 0 ? items_[i].began_blank : may_be_read_ && now.digest == 0;
    const auto digest = total(left.digest);
    if (const auto& before = items_[i].before) left.written = left.all.without(*before);
    // A client's loop cannot be asked for bytes that no run changes, such as its settings.
    if (!may_be_read_ && then != nullptr) {
      const bool has_written = is_most(left.written.comparable_with(left.all), 0);
      if (then->ranks == now.ranks ? digest == then->digest : now.origin != 0 && !has_written) {
        then->is_as_left = false;
      }
    }
    left.lacks_a_run = then != nullptr && then->digest == 0 && then->origin != now.origin &&
                       now.origin != 0 && now.digest != 0 && now.is_as_left && digest != now.digest;
  }
}

}  // namespace sbx::run
