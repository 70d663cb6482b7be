// Whole jobs in simulated time, on machines whose speeds are noisy and whose work follows another
// law than the one that the cuts assume.
#include "seating/choice.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "machines.hpp"

namespace sbx::seating {
namespace {

constexpr double kRestart_s = 25;

struct Job {
  unsigned seed = 1;
  Cuts even = even_cuts(16, 8, 864);
  std::int64_t steps = 6000;
  int spares = 0;
  double spread = kSpread;
  bool fits = true;
  bool acts = true;
  double seen_by_test = 0.7;  ///< The power of a machine's slowness that the speed test shows.
  double link_s = 0;
  bool boxes_matter = true;
  /// Of the machine with that number. Spares come after those with seats.
  std::function<double(int machine, double now_s)> slowness = [](int, double) { return 1; };
  int loud_seat = -1;

  double now_s = 0;
  int restarts = 0;
  int readings = 0;
  double last_step_s = 0;
  std::vector<int> seated{};

  std::mt19937 random{seed};
  std::vector<Cost> machines{};
  Notes notes{};

  Job& run() {
    seated = even.place;
    machines = unequal_machines(random, static_cast<int>(seated.size()) + spares, spread);
    if (fits && acts) {
      notes = {.cuts = even, .steps_left = steps};
      start(Start::first);
      const auto leaving = leaving_at_first(notes, {steps, 8, spares});
      replace(leaving);
      now_s += leaving.empty() ? 0 : 8;
      notes = {.cuts = even, .steps_left = steps};
      start(Start::first);
    }
    while (const auto move = take_steps()) {
      ++restarts;
      replace(move->leaving);
      const Cuts before = notes.cuts;
      if (fits) start(Start::restart);
      now_s += kRestart_s + (notes.cuts == before ? 0 : 100 * last_step_s);
    }
    return *this;
  }

  void replace(std::span<const int> leaving) {
    for (const int seat : leaving) seated[seat] = static_cast<int>(seated.size()) + --spares;
  }

  void start(Start kind) {
    std::vector<double> tested_s;
    tested_s.reserve(seated.size());
    for (const int m : seated) {
      const double slow = machines[m].seconds / kMedian_s * slowness(m, now_s);
      tested_s.push_back(0.1 * std::pow(slow, seen_by_test) * chance(random, 0.25 * spread + 0.01));
    }
    take_test(notes, std::vector<std::uint64_t>(seated.begin(), seated.end()), tested_s, true);
    choose_cuts(notes, kind);
  }

  Reading read(std::int64_t count) {
    const Cuts& cuts = notes.cuts.place.empty() || !boxes_matter ? even : notes.cuts;
    Reading reading;
    const std::array usual{cuts.even(0), cuts.even(1)};
    for (int seat = 0; seat < std::ssize(seated); ++seat) {
      const double x = static_cast<double>(cuts.thickness[0][cuts.line(seat, 0)]) / usual[0];
      const double y = static_cast<double>(cuts.thickness[1][cuts.line(seat, 1)]) / usual[1];
      reading.costs.push_back(machines[seated[seat]]);
      reading.costs.back().seconds *= (0.25 + 0.5 * x * y + 0.08 * x + 0.17 * y) *
                                      chance(random, 0.1) * slowness(seated[seat], now_s) *
                                      (seat == loud_seat ? 2 : 1);
    }
    reading.step_s = std::max(link_s, std::ranges::max(seconds_of(reading.costs)));
    count = std::min(count, steps);
    steps -= count;
    now_s += static_cast<double>(count) * reading.step_s;
    last_step_s += (reading.step_s - last_step_s) / 4;
    return reading;
  }

  std::optional<Move> take_steps() {
    Policy policy(notes);
    for (std::int64_t window = 16; steps > 0;) {
      const std::int64_t before = steps;
      for (auto left = policy.pause(); left > 0 && steps > 0; left -= window) read(window);
      const Reading reading = read(window);
      window = window_for(reading.step_s);
      if (!acts) continue;
      ++readings;
      policy.take(reading, before - steps, {steps, kRestart_s, spares});
      auto move = policy.move();
      if (move && !move->leaving.empty()) {
        std::vector<double> tested_s(seated.size());
        std::ranges::transform(seated, tested_s.begin(),
                               [&](int m) { return machines[m].seconds * slowness(m, now_s); });
        move = policy.move_after_test(tested_s);
      }
      if (move) policy.make(*move);
      notes = policy.notes();
      if (move) return move;
    }
    return {};
  }
};

/// The mean over a few seeds, in steps of the median machine.
double mean_step(const char* what, const Job& kind, unsigned seeds = 4) {
  double sum = 0;
  int restarts = 0;
  for (unsigned seed = 1; seed <= seeds; ++seed) {
    Job job = kind;
    job.random.seed(seed);
    sum += job.run().now_s / kMedian_s / static_cast<double>(kind.steps * seeds);
    restarts += job.restarts;
    EXPECT_LE(job.restarts, 2) << what;
  }
  std::printf("%s: %.2f, with %d restarts in %u jobs\n", what, sum, restarts, seeds);
  return sum;
}

TEST(Seats, OfUnequalMachinesShortenTheWholeJob) {
  for (const Cuts& even : {even_cuts(16, 8, 864), even_cuts(32, 31, 2160)}) {
    const double before = mean_step("even", {.even = even, .acts = false});
    EXPECT_LT(mean_step("spares", {.even = even, .spares = 8, .fits = false}), before / 1.05);
    EXPECT_LT(mean_step("cuts", {.even = even}), before / 1.4);
    EXPECT_LT(mean_step("cuts, blind test", {.even = even, .seen_by_test = 0}), before / 1.3);
    EXPECT_LT(mean_step("both", {.even = even, .spares = 8}), before / 1.5);
  }
}

TEST(Seats, OfAShortJobAreChosenOnceByTheSpeedTest) {
  EXPECT_LT(mean_step("short", {.steps = 400, .spares = 4}),
            mean_step("short, even", {.steps = 400, .acts = false}) / 1.3);
  EXPECT_EQ(Job({.steps = 400, .seen_by_test = 0}).run().restarts, 0);
}

TEST(Seats, OfEqualMachinesStayEvenAndAreSeldomRead) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    const Job job = Job{.seed = seed, .spares = 4, .spread = 0}.run();
    EXPECT_EQ(job.notes.cuts, job.even);
    EXPECT_EQ(job.restarts, 0);
    EXPECT_LT(job.readings, 60);
  }
}

TEST(Seats, OfMachinesThatAreTwiceAsSlowGoToSparesAtOneRestart) {
  for (const double from_s : {0, 300}) {
    const auto slowness = [=](int m, double now_s) {
      return m % 50 == 7 && now_s >= from_s ? 2 : 1;
    };
    const Job job = Job{.spares = 4, .spread = 0, .fits = false, .slowness = slowness}.run();
    EXPECT_EQ(job.restarts, 1);
    for (const int seat : {7, 57, 107}) EXPECT_GE(job.seated[seat], 128);
  }
}

TEST(Seats, OfASlowMachineChangeThoughAnotherHasHiccups) {
  const auto slowness = [](int m, double now_s) {
    return m == 7 || (m == 9 && std::fmod(now_s, 25) < 3) ? 2.5 : 1;
  };
  EXPECT_GE(Job({.spares = 1, .spread = 0, .fits = false, .slowness = slowness}).run().seated[7],
            128);
}

TEST(Seats, StayThroughHiccups) {
  const auto slowness = [](int m, double now_s) {
    return m == 7 && std::fmod(now_s, 60) > 45 ? 5 : 1;
  };
  EXPECT_EQ(Job({.spares = 4, .spread = 0, .slowness = slowness}).run().restarts, 0);
}

TEST(Seats, StayWhereTheLinksSetTheStep) {
  EXPECT_EQ(Job({.spares = 4, .seen_by_test = 0, .link_s = 1}).run().restarts, 0);
}

TEST(Seats, WithMoreWorkAreNoReasonForASpare) {
  EXPECT_EQ(Job({.spares = 4, .spread = 0, .fits = false, .loud_seat = 7}).run().restarts, 0);
}

TEST(Seats, AreNotChangedAgainAndAgainForAGainThatDoesNotCome) {
  EXPECT_LE(Job({.steps = 50'000, .seen_by_test = 0, .boxes_matter = false}).run().restarts, 2);
  Job job{.steps = 50'000, .spares = 20, .spread = 0};
  job.slowness = [&job](int m, double) {
    return m == 1 + job.restarts && job.readings > 0 ? 2 : 1;
  };
  EXPECT_EQ(job.run().restarts, 2);
}

TEST(Seats, AreKeptAfterALossAndByTheNextJobUnlessOthersPay) {
  Job job{.spares = 1};
  job.run();
  const Cuts cuts = job.notes.cuts;
  job.notes.steps_left = 100;
  job.machines.push_back({2 * kMedian_s});
  job.seated[5] = 129;
  job.start(Start::restart);
  EXPECT_EQ(job.notes.cuts, cuts);
  job.seated[5] = 5;
  job.start(Start::next_job);
  EXPECT_EQ(job.notes.cuts, cuts);
  job.notes.steps_left = 5000;
  job.seated[5] = 129;
  job.start(Start::restart);
  EXPECT_NE(job.notes.cuts, cuts);
}

}  // namespace
}  // namespace sbx::seating
