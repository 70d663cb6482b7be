#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "launch/membership/watch.hpp"

namespace sbx::launch {

/// If most nodes are killed, no ending is voted. This tells one that lingers whether they have come
/// back for its job, or for one with other variables, which its ranks would lack.
class Environments {
 public:
  explicit Environments(std::uint64_t own) : own_(own) {}

  [[nodiscard]] std::uint64_t own() const { return own_; }

  /// `job` is the one that this node has seen run.
  void hear(MemberId member, const Gossip& gossip, JobId job) {
    const auto found = peers_.find(member);
    if (job != 0 && found != peers_.end()) {
      InJob& before = found->second;
      // Each host may have variables of its own, so a member is compared with its earlier self.
      before.changed = gossip.environment != before.environment && gossip.environment != own_;
      const JobId its_job = before.job != 0 ? before.job : job;
      is_outlived_ |= before.changed && gossip.job != 0 && gossip.job != its_job;
    }
    // The others may be killed before they tell of the job, so their word from before it counts.
    if (job == 0 || gossip.job == job)
      peers_[member] = {job, gossip.stamp.life, gossip.environment};
  }

  /// Another machine has the member's place.
  void forget(MemberId member) { peers_.erase(member); }

  /// Whether a member of its job has gone on to another, with a new environment. This holds
  /// whoever first told of that job, and though each host has variables of its own.
  [[nodiscard]] bool is_outlived() const { return is_outlived_; }

  /// Whether a member has left the job, and is back with another environment.
  [[nodiscard]] bool has_changed() const {
    return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.changed; });
  }

  /// Whether, besides, the job has lost half of this node and its neighbours, or more.
  [[nodiscard]] bool is_left_over(const Watch& watch, Time now) const {
    if (!has_changed()) return false;
    int lead_of_survivors = 1;
    for (const auto& [member, peer] : watch.peers()) {
      if (!peer.neighbour) continue;
      const bool survives = peers_.contains(member) && peers_.at(member).life == peer.stamp.life &&
                            peer.met && !watch.doubtful(peer, now);
      lead_of_survivors += survives ? 1 : -1;
    }
    return lead_of_survivors <= 0;
  }

 private:
  struct InJob {
    JobId job = 0;
    std::uint64_t life = 0;
    std::uint64_t environment = 0;
    bool changed = false;
  };

  std::uint64_t own_;
  std::map<MemberId, InJob> peers_;
  bool is_outlived_ = false;
};

}  // namespace sbx::launch
