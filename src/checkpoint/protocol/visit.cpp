#include "checkpoint/protocol/visit.hpp"

#include <algorithm>

#include "checkpoint/store/holdings.hpp"

namespace sbx::checkpoint {

Task<std::optional<SetId>> Visit::seek() const {
  const Settings& settings = cluster_->settings();
  const request::Seek seek{settings.fingerprint};
  auto machines = cluster_->calls().ask_all(cluster_->keepers(), seek, cluster_->deadline_s());
  const auto found = co_await machines;
  throw_if_final(found);
  std::set<SetId> checkpoints;
  for (const auto& reply : found) {
    if (reply.error) continue;
    if (!reply.value) co_return std::nullopt;
    checkpoints.insert(reply.value->begin(), reply.value->end());
  }
  if (checkpoints.empty()) co_return std::nullopt;

  const auto askers = settings.has_out ? cluster_->keepers() : std::vector<int>();
  const request::Inspect inspect{Place::out};
  auto outs = cluster_->calls().ask_all(askers, inspect, cluster_->deadline_s());
  const auto folders = co_await outs;
  throw_if_final(folders);
  if (std::ranges::any_of(folders, [](auto& reply) { return reply.value.mark.has_value(); }))
    co_return std::nullopt;
  co_return best_first(checkpoints).front();
}

Task<> Visit::enter(std::optional<std::uint64_t> run) const {
  const request::Enter enter{run};
  auto round = cluster_->calls().ask_all(cluster_->ranks(), enter, cluster_->deadline_s());
  auto replies = co_await round;
  for (auto& reply : replies) reply.get();
}

Task<> Visit::begin() {
  const std::optional<SetId> id = co_await seek();
  if (!id) co_return;
  co_await enter(id->incarnation.run());
  const request::Inspect inspect;
  auto stores = cluster_->calls().ask_all(cluster_->keepers(), inspect, cluster_->deadline_s());
  stores_ = co_await stores;
  const request::GetRecord get{Place::machine, manifest_name(*id)};
  for (const int keeper : cluster_->keepers()) {
    auto round = cluster_->calls().ask_all(std::vector(1, keeper), get, cluster_->deadline_s());
    const auto replies = co_await round;
    throw_if_final(replies);
    manifest_ = unseal_if_whole<Manifest>(replies[0].value);
    if (manifest_) co_return;
  }
  cluster_->world().say("another folder's store has this run's fingerprint, but cannot be read");
  co_await enter(std::nullopt);
}

std::int64_t Visit::starts() const {
  std::int64_t most = 0;
  for (const auto& store : stores_) {
    if (const auto& start = store.value.start) most = std::max(most, start->restarts + 1);
  }
  return most;
}

Task<> Visit::load(PieceSet set) const {
  for (PieceEntry& piece : set.pieces) piece.holders.clear();
  for (const auto& store : stores_) {
    for (const PieceId& id : store.value.pieces) {
      if (id.set != set.id || id.rank >= std::ssize(set.pieces)) continue;
      set.pieces[id.rank].holders.push_back(cluster_->placement().machine_of(store.rank));
    }
  }
  co_await cluster_->load(set);
}

Task<> Visit::end(bool follows) {
  const request::Inspect follow{Place::machine, manifest_.value().id().incarnation.run()};
  manifest_.reset();
  stores_.clear();
  co_await enter(std::nullopt);
  if (!follows) co_return;
  auto round = cluster_->calls().ask_all(cluster_->keepers(), follow, cluster_->deadline_s());
  throw_if_final(co_await round);
}

}  // namespace sbx::checkpoint
