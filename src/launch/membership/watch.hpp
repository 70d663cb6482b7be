#pragma once

#include <map>
#include <set>
#include <vector>

#include "launch/membership/knowledge.hpp"

namespace sbx::launch {

/// The members at distances 1, 2, 4, ... on the ring, both ways; in a small job, everybody. This
/// holds a binomial tree rooted at every member, so news takes log2(members) hops whoever is dead.
std::vector<MemberId> neighbours(MemberId self, int members);

/// The failure detector. It watches the neighbours, and any other member that this node depends on.
class Watch {
 public:
  struct Peer {
    bool neighbour = false;
    bool met = false;    ///< It has answered in this life, and not refused since.
    bool fresh = true;   ///< The link has not worked yet, and may still be coming up.
    Time heard{0};       ///< When the direct link last worked both ways.
    Time vouched{0};     ///< When it last answered a helper's probe.
    Time needed{0};      ///< When this node last depended on it.
    Stamp stamp{};       ///< Its last, to be echoed.
    Round ranks_of = 0;  ///< The last incarnation that it has run, and in which life.
    std::uint64_t ranks_life = 0;
    Round started_twice = 0;  ///< It lost its disk, and took an old roll call for a new one.
    Round ending = 0;         ///< The last ending that it knows of.
    std::set<std::uint64_t> lives{};            ///< A late message may be from an earlier one.
    std::set<std::uint64_t> lives_at_finish{};  ///< When this node's ranks last finished.
  };

  Watch(const Settings& settings, MemberId self, std::uint64_t life);

  /// Watches a member that need not be a neighbour, for a while or for as long as it is silent.
  void depend_on(MemberId member, Time now);
  /// The link has had its time to come up.
  void give_up_on(MemberId member) { peers_.at(member).fresh = false; }
  /// Another machine has the member's place, and its link needs time to come up.
  void renew(MemberId member, Time now);
  /// Forgets what is no longer needed.
  void expire(Time now);

  void note_finish() {
    for (auto& [member, peer] : peers_) peer.lives_at_finish = peer.lives;
  }

  /// Takes in a message. Returns the members for which this node has been probing its sender.
  std::set<MemberId> hear(MemberId from, const Gossip& gossip, Time now);
  /// Returns whether this node should probe a suspect on another's behalf.
  bool take_errand(MemberId asker, MemberId suspect, Time now);
  /// The member's host says that nothing listens on its port. Returns whether that is news.
  bool refused(MemberId member, Time now);

  /// The ranks stand still. A neighbour that has been silent on all routes for `enough` then counts
  /// as silent for a whole timeout.
  void lose_patience(MemberId member, Time enough, Time now);

  /// Whether it is time to probe the peer by another route.
  [[nodiscard]] bool doubtful(const Peer& peer, Time now) const {
    return now - peer.heard > doubt_after_;
  }
  [[nodiscard]] bool silent(const Peer& peer, Time now) const {
    return now - peer.heard > timeout_;
  }
  /// Silent on the other routes too. A fresh link cannot tell, and only a neighbour has routes that
  /// are in use.
  [[nodiscard]] bool dead(const Peer& peer, Time now) const {
    return peer.neighbour && !peer.fresh && silent(peer, now) && now - peer.vouched > timeout_;
  }
  /// How long the direct link may fail before it counts as cut.
  [[nodiscard]] Time patience(const Peer& peer) const {
    return peer.fresh ? first_contact_ : 2 * timeout_;
  }
  /// A few neighbours that are in touch, different ones each turn. Those that watch the suspect
  /// themselves come first, since they need no new link.
  [[nodiscard]] std::set<MemberId> next_helpers(MemberId suspect, Time now) const;
  /// Whether any peer has answered lately, or there are none.
  [[nodiscard]] bool in_touch(Time now) const;
  [[nodiscard]] bool met_all() const;
  [[nodiscard]] bool mostly_silent(Time now) const;
  [[nodiscard]] const std::map<MemberId, Peer>& peers() const { return peers_; }

 private:
  struct Errand {
    std::set<MemberId> askers;
    Time since{0};
  };

  MemberId self_;
  std::uint64_t life_;
  Time timeout_;
  Time doubt_after_;
  Time heartbeat_;
  Time first_contact_;
  int members_;
  std::map<MemberId, Peer> peers_;
  std::map<MemberId, Errand> errands_;  ///< By the member to probe.
};

}  // namespace sbx::launch
