#include "verify/float_lanes.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/checksum.hpp"
#include "record/nodes.hpp"

namespace sbx::run {
namespace {

constexpr std::int64_t kWord = sizeof(float);
/// Structs of up to so many words are tried.
constexpr std::int64_t kMostLanes = 64;
/// A lane of noise has so many values with none wild once in a million.
constexpr std::int64_t kStructsThatTell = 12;
/// A list of up to so many words can also count as one struct.
constexpr std::int64_t kShortList = kMostLanes * kStructsThatTell;
constexpr std::int64_t kMostSamples = 1 << 12;

/// By its low half: that is wild, or repeats a few digits, as the multiples of 0.1 do.
bool looks_like_a_double(std::uint64_t bits) {
  constexpr std::uint64_t kUnrounded = 0xfffffff0;
  constexpr int kLongestPeriod = 20;
  bool repeats = false;
  for (int period = 1; period <= kLongestPeriod; ++period)
    repeats |= ((bits ^ (bits >> period)) & kUnrounded) == 0;
  return (repeats && (bits & kUnrounded) != 0) ||
         is_wild(std::bit_cast<float>(static_cast<std::uint32_t>(bits)));
}

/// Sums over the ranks, for structs of one size.
class Tally {
 public:
  explicit Tally(std::span<std::int64_t> counts) : counts_(counts) {}
  static std::int64_t size_for(std::int64_t lanes) { return kFirstLane + 2 * lanes; }

  void add(std::span<const std::byte> bytes) {
    const std::int64_t words = std::ssize(bytes) / kWord;
    const bool is_one_struct = lanes() == kShortList;
    counts_[kMisfits] =
        is_one_struct ? words > lanes() : std::ssize(bytes) % (kWord * lanes()) != 0;
    counts_[kLongLists] = words >= kStructsThatTell * lanes();
    // Samples at even steps could follow a pattern in the values.
    const std::int64_t stride = std::max<std::int64_t>(words / lanes() / kMostSamples, 1);
    for (std::int64_t from = 0; from * lanes() < words && fits(); from += stride) {
      const auto first = (from + static_cast<std::int64_t>(bits_at(0, from) % stride)) * lanes();
      for (std::int64_t lane = 0; lane < std::min(lanes(), words - first); ++lane) {
        const auto from_here = bytes.subspan(kWord * (first + lane));
        std::uint64_t bits = 0;
        std::memcpy(&bits, from_here.data(), std::min(from_here.size(), sizeof bits));
        counts_[kFirstLane + 2 * lane] += static_cast<std::uint32_t>(bits) != 0;
        counts_[kFirstLane + 2 * lane + 1] += looks_like_a_double(bits);
      }
    }
  }

  [[nodiscard]] bool fits() const { return counts_[kMisfits] == 0; }
  /// The word after one of noise is that double's high half.
  [[nodiscard]] std::vector<std::uint8_t> floats() const {
    std::vector<std::uint8_t> is_float(lanes());
    for (std::int64_t lane = 0; lane < lanes(); ++lane)
      is_float[lane] = !is_noise(lane) && (lane == 0 || !is_noise(lane - 1));
    return is_float;
  }
  /// Of the lanes, or 0 if there are too few structs to tell.
  [[nodiscard]] double share_of_floats() const {
    if (!fits() || counts_[kLongLists] == 0) return 0;
    return static_cast<double>(std::ranges::count(floats(), 1)) / static_cast<double>(lanes());
  }
  /// Whether a lane of noise may have passed for floats, since it has so few values that are not 0.
  [[nodiscard]] bool has_sparse_floats() const {
    bool has = false;
    for (std::int64_t lane = 0; const std::uint8_t is_float : floats()) {
      const std::int64_t values = values_in(lane++);
      has |= is_float != 0 && values > 0 && values < kStructsThatTell;
    }
    return has;
  }

 private:
  enum Place : std::uint8_t { kMisfits, kLongLists, kFirstLane };

  [[nodiscard]] std::int64_t lanes() const { return (std::ssize(counts_) - kFirstLane) / 2; }
  [[nodiscard]] std::int64_t values_in(std::int64_t lane) const {
    return counts_[kFirstLane + 2 * lane];
  }
  /// A float may hold a few markers, such as 1e20.
  [[nodiscard]] bool is_noise(std::int64_t lane) const {
    return kStructsThatTell * counts_[kFirstLane + 2 * lane + 1] > values_in(lane);
  }

  std::span<std::int64_t> counts_;
};

}  // namespace

// A wrong size mixes floats with doubles in one lane, so the right one shows the most floats.
FloatLanes::FloatLanes(const comm::Communicator& comm, std::span<const std::byte> bytes) {
  std::vector<std::int64_t> sizes;
  for (std::int64_t lanes = 1; lanes <= kMostLanes; ++lanes) sizes.push_back(lanes);
  sizes.push_back(kShortList);
  std::int64_t total = 0;
  for (const std::int64_t lanes : sizes) total += Tally::size_for(lanes);
  std::vector<std::int64_t> counts(total);
  std::vector<Tally> tallies;
  for (std::span left(counts); const std::int64_t lanes : sizes) {
    tallies.emplace_back(left.first(Tally::size_for(lanes))).add(bytes);
    left = left.subspan(Tally::size_for(lanes));
  }
  comm.start_all_reduce(std::span(counts), MPI_SUM).wait();
  const auto best = std::ranges::max_element(tallies, {}, &Tally::share_of_floats);
  const bool has_structs = best->share_of_floats() > 0;
  const Tally& chosen = has_structs ? *best : tallies.back();
  if (chosen.fits()) is_float_ = chosen.floats();
  is_a_guess_ = !has_structs || chosen.has_sparse_floats();
}

bool FloatLanes::is_mixed() const {
  const auto floats = std::ranges::count(is_float_, 1);
  return floats > 0 && floats < std::ssize(is_float_);
}

std::uint64_t FloatLanes::digest() const {
  return base::checksum(std::as_bytes(std::span(is_float_)));
}

std::vector<std::byte> FloatLanes::floats_of(std::span<const std::byte> bytes) const {
  std::vector<std::byte> floats;
  if (!is_mixed()) return floats;
  floats.reserve((bytes.size() / is_float_.size() + kWord) * std::ranges::count(is_float_, 1));
  for (std::size_t word = 0; word < bytes.size() / kWord; ++word) {
    const auto own = bytes.subspan(word * kWord, kWord);
    if (is_float_[word % is_float_.size()] != 0)
      floats.insert(floats.end(), own.begin(), own.end());
  }
  return floats;
}

}  // namespace sbx::run
