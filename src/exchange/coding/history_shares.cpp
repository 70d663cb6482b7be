#include "exchange/coding/history_shares.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace sbx::exchange {
namespace {

/// A price falls by an octave for about a sixth more memory. A revision goes a part of that way.
constexpr double kChangeForAnOctave = 0.06;
/// A chunk that loses memory fits all its filters again, so prices this close are left alone.
constexpr double kCloseOctaves = 0.3;
/// A silent chunk keeps enough to begin a history.
constexpr double kLeastShare = 0.25;

}  // namespace

auto HistoryShares::key_of(std::size_t plan, const codec::Site& site) -> Chunks::key_type {
  const auto sender = static_cast<std::size_t>(site.sender);
  const auto receiver = static_cast<std::size_t>(site.receiver);
  const auto [lesser, greater] = std::minmax(sender, receiver);
  return {lesser, greater, plan, site.use, sender, static_cast<std::size_t>(site.chunk)};
}

double HistoryShares::of(std::size_t plan, const codec::Site& site) const {
  const auto chunk = chunks_.find(key_of(plan, site));
  return chunk == chunks_.end() ? 1 : chunk->second.share;
}

void HistoryShares::note_price(std::size_t plan, const codec::Site& site,
                               std::optional<int> price) {
  if (!price) return;
  Chunk& chunk = chunks_[key_of(plan, site)];
  chunk.values = static_cast<double>(volume(site.box.extent));
  chunk.price = price;
}

void HistoryShares::revise() {
  std::erase_if(chunks_, [](const auto& entry) { return !entry.second.price; });
  std::vector<Chunks::value_type*> all;
  all.reserve(chunks_.size());
  for (auto& entry : chunks_) all.push_back(&entry);
  std::ranges::sort(all, {}, &Chunks::value_type::first);
  const auto ranks = [](const auto* entry) { return std::pair(entry->first[0], entry->first[1]); };
  for (auto first = all.begin(); first != all.end();) {
    const auto end = std::ranges::upper_bound(first, all.end(), ranks(*first), {}, ranks);
    share_out({first, end});
    first = end;
  }
}

void HistoryShares::share_out(std::span<Chunks::value_type* const> chunks) {
  const auto mean_of = [&](const auto& figure) {
    double sum = 0;
    double values = 0;
    for (const auto* entry : chunks) {
      sum += entry->second.values * figure(entry->second);
      values += entry->second.values;
    }
    return sum / std::max(values, 1.0);
  };
  const auto octaves = [](const Chunk& chunk) { return chunk.price.value_or(0) / 8.0; };
  const double usual = mean_of(octaves);
  if (mean_of([&](const Chunk& chunk) { return std::abs(octaves(chunk) - usual); }) >
      kCloseOctaves) {
    for (auto* entry : chunks) {
      Chunk& chunk = entry->second;
      const double factor = 1 + kChangeForAnOctave * (octaves(chunk) - usual);
      chunk.share = std::max(chunk.share * factor, kLeastShare);
    }
  }
  const double whole = mean_of([](const Chunk& chunk) { return chunk.share; });
  for (auto* entry : chunks) {
    entry->second.share /= whole;
    entry->second.price.reset();
  }
}

}  // namespace sbx::exchange
