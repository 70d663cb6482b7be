// The real pacers of many ranks, on simulated links that drop what overflows their queues.
#include <gtest/gtest.h>

#include <algorithm>
#include <queue>
#include <random>
#include <vector>

#include "exchange/transport/pacer.hpp"

namespace sbx::exchange {
namespace {

constexpr int kMachines = 32;
constexpr int kRanksEach = 4;
constexpr int kParcelsEach = 4;  ///< For each peer in each transpose.
constexpr double kBytes = 40e3;
constexpr double kLink = 25e6;
constexpr double kTickS = 1e-3;
constexpr double kWireS = 2e-3;
constexpr double kResendS = 0.2;
constexpr double kGivenUpS = 30;
constexpr int kParcels = kParcelsEach * (kMachines - 1);
constexpr double kTransposeS = kRanksEach * kParcels * kBytes / kLink;

struct Network {
  double queue_bytes = 1e6;
  double timed = 1;        ///< The measured speed, over the true one.
  double stall_share = 0;  ///< Of its time, for which a machine's ranks do not run.
  int late_machines = 0;
  double late_s = 0;  ///< By which those begin each transpose after the others.
};

class AllToAll {
 public:
  explicit AllToAll(const Network& network) : network_(network) {
    for (Rank& rank : ranks_) rank.pacer.set_link(network.timed * kLink / kRanksEach, 15e-3);
  }

  /// The time of one more transpose, less the late machines' delay, over what its bytes need.
  double transpose() {
    const double start_s = now_s_;
    for (int machine = 0; machine < network_.late_machines; ++machine)
      machines_[machine].runs_from_s = now_s_ + network_.late_s;
    for (Rank& rank : ranks_) {
      rank.sent = rank.arrived = rank.noted = 0;
      rank.pacer.begin();
    }
    const auto waits = [](const Rank& rank) { return rank.arrived < kParcels; };
    for (; std::ranges::any_of(ranks_, waits) && now_s_ < start_s + kGivenUpS; now_s_ += kTickS) {
      while (!hops_.empty() && hops_.top().at_s <= now_s_) carry_one();
      for (int machine = 0; machine < kMachines; ++machine) run(machine);
    }
    for (Rank& rank : ranks_) rank.pacer.end();
    return (now_s_ - start_s - network_.late_s) / kTransposeS;
  }

 private:
  enum Place { sender, out_queue, in_queue };
  struct Hop {
    double at_s;
    Place leaves;
    int from;
    int to;
    double resend_s = kResendS;
    bool operator<(const Hop& other) const { return at_s > other.at_s; }
  };
  struct Machine {
    double runs_from_s = 0;
    double out_busy_until_s = 0;
    double in_busy_until_s = 0;
  };
  struct Rank {
    Pacer pacer{kRanksEach};
    int sent = 0;
    int arrived = 0;
    int noted = 0;
  };

  void run(int machine) {
    constexpr double kStallS = 0.1;
    double& runs_from_s = machines_[machine].runs_from_s;
    if (now_s_ < runs_from_s) return;
    if (static_cast<double>(random_()) / std::mt19937::max() <
        network_.stall_share * kTickS / kStallS)
      runs_from_s = now_s_ + kStallS;
    for (int from = machine * kRanksEach; from < (machine + 1) * kRanksEach; ++from) {
      auto& [pacer, sent, arrived, noted] = ranks_[from];
      for (; noted < arrived; ++noted) pacer.note_arrival(kBytes);
      pacer.expect(arrived < kParcels ? Pacer::Arrivals::even : Pacer::Arrivals::over);
      for (; sent < kParcels && pacer.allows(kBytes, now_s_); ++sent) {
        pacer.note_departure(kBytes, now_s_);
        const int ahead = kRanksEach * (1 + sent % (kMachines - 1));
        hops_.push({now_s_, sender, from, (from + ahead) % (kMachines * kRanksEach)});
      }
      if (sent < kParcels) pacer.note_wait();
    }
  }

  void carry_one() {
    const Hop hop = hops_.top();
    hops_.pop();
    if (hop.leaves == in_queue) return static_cast<void>(++ranks_[hop.to].arrived);
    const bool is_out = hop.leaves == sender;
    double& busy_until_s = is_out ? machines_[hop.from / kRanksEach].out_busy_until_s
                                  : machines_[hop.to / kRanksEach].in_busy_until_s;
    if ((busy_until_s - hop.at_s) * kLink + kBytes > network_.queue_bytes)
      return hops_.push({hop.at_s + hop.resend_s, sender, hop.from, hop.to, 2 * hop.resend_s});
    busy_until_s = std::max(busy_until_s, hop.at_s) + kBytes / kLink;
    hops_.push({busy_until_s + (is_out ? kWireS : 0), is_out ? out_queue : in_queue, hop.from,
                hop.to, hop.resend_s});
  }

  Network network_;
  std::mt19937 random_{1};
  double now_s_ = 0;
  std::vector<Machine> machines_ = std::vector<Machine>(kMachines);
  std::vector<Rank> ranks_ = std::vector<Rank>(std::size_t{kMachines} * kRanksEach);
  std::priority_queue<Hop> hops_;
};

/// The mean of eight transposes after the first, whose pace rests on the timing alone.
double over_bytes(const Network& network) {
  constexpr int kTransposes = 8;
  AllToAll ranks(network);
  ranks.transpose();
  double sum = 0;
  for (int i = 0; i < kTransposes; ++i) sum += ranks.transpose();
  return sum / kTransposes;
}

TEST(AllToAll, FillsItsLinksHoweverTheyWereTimed) {
  for (const double timed : {0.4, 1.0, 4.0}) EXPECT_LT(over_bytes({.timed = timed}), 1.1) << timed;
}

TEST(AllToAll, LosesOnlyTheDelayOfLatePeers) {
  for (const double queue_bytes : {1e6, 64e6}) {
    for (const int late : {1, kMachines / 2}) {
      EXPECT_LT(over_bytes({.queue_bytes = queue_bytes, .late_machines = late, .late_s = 0.5}),
                queue_bytes > 1e6 ? 1.05 : 1.3)
          << late << " late, with queues of " << queue_bytes;
    }
  }
}

TEST(AllToAll, KeepsItsPaceAmongStallingMachines) {
  EXPECT_LT(over_bytes({.timed = 0.4, .stall_share = 0.05}), 1.8);
  EXPECT_LT(over_bytes({.timed = 1, .stall_share = 0.05}), 1.8);
  EXPECT_LT(over_bytes({.timed = 4, .stall_share = 0.05}), 2.2);
}

}  // namespace
}  // namespace sbx::exchange
