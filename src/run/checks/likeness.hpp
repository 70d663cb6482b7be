// What can be told of a client's `Bytes` with no copy of them, and no word of what they mean.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <vector>

namespace sbx::run {

/// A sample of the stretches of eight bytes that are not all zeros. Their contents choose them, so
/// it does not matter where they lie.
class Excerpts {
 public:
  Excerpts() = default;
  explicit Excerpts(std::span<const std::byte> bytes);

  /// Those that are not in the `other`.
  [[nodiscard]] Excerpts without(const Excerpts& other) const;
  /// How many of these the `other` would have chosen, if it had them.
  [[nodiscard]] std::int64_t comparable_with(const Excerpts& other) const;
  [[nodiscard]] std::int64_t found_in(const Excerpts& other) const;

 private:
  std::set<std::uint64_t> hashes_;
  std::uint64_t highest_ = UINT64_MAX;  ///< No hash over it is chosen.
};

/// A sample of the words of eight bytes that are not 0, to see whether they are cleared later.
class Magnitudes {
 public:
  Magnitudes() = default;
  explicit Magnitudes(std::span<const std::byte> bytes);

  [[nodiscard]] std::int64_t count() const { return std::ssize(words_); }
  /// How many are gone from the `later` bytes, or have lost half of their size as a double. For a
  /// pair of floats that is a tenth.
  [[nodiscard]] std::int64_t fallen_in(std::span<const std::byte> later) const;

 private:
  struct Word {
    std::size_t place = 0;
    std::uint64_t magnitude = 0;
  };
  std::vector<Word> words_;
};

}  // namespace sbx::run
