#pragma once

#include <algorithm>
#include <bit>
#include <compare>
#include <cstdint>
#include <tuple>
#include <vector>

namespace sbx::launch {

/// A node's place in the member list.
using MemberId = std::int32_t;
inline constexpr MemberId kNobody = -1;

/// One bit a member. It only grows, so copies that gossip brings together merge by union.
class MemberSet {
 public:
  void insert(MemberId member) {
    words_.resize(std::max(words_.size(), word(member) + 1));
    words_[word(member)] |= bit(member);
  }

  /// Returns whether this set grew.
  bool merge(const MemberSet& other) {
    words_.resize(std::max(words_.size(), other.words_.size()));
    std::uint64_t added = 0;
    for (std::size_t i = 0; i < other.words_.size(); ++i) {
      added |= other.words_[i] & ~words_[i];
      words_[i] |= other.words_[i];
    }
    return added != 0;
  }

  [[nodiscard]] bool contains(MemberId member) const {
    return word(member) < words_.size() && (words_[word(member)] & bit(member)) != 0;
  }

  [[nodiscard]] int size() const { return common(*this); }

  /// How many members come before this one.
  [[nodiscard]] int below(MemberId member) const {
    int count = 0;
    for (std::size_t i = 0; i < std::min(words_.size(), word(member) + 1); ++i) {
      count += std::popcount(i < word(member) ? words_[i] : words_[i] & (bit(member) - 1));
    }
    return count;
  }

  /// The size of the intersection.
  [[nodiscard]] int common(const MemberSet& other) const {
    int count = 0;
    for (std::size_t i = 0; i < std::min(words_.size(), other.words_.size()); ++i) {
      count += std::popcount(words_[i] & other.words_[i]);
    }
    return count;
  }

  [[nodiscard]] std::vector<MemberId> list() const {
    std::vector<MemberId> members;
    for (std::size_t i = 0; i < words_.size(); ++i) {
      for (std::uint64_t rest = words_[i]; rest != 0; rest &= rest - 1) {
        members.push_back(static_cast<MemberId>(i * kBits) + std::countr_zero(rest));
      }
    }
    return members;
  }

  /// Whether the set is in its shortest form and names only the first `members` members.
  [[nodiscard]] bool fits(int members) const {
    if (words_.empty()) return true;
    const std::size_t end = words_.size() * kBits - std::countl_zero(words_.back());
    return words_.back() != 0 && end <= static_cast<std::size_t>(members);
  }

  auto operator<=>(const MemberSet&) const = default;
  static auto fields(auto& self) { return std::tie(self.words_); }

 private:
  static constexpr std::size_t kBits = 64;
  static std::size_t word(MemberId member) { return static_cast<std::size_t>(member) / kBits; }
  static std::uint64_t bit(MemberId member) { return std::uint64_t{1} << (member % kBits); }

  std::vector<std::uint64_t> words_;
};

}  // namespace sbx::launch
