#include "checkpoint/protocol/waves.hpp"

#include <algorithm>

namespace sbx::checkpoint {
namespace {

constexpr double kWave_s = 2;
/// Bounds rank 0's work on a wave, which its steps wait for.
constexpr std::size_t kMostPiecesTried = 2048;
constexpr std::size_t kMostTakersTried = 16;

}  // namespace

std::int64_t bytes_worth_a_wait(const Cluster& cluster, const Manifest& manifest) {
  return std::max(
      kLeastBytesWorthAWait,
      cluster.settings().copies * stored_bytes(manifest.state()) / std::ssize(cluster.names()));
}

std::optional<int> Waves::taker_of(const Need& need) const {
  const Fallback none;
  return cluster_->next_holder(need, *ring_, need.set->is_of_series() ? none : *fallback_,
                               need.holders(), failed_);
}

bool Waves::fits(const Loads& loads, int machine, std::int64_t cost) const {
  const auto load = loads.find(machine);
  return load == loads.end() || load->second + cost <= share_bytes_;
}

bool Waves::is_crowded(const Need& need, int machine) {
  const auto [held, is_new] = held_.try_emplace(need.set);
  for (const PieceEntry& piece : is_new ? need.set->pieces : std::span<const PieceEntry>()) {
    for (const int holder : piece.holders) ++held->second[holder];
  }
  return 2 * held->second[machine] * std::ssize(ring_->ring()) >=
         3 * need.quota.wanted * std::ssize(need.set->pieces);
}

std::optional<int> Waves::find_idle_taker(const Need& need, const Loads& taken) {
  if (cluster_->is_in_group(need.quota)) return std::nullopt;
  const std::vector<int>& seats = ring_->ring();
  for (std::size_t tries = 0; tries < std::min(kMostTakersTried, seats.size()); ++tries) {
    const int machine = seats[++seat_ % seats.size()];
    if (failed_.contains(machine) || std::ranges::count(need.holders(), machine) > 0 ||
        !fits(taken, machine, cost_of_copy(need.set->pieces[need.rank])) ||
        is_crowded(need, machine)) {
      continue;
    }
    std::vector<int> planned = need.holders();
    planned.push_back(machine);
    if (ring_->is_exposed(planned, {}) || fallback_->is_lost_with(planned)) continue;
    ++held_[need.set][machine];
    return machine;
  }
  return std::nullopt;
}

std::vector<Need> Waves::take(std::vector<Need>& needs) {
  std::ranges::stable_sort(needs, {}, [](const Need& need) { return need.holders().size(); });
  // An extra copy could take the room of one that is required.
  const bool is_for_least = std::ranges::any_of(
      needs, [this](const Need& need) { return need.lacks_least() && can_add_to(need); });
  std::vector<Need> wave;
  Loads taken;
  Loads given;
  held_.clear();
  was_full_ = false;
  began_s_ = cluster_->world().now_s();
  const auto is_admitted = [&](Need& need) {
    need.taker = need.giver = std::nullopt;
    const std::int64_t cost = cost_of_copy(need.set->pieces[need.rank]);
    const auto load_of = [&](int machine) { return given.contains(machine) ? given[machine] : 0; };
    const auto giver = std::ranges::min_element(need.holders(), {}, load_of);
    const bool has_giver = giver != need.holders().end();
    if (has_giver && !fits(given, *giver, cost)) return false;
    // A piece that lacks nothing is only read.
    if (std::optional<int> taker = taker_of(need)) {
      if (!fits(taken, *taker, cost)) taker = need.taker = find_idle_taker(need, taken);
      if (!taker) return false;
      taken[*taker] += cost;
    }
    if (has_giver) given[need.giver.emplace(*giver)] += cost;
    need.enough = static_cast<int>(need.holders().size()) + 1;
    return true;
  };
  for (std::size_t tried = 0; Need & need : std::exchange(needs, {})) {
    const bool is_tried = (!is_for_least || need.lacks_least()) && ++tried <= kMostPiecesTried;
    const bool is_in = is_tried && is_admitted(need);
    was_full_ |= is_tried && !is_in;
    (is_in ? wave : needs).push_back(std::move(need));
  }
  return wave;
}

Task<> Waves::copy(std::vector<Need> wave) {
  std::int64_t bytes = 0;
  for (const Need& need : wave) bytes += cost_of_copy(need.set->pieces[need.rank]);
  auto work = cluster_->top_up(std::move(wave), place_, *ring_, *fallback_, failed_);
  const std::set<int> failed = co_await work;
  avoid(failed);
  const double took_s = cluster_->world().now_s() - began_s_;
  bytes_ += bytes;
  took_s_ += took_s;
  if (took_s > 2 * kWave_s) share_bytes_ = std::max(share_bytes_ / 2, kLeastShareBytes);
  if (took_s < kWave_s && was_full_) share_bytes_ *= 2;
}

}  // namespace sbx::checkpoint
