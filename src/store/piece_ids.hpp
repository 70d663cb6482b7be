#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <tuple>

#include "store/format/names.hpp"

namespace sbx::checkpoint {

/// A sorted set of pieces. An archive has millions, so those of 64 ranks share a word.
class PieceIds {
  using Words = std::map<PieceId, std::uint64_t>;

 public:
  class Iterator {
   public:
    using value_type = PieceId;
    using difference_type = std::ptrdiff_t;
    using pointer = void;
    using reference = PieceId;
    using iterator_category = std::forward_iterator_tag;

    Iterator() = default;
    Iterator(Words::const_iterator word, Words::const_iterator end) : word_(word), end_(end) {
      skip_spent_words();
    }

    PieceId operator*() const {
      return {word_->first.set, word_->first.rank + std::countr_zero(left())};
    }
    Iterator& operator++() {
      passed_ |= std::uint64_t{1} << std::countr_zero(left());
      skip_spent_words();
      return *this;
    }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator&) const = default;

   private:
    [[nodiscard]] std::uint64_t left() const { return word_->second & ~passed_; }
    void skip_spent_words() {
      for (; word_ != end_ && left() == 0; ++word_) passed_ = 0;
    }

    Words::const_iterator word_{};
    Words::const_iterator end_{};
    std::uint64_t passed_ = 0;
  };

  void insert(const PieceId& piece) { words_[word_of(piece)] |= bit_of(piece); }
  void clear() { words_.clear(); }

  [[nodiscard]] bool contains(const PieceId& piece) const {
    const auto word = words_.find(word_of(piece));
    return word != words_.end() && (word->second & bit_of(piece)) != 0;
  }
  [[nodiscard]] bool empty() const { return begin() == end(); }
  [[nodiscard]] std::size_t size() const { return std::distance(begin(), end()); }
  [[nodiscard]] Iterator begin() const { return {words_.begin(), words_.end()}; }
  [[nodiscard]] Iterator end() const { return {words_.end(), words_.end()}; }
  bool operator==(const PieceIds&) const = default;
  static auto fields(auto& s) { return std::tie(s.words_); }

 private:
  static constexpr int kRanksInWord = 64;
  static PieceId word_of(const PieceId& piece) { return {piece.set, piece.rank & -kRanksInWord}; }
  static std::uint64_t bit_of(const PieceId& piece) {
    return std::uint64_t{1} << (piece.rank & (kRanksInWord - 1));
  }

  Words words_;
};

}  // namespace sbx::checkpoint
