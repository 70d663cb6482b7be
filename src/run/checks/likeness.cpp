#include "run/checks/likeness.hpp"

#include <algorithm>
#include <cstring>

#include "run/nodes.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kWord = sizeof(std::uint64_t);
constexpr std::size_t kMostSamples = 1024;

/// It is 0 past the end.
std::uint64_t word_at(std::span<const std::byte> bytes, std::size_t place) {
  std::uint64_t word = 0;
  if (place + kWord <= bytes.size()) std::memcpy(&word, &bytes[place], kWord);
  return word;
}

std::uint64_t magnitude_at(std::span<const std::byte> bytes, std::size_t place) {
  std::uint64_t word = 0;
  if (place < bytes.size())
    std::memcpy(&word, &bytes[place], std::min(kWord, bytes.size() - place));
  return word << 1 >> 1;
}

}  // namespace

// Of many megabytes, one is read.
Excerpts::Excerpts(std::span<const std::byte> bytes) {
  constexpr std::size_t kPage = 4096;
  constexpr std::size_t kMostPages = 256;
  const std::size_t stride = std::max(kPage, bytes.size() / kMostPages);
  for (std::size_t page = 0; page < bytes.size(); page += stride) {
    for (std::size_t place = page; place < std::min(page + kPage, bytes.size()); ++place) {
      const std::uint64_t hash = scramble(word_at(bytes, place));
      if (hash == 0 || hash > highest_) continue;
      hashes_.insert(hash);
      if (hashes_.size() <= kMostSamples) continue;
      hashes_.erase(std::prev(hashes_.end()));
      highest_ = *hashes_.rbegin();
    }
  }
}

Excerpts Excerpts::without(const Excerpts& other) const {
  Excerpts rest = *this;
  rest.highest_ = std::min(highest_, other.highest_);
  std::erase_if(rest.hashes_,
                [&](auto hash) { return hash > rest.highest_ || other.hashes_.contains(hash); });
  return rest;
}

std::int64_t Excerpts::comparable_with(const Excerpts& other) const {
  return std::distance(hashes_.begin(), hashes_.upper_bound(other.highest_));
}

std::int64_t Excerpts::found_in(const Excerpts& other) const {
  return std::ranges::count_if(hashes_, [&](auto hash) { return other.hashes_.contains(hash); });
}

Magnitudes::Magnitudes(std::span<const std::byte> bytes) {
  std::size_t count = 0;
  for (std::size_t place = 0; place < bytes.size(); place += kWord)
    count += magnitude_at(bytes, place) != 0 ? 1 : 0;
  const std::size_t stride = count / kMostSamples + 1;
  for (std::size_t place = 0, seen = 0; place < bytes.size(); place += kWord) {
    const std::uint64_t magnitude = magnitude_at(bytes, place);
    if (magnitude != 0 && seen++ % stride == 0) words_.push_back({place, magnitude});
  }
}

std::int64_t Magnitudes::fallen_in(std::span<const std::byte> later) const {
  constexpr std::uint64_t kTwice = std::uint64_t{1} << 52;
  return std::ranges::count_if(words_, [&](const Word& word) {
    const std::uint64_t now = magnitude_at(later, word.place);
    // A whole number has no exponent.
    return word.magnitude < kTwice ? now <= word.magnitude / 2 : now + kTwice <= word.magnitude;
  });
}

}  // namespace sbx::run
