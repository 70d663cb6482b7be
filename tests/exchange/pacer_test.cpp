#include "exchange/transport/pacer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "exchange/transport/transfer.hpp"

namespace sbx::exchange {
namespace {

constexpr std::int64_t kFragment = fragment_bytes(Route::far);

/// Ranks with a random, lopsided layout, whose fragments arrive as soon as they are sent.
class Network {
 public:
  explicit Network(std::mt19937& random) : ranks_(2 + random() % 6) {
    for (Rank& sender : ranks_) {
      for (int turn = 0, turns = static_cast<int>(random() % 8); turn < turns; ++turn) {
        const std::size_t receiver = random() % ranks_.size();
        for (int index = 0, chunks = static_cast<int>(random() % 4); index < chunks; ++index) {
          const Appointment chunk{{index, turn}, receiver, 1 + static_cast<int>(random() % 300000)};
          sender.sent.push_back(chunk);
          ranks_[receiver].received.push_back(chunk);
        }
      }
    }
    for (Rank& rank : ranks_) {
      std::ranges::sort(rank.sent, {}, &Appointment::moment);
      std::ranges::sort(rank.received, {}, &Appointment::moment);
      rank.pacer = Pacer(rank.sent, rank.received);
      rank.bytes_per_value = random() % 2 == 0 ? 8 : 0.1 * static_cast<double>(random() % 80);
    }
  }

  /// Returns whether everything was sent.
  bool run() {
    while (std::ranges::any_of(ranks_, [this](Rank& rank) { return send_fragment(rank); })) {
    }
    return std::ranges::all_of(ranks_, [](const Rank& r) { return r.next == r.sent.size(); });
  }

 private:
  struct Rank {
    std::vector<Appointment> sent;  ///< Here a slot names the receiver.
    std::vector<Appointment> received;
    Pacer pacer;
    double bytes_per_value = 0;
    std::size_t next = 0;
    std::int64_t offset = 0;
    Intake intake;
  };

  bool send_fragment(Rank& rank) {
    if (rank.next == rank.sent.size()) return false;
    const Appointment& chunk = rank.sent[rank.next];
    const auto size = static_cast<std::int64_t>(rank.bytes_per_value * chunk.values);
    const auto bytes = std::min(size - rank.offset, kFragment);
    if (!rank.pacer.allows({rank.next, rank.offset, bytes}, rank.intake, rank.bytes_per_value)) {
      return false;
    }
    Intake& intake = ranks_[chunk.slot].intake;
    intake.partial_bytes += bytes;
    rank.offset += bytes;
    if (bytes < kFragment) {
      intake = {intake.values + chunk.values, intake.partial_bytes - size};
      rank.offset = 0;
      ++rank.next;
    }
    return true;
  }

  std::vector<Rank> ranks_;
};

TEST(Pacer, NeverDeadlocks) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 5000; ++trial) ASSERT_TRUE(Network(random).run()) << trial;
}

TEST(Pacer, HoldsARankOneWindowAheadAndWidensTheWindowOnAFastOrLongLink) {
  std::vector<Appointment> chunks(1000, {.moment = {}, .slot = 0, .values = 1024});
  for (int turn = 0; turn < std::ssize(chunks); ++turn) chunks[turn].moment.turn = turn;
  Pacer pacer(chunks, chunks);
  const auto chunks_allowed = [&](const Intake& intake) {
    std::size_t next = 0;
    while (pacer.allows({next, 0, 4096}, intake, 4)) ++next;
    return next;
  };
  EXPECT_EQ(chunks_allowed({}), 24);
  EXPECT_EQ(chunks_allowed({.values = 10 * 1024}), 34);
  pacer.learn(1000 * 4096, 0.004, 0);
  EXPECT_NEAR(chunks_allowed({}), 500, 1);
  pacer.learn(1000 * 4096, 0.16, 0.002);
  EXPECT_GT(chunks_allowed({}), 24 + 2 * 12);
}

}  // namespace
}  // namespace sbx::exchange
