#include "exchange/coding/history_shares.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::exchange {
namespace {

/// A price falls by an octave for about a sixth more memory. A revision goes a part of that way.
constexpr double kChangeForAnOctave = 0.06;
/// A chunk that loses memory fits all its filters again, so prices this close are left alone.
constexpr double kCloseOctaves = 0.3;
/// A silent chunk keeps enough to begin a history.
constexpr double kLeastShare = 0.25;

}  // namespace

double HistoryShares::of(std::size_t plan, const codec::Site& site) const {
  const auto pair = pairs_.find(std::minmax(site.sender, site.receiver));
  if (pair == pairs_.end()) return 1;
  const auto chunk = pair->second.find(key_of(plan, site));
  return chunk == pair->second.end() ? 1 : chunk->second.share;
}

void HistoryShares::note_price(std::size_t plan, const codec::Site& site,
                               std::optional<int> price) {
  if (!price) return;
  Chunk& chunk = pairs_[std::minmax(site.sender, site.receiver)][key_of(plan, site)];
  chunk.values = static_cast<double>(volume(site.box.extent));
  chunk.price = price;
}

void HistoryShares::revise() {
  for (auto& pair : pairs_) {
    auto& chunks = pair.second;
    std::erase_if(chunks, [](const auto& entry) { return !entry.second.price; });
    const auto mean_of = [&](const auto& figure) {
      double sum = 0;
      double values = 0;
      for (const auto& [key, chunk] : chunks) {
        sum += chunk.values * figure(chunk);
        values += chunk.values;
      }
      return sum / std::max(values, 1.0);
    };
    const auto octaves = [](const Chunk& chunk) { return chunk.price.value_or(0) / 8.0; };
    const double usual = mean_of(octaves);
    if (mean_of([&](const Chunk& chunk) { return std::abs(octaves(chunk) - usual); }) >
        kCloseOctaves) {
      for (auto& [key, chunk] : chunks) {
        const double factor = 1 + kChangeForAnOctave * (octaves(chunk) - usual);
        chunk.share = std::max(chunk.share * factor, kLeastShare);
      }
    }
    const double whole = mean_of([](const Chunk& chunk) { return chunk.share; });
    for (auto& [key, chunk] : chunks) {
      chunk.share /= whole;
      chunk.price.reset();
    }
  }
}

}  // namespace sbx::exchange
