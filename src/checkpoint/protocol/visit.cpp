#include "checkpoint/protocol/visit.hpp"

#include <algorithm>

#include "checkpoint/protocol/lookup.hpp"
#include "checkpoint/protocol/other_members.hpp"
#include "checkpoint/protocol/own_store.hpp"

namespace sbx::checkpoint {

Task<std::vector<SetId>> Visit::seek() const {
  const Settings& settings = cluster_->settings();
  const request::Seek seek{settings.fingerprint};
  auto machines = cluster_->calls().ask_all(cluster_->keepers(), seek, cluster_->deadline_s());
  const auto found = co_await machines;
  throw_if_final(found);
  std::set<SetId> checkpoints;
  for (const auto& reply : found) {
    if (reply.error) continue;
    if (!reply.value) co_return std::vector<SetId>();
    checkpoints.insert(reply.value->begin(), reply.value->end());
  }
  if (checkpoints.empty()) co_return std::vector<SetId>();

  const auto askers = settings.has_out ? cluster_->keepers() : std::vector<int>();
  const request::Inspect inspect{Place::out};
  auto outs = cluster_->calls().ask_all(askers, inspect, cluster_->deadline_s());
  const auto folders = co_await outs;
  throw_if_final(folders);
  if (std::ranges::any_of(folders, [](auto& reply) { return reply.value.mark.has_value(); }))
    checkpoints.clear();
  co_return best_first(checkpoints);
}

Task<> Visit::look_in_archive() {
  const Settings& settings = cluster_->settings();
  if (!settings.has_archive) co_return;
  const request::Inspect inspect{Place::archive};
  auto round = cluster_->calls().ask_all(std::vector(1, 0), inspect, cluster_->deadline_s());
  auto replies = co_await round;
  throw_if_final(replies);
  if (replies.front().error) co_return;
  StoresFound found;
  found.archive = std::move(replies.front().value);
  archived_ = co_await furthest_in_archive(*cluster_, found);
}

bool Visit::is_archived(const SetId& id) const {
  return archived_ && stands_for(cluster_->settings(), *archived_, id);
}

bool Visit::is_left_to_archive(const SetId& id, const Lookup& files) const {
  if (!is_archived(id)) return false;
  if (!manifest_ || !files.has_all(manifest_->state())) return true;
  // A result outlives a pass that was begun since, for another request.
  const Settings& settings = cluster_->settings();
  const Stage archived = settings.stage_of(archived_.value());
  const bool may_be_wanted = settings.stage_of(*manifest_).outlives(archived) &&
                             archived.request != settings.asking.request;
  return archived.step > id.step && !may_be_wanted;
}

Task<> Visit::catch_up() {
  if (catch_ups_++ >= kMostCatchUps) co_return;
  stores_ = co_await inspect_stores(*cluster_, false);
  std::vector<SetId> newer = stores_.checkpoints_of(run_.value());
  std::erase_if(newer, [this](const SetId& id) { return !known_.insert(id).second; });
  untried_.insert(untried_.begin(), newer.begin(), newer.end());
  if (!newer.empty()) damaged_runs_.erase(*run_);
}

Task<> Visit::next() {
  if (!std::exchange(has_sought_, true)) {
    const std::vector<SetId> found = co_await seek();
    untried_.assign(found.begin(), found.end());
    known_.insert(found.begin(), found.end());
    if (!found.empty()) co_await look_in_archive();
  }
  if (is_readable()) std::erase_if(untried_, [this](auto& id) { return is_of_present_run(id); });
  if (std::exchange(is_unreadable_, false)) co_await catch_up();
  manifest_.reset();
  while (!manifest_ && !untried_.empty()) {
    const SetId id = untried_.front();
    untried_.pop_front();
    run_ = id.incarnation.run();
    const Entry entry{id.incarnation.run(), false};
    co_await enter(*cluster_, entry);
    stores_ = co_await inspect_stores(*cluster_, false);
    Lookup files(*cluster_, stores_);
    manifest_ = co_await files.fetch(id);
    if (is_left_to_archive(id, files)) {
      manifest_.reset();
      continue;
    }
    has_more_ = damaged_runs_.contains(entry.run);
    if (manifest_ && !has_more_) has_more_ = co_await has_result(*cluster_, stores_, *manifest_);
    if (manifest_) co_return;
    damaged_runs_.insert(entry.run);
    co_await catch_up();
    if (damaged_runs_.contains(entry.run))
      cluster_->world().say(
          "another folder's store has this run's fingerprint, but cannot be read");
  }
  if (std::exchange(run_, std::nullopt)) co_await enter(*cluster_, std::nullopt);
}

Task<> Visit::call_on_running_job() {
  const request::AskOccupied ask;
  auto round = cluster_->calls().ask_all(cluster_->keepers(), ask, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  if (std::ranges::none_of(replies, [](const auto& reply) { return reply.value; })) co_return;
  stores_ = co_await inspect_stores(*cluster_, false);
  const std::set<SetId> saved = stores_.held_by_most();
  if (saved.empty()) co_return;
  Lookup files(*cluster_, stores_);
  manifest_ = co_await files.fetch(best_first(saved).front());
  if (!manifest_) co_return;
  if (const bool is_whole = co_await can_read_all(false); !is_whole) manifest_.reset();
}

void Visit::leave() {
  manifest_.reset();
  stores_ = {};
}

std::int64_t Visit::starts() const {
  std::int64_t most = 0;
  for (const auto& store : stores_.machines) {
    if (store && store->start) most = std::max(most, store->start->restarts + 1);
  }
  return most;
}

Task<bool> Visit::can_read_all(bool with_state) const {
  const Lookup files(*cluster_, stores_);
  std::vector<std::pair<int, StoredFile>> copies;
  std::set<std::string> unread;
  for (const PieceSet& set : std::span(manifest_.value().sets).subspan(with_state ? 0 : 1)) {
    for (int rank = 0; !set.is_of_series() && rank < std::ssize(set.pieces); ++rank) {
      const StoredFile file = file_of(set, rank);
      unread.insert(file.name);
      for (const int machine : files.machines_with({set.id, rank}))
        copies.emplace_back(cluster_->placement().handler(rank, machine), file);
    }
  }
  auto reading = cluster_->verify(copies, Place::machine, Reading::cached);
  const Failures failures = co_await reading;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    if (!failures[i]) unread.erase(copies[i].second.name);
  }
  co_return unread.empty();
}

Task<> Visit::read() {
  const std::optional<SetId> id = manifest_.value().id();
  if (const bool has_more = co_await fetch_from_members(*cluster_, stores_, id); has_more)
    stores_ = co_await inspect_stores(*cluster_, false);
  if (const bool is_whole = co_await can_read_all(true); is_whole) co_return;
  is_unreadable_ = true;
  damaged_runs_.insert(run_.value());
  cluster_->note_holders(manifest_.value().machines);
  if (cluster_->absent().empty() || is_archived(*id) || std::exchange(has_waited_, true)) co_return;
  const Settings& settings = cluster_->settings();
  co_await cluster_->await_absent(std::max(settings.holder_wait_s, settings.last_wait_s),
                                  "another folder's checkpoint");
}

Task<> Visit::load(PieceSet set) const {
  const Lookup files(*cluster_, stores_);
  for (const Need& need : needs_of(set)) need.holders() = files.machines_with({set.id, need.rank});
  co_await cluster_->load(set);
}

Task<> Visit::follow(bool branches) {
  std::vector<SetId> checkpoints{manifest_.value().id()};
  std::ranges::copy_if(untried_, std::back_inserter(checkpoints),
                       [this](const SetId& id) { return is_of_present_run(id); });
  manifest_.reset();
  const StoresFound stores = std::exchange(stores_, {});
  if (!branches) co_return cluster_->set_follows(true);
  co_await require_no_gap(*cluster_, stores, checkpoints.front());
  auto branching = branch_off(*cluster_, stores, std::move(checkpoints));
  is_unreadable_ = !co_await branching;
}

}  // namespace sbx::checkpoint
