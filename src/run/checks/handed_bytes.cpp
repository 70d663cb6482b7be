#include "run/checks/handed_bytes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/checksum.hpp"

namespace sbx::run {
namespace {

struct Left {
  std::uint64_t origin = 0;
  std::int64_t steps = 0;
  std::uint64_t digest = 0;
};

/// By name, what the last run to finish with such an item has left on this rank.
thread_local std::map<std::string, Left> left_by_runs;

/// It is 0 for zeros or nothing, which are the same on any ranks.
std::uint64_t own_digest(const Bytes& item, int rank) {
  const auto bytes = item.save();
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

HandedBytes::HandedBytes(const comm::Communicator& comm, std::span<const Bytes> items)
    : comm_(&comm) {
  for (const Bytes& item : items) items_.push_back(&item);
  std::ranges::sort(items_, {}, &Bytes::name);
  for (const Bytes* item : items_) {
    const Left left = left_by_runs[item->name];
    const auto digest = own_digest(*item, comm.rank());
    handed_.push_back({.name = item->name,
                       .digest = total(digest),
                       .ranks = comm.size(),
                       .origin = comm.all_reduce(left.origin, MPI_BOR),
                       .origin_steps = comm.all_reduce(left.steps, MPI_MAX),
                       .is_as_left = comm.all_reduce(digest == left.digest ? 1 : 0, MPI_MIN) == 1});
  }
}

std::uint64_t HandedBytes::total(std::uint64_t own_digest) {
  return comm_->all_reduce(own_digest, MPI_BXOR);
}

std::vector<Handed> HandedBytes::at_first_step() {
  auto all = handed_;
  for (std::size_t i = 0; i < all.size(); ++i)
    all[i].is_reset = total(own_digest(*items_[i], comm_->rank())) != all[i].digest;
  return all;
}

auto HandedBytes::compare(std::span<const Handed> stored, bool has_finished) const -> Difference {
  Difference doubt;
  for (const Handed& now : handed_) {
    const Handed* then = find(stored, now.name);
    if (then == nullptr || then->is_reset || then->digest == now.digest) continue;
    const bool is_handed = now.origin != 0 && now.is_as_left && now.digest != 0;
    if (then->origin == now.origin && (then->origin_steps == now.origin_steps || !is_handed))
      continue;
    if (then->origin == 0 && then->digest == 0) {
      doubt.was_first = doubt.was_first || now.origin != 0;
      continue;
    }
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
void HandedBytes::hand_on(std::uint64_t origin, std::int64_t steps,
                          std::span<const Handed> stored) const {
  for (const Bytes* item : items_) {
    const Handed* then = find(stored, item->name);
    left_by_runs[item->name] = then != nullptr && then->is_reset
                                   ? Left{}
                                   : Left{origin, steps, own_digest(*item, comm_->rank())};
  }
}

}  // namespace sbx::run
