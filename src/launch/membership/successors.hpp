// A job's places, and so its majority, never change. A machine that is added takes the place of a
// member that is gone, and is to the protocol that member with an empty disk.
// See journal/adding-machines.md.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "launch/membership/member_set.hpp"

namespace sbx::launch {

/// With these the list fits the vote file.
inline constexpr std::size_t kMaxSuccessors = 4096;
inline constexpr std::size_t kMaxAddress = 200;

/// Who holds a place. Of two claims to it, the one that sorts higher wins.
struct Holder {
  MemberId place = 0;
  std::int64_t generation = 0;  ///< 0: the machine that `--members` names.
  std::string address{};        ///< Empty for that machine.

  auto operator<=>(const Holder&) const = default;
  static auto fields(auto& self) { return std::tie(self.place, self.generation, self.address); }
};

/// The places that have changed hands. Copies merge by the highest claim to each.
class Successors {
 public:
  [[nodiscard]] const std::vector<Holder>& list() const { return holders_; }

  [[nodiscard]] Holder of(MemberId place) const {
    const auto found = std::ranges::lower_bound(holders_, place, {}, &Holder::place);
    return found != holders_.end() && found->place == place ? *found : Holder{place};
  }
  [[nodiscard]] bool contains(MemberId place) const { return of(place).generation > 0; }

  /// How often a place has changed hands.
  [[nodiscard]] std::int64_t count() const {
    std::int64_t sum = 0;
    for (const Holder& holder : holders_) sum += holder.generation;
    return sum;
  }

  /// The place that the machine has claimed, if it still holds one.
  [[nodiscard]] std::optional<MemberId> place_of(const std::string& address) const {
    const auto found = std::ranges::find(holders_, address, &Holder::address);
    return found == holders_.end() ? std::nullopt : std::optional(found->place);
  }

  /// `listed`, with each successor's address in its place.
  [[nodiscard]] std::vector<std::string> addresses(std::vector<std::string> listed) const {
    for (const Holder& holder : holders_) listed.at(holder.place) = holder.address;
    return listed;
  }

  void claim(MemberId place, const std::string& address) {
    put({place, of(place).generation + 1, address});
  }

  /// Returns the places that have changed hands.
  std::vector<MemberId> merge(const Successors& other) {
    std::vector<MemberId> changed;
    for (const Holder& holder : other.holders_) {
      if (holder <= of(holder.place)) continue;
      put(holder);
      changed.push_back(holder.place);
    }
    return changed;
  }

  [[nodiscard]] bool fits(int members) const {
    MemberId last = kNobody;
    return std::ranges::all_of(holders_, [&](const Holder& holder) {
      const bool is_next = holder.place > last && holder.place < members;
      last = holder.place;
      return is_next && holder.generation > 0 && holder.generation < (std::int64_t{1} << 56) &&
             holder.address.size() <= kMaxAddress;
    });
  }

  bool operator==(const Successors&) const = default;
  static auto fields(auto& self) { return std::tie(self.holders_); }

 private:
  void put(const Holder& holder) {
    const auto at = std::ranges::lower_bound(holders_, holder.place, {}, &Holder::place);
    if (at != holders_.end() && at->place == holder.place) {
      *at = holder;
    } else {
      holders_.insert(at, holder);
    }
  }

  std::vector<Holder> holders_;  ///< By place.
};

/// A machine with no place asks a member for one.
struct Knock {
  std::string address{};
  bool has_pieces = false;  ///< In its store, which it lets the job read meanwhile.

  static auto fields(auto& self) { return std::tie(self.address, self.has_pieces); }
};

/// A member's answer to a knock, or to a node whose place has been taken.
struct Offer {
  Successors successors{};
  MemberSet vacant{};

  /// Merges it into `known`, and returns the machine's place if it has one or can claim one.
  /// `chance` keeps machines that knock at once from claiming the same.
  std::optional<MemberId> take(Successors& known, const std::string& address,
                               std::uint64_t chance) const {
    known.merge(successors);
    if (const auto place = known.place_of(address)) return place;
    std::vector<MemberId> places = vacant.list();
    std::erase_if(places, [&](MemberId place) { return known.of(place) != successors.of(place); });
    if (places.empty()) return std::nullopt;
    const MemberId place = places[chance % places.size()];
    known.claim(place, address);
    return place;
  }

  static auto fields(auto& self) { return std::tie(self.successors, self.vacant); }
};

}  // namespace sbx::launch
