#include "budget/ledger.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>
#include <vector>

#include "budget/cadence.hpp"
#include "sbx/error.hpp"

namespace sbx::budget {
namespace {

constexpr Terms lab{.tolerance = 1e-3, .steps = 50'000};

Ledger after(std::int64_t steps, const Terms& terms = lab) {
  Ledger ledger(terms);
  ledger.note_precision(6e-8);
  ledger.note_energy(1);
  for (std::int64_t step = 1; step <= steps; ++step)
    ledger.book_steps(1, ledger.step_allowance(step));
  return ledger;
}

Ledger reloaded(const Ledger& ledger, const Terms& terms) {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  ledger.save(out);
  base::ByteReader in(bytes, "ledger");
  Ledger loaded(terms);
  loaded.load(in, 5);
  in.expect_end();
  return loaded;
}

TEST(Ledger, IsLosslessWithoutAUsableEnergy) {
  for (const double energy : {0.0, -1.0, std::nan(""), HUGE_VAL}) {
    Ledger ledger(lab);
    ledger.note_energy(energy);
    EXPECT_EQ(ledger.step_allowance(1), 0);
    EXPECT_EQ(ledger.restart_allowance(), 0);
  }
}

TEST(Ledger, SpendsItsWholeShareEvenly) {
  EXPECT_NEAR(after(25'000).spent(), kStepShare * 0.5e-6, 1e-12);
  EXPECT_NEAR(after(50'000).spent(), kStepShare * 1e-6, 1e-10);
}

/// The allowance for the step after those that ended with these energies, in an absorbing box.
double allowance_after(const std::vector<double>& energies, std::int64_t budget_steps = 1000,
                       std::int64_t quiet_steps = 900) {
  Ledger ledger({.tolerance = 1e-3, .steps = budget_steps});
  ledger.expect(forecast({.wall_rate = 0.01, .quiet_steps = quiet_steps}, 1000, 1e-8));
  for (const double energy : energies) {
    ledger.book_steps(1, 0);
    ledger.note_energy(energy);
  }
  return ledger.step_allowance(std::ssize(energies) + 1);
}

/// Level for 100 steps, and then falling by so many dB in each 100.
std::vector<double> decline(double db, int steps) {
  std::vector<double> energies(100, 1);
  while (std::ssize(energies) < steps)
    energies.push_back(energies.back() * std::pow(10, -db / 1e3));
  return energies;
}

TEST(Ledger, AllowsMoreNoiseOnceAFieldIsSeenToFadeSlowly) {
  const double feared = allowance_after(decline(2, 100));
  const double seen = allowance_after(decline(2, 800));
  EXPECT_GT(seen, 1e5 * feared);
  EXPECT_LT(200 * seen, 1e-6 * decline(2, 1000).back());
}

TEST(Ledger, LearnsFromOnePauseBetweenSourcesWhatTheOthersLeave) {
  auto energies = decline(2, 250);
  const double feared = allowance_after(energies, 1000, 150);
  energies.push_back(1);
  EXPECT_GT(allowance_after(energies, 1000, 150), 1e5 * feared);
  EXPECT_EQ(allowance_after(energies, 1000, 300), feared) << "a longer pause is to come";
}

TEST(Ledger, KeepsToTheForecastWhileTheFieldMayStillVanish) {
  const double feared = allowance_after(decline(2, 100));
  EXPECT_EQ(allowance_after(decline(2, 500)), feared) << "it has hardly fallen";
  EXPECT_EQ(allowance_after(decline(10, 400)), feared) << "it falls quickly";
  EXPECT_LT(allowance_after(decline(2, 800), 50'000), 1.01 * feared) << "the run may be extended";
  auto energies = decline(2, 800);
  energies.push_back(1.1 * energies.back());
  EXPECT_EQ(allowance_after(energies), feared) << "a source has fired";
  energies.back() /= 2;
  EXPECT_EQ(allowance_after(energies), feared) << "it has begun to fall quickly";
}

TEST(Ledger, KeepsStepsAndRestartsUnderARisingCeiling) {
  Ledger ledger(lab);
  ledger.note_energy(1);
  const double free = ledger.step_allowance(1);
  for (const double ceiling : {0.0, -1.0, std::nan("")}) {
    ledger.set_ceiling(ceiling);
    EXPECT_EQ(ledger.step_allowance(1), 0);
    EXPECT_EQ(ledger.restart_allowance(), 0);
  }
  ledger.set_ceiling(1);
  EXPECT_EQ(ledger.step_allowance(1), free);
  for (std::int64_t step = 1; step <= lab.steps; ++step) {
    const double ceiling = 1e-14 * static_cast<double>(step);
    ledger.set_ceiling(ceiling);
    ledger.book_steps(1, ledger.step_allowance(step));
    if (step % 10 == 0) ledger.book_restart(ledger.restart_allowance());
    ASSERT_LE(ledger.spent(), ceiling);
  }
  EXPECT_GT(ledger.spent(), 0.4 * 1e-14 * lab.steps);
}

TEST(Ledger, KeepsRestartsWithinTheirReserveIfAllErrOneWay) {
  Ledger ledger(lab);
  ledger.note_energy(1);
  double norm = 0;
  for (int restart = 0; restart < 500; ++restart) {
    ledger.book_steps(lab.steps / 500, 0);
    const double charge = ledger.restart_allowance();
    ASSERT_GT(charge, 0);
    ledger.book_restart(charge);
    norm += std::sqrt(charge);
  }
  EXPECT_NEAR(ledger.spent_on_restarts(), norm * norm, 1e-9 * norm * norm);
  EXPECT_LE(norm * norm, kRestartShare * ledger.limit());
}

TEST(Ledger, LeavesEachOfManyRestartsATenthOfAnEvenShare) {
  for (const int restarts : {30, 300, 3000}) {
    Ledger ledger(lab);
    ledger.note_energy(1);
    const double even = std::sqrt(kRestartShare * ledger.limit()) / restarts;
    for (int restart = 0; restart < restarts; ++restart) {
      ledger.book_steps(lab.steps / restarts, 0);
      ASSERT_GT(std::sqrt(ledger.restart_allowance()), even / 10) << restart << " of " << restarts;
      ledger.book_restart(ledger.restart_allowance());
    }
  }
}

TEST(Ledger, RestartsLosslesslyUnderACeilingThatRoundOffWouldPass) {
  Ledger ledger = after(1, {.tolerance = 1e-3, .steps = 1000, .round_off = 1});
  ledger.set_ceiling(1000 * ledger.rounding());
  EXPECT_EQ(ledger.restart_allowance(), 0);
}

TEST(Ledger, DoesNotCatchUpAfterLosslessSteps) {
  Ledger ledger(lab);
  ledger.note_energy(1);
  const double first = ledger.step_allowance(1);
  for (int step = 0; step < 49'000; ++step) ledger.book_steps(1, 0);
  EXPECT_EQ(ledger.step_allowance(49'001), first);
}

TEST(Ledger, DoesNotCountOnAPeakThatLastsAMoment) {
  Ledger ledger(lab);
  for (int step = 1; step <= 400; ++step) {
    ledger.book_steps(1, 0);
    ledger.note_energy(step > 100 && step < 140 ? 9 : step < 300 ? 2 : 1);
  }
  EXPECT_EQ(ledger.peak_energy(), 2);
}

TEST(Ledger, IsLosslessThroughoutIfRoundOffNeedsTheBudget) {
  const Terms tight{.tolerance = 1e-4, .steps = 50'000, .round_off = 8};
  EXPECT_EQ(after(100, tight).spent(), 0);
  EXPECT_EQ(after(100, tight).restart_allowance(), 0);
}

TEST(Ledger, PaysForRoundOffFromTheSameShare) {
  const Terms single{.tolerance = 1e-3, .steps = 50'000, .round_off = 40};
  EXPECT_LT(after(0, single).step_allowance(1), 0.7 * after(0).step_allowance(1));
  EXPECT_NEAR(after(50'000, single).spent(), kStepShare * 1e-6, 1e-10);
}

TEST(Ledger, StaysLossyAndWithinThePromisePastItsBudget) {
  const Ledger ledger = after(100'000, {.tolerance = 1e-3, .steps = 1000});
  EXPECT_GT(ledger.step_allowance(100'001), 0);
  EXPECT_LE(ledger.spent(), (kStepShare + kOvertimeShare) * 1e-6);
}

TEST(Ledger, IsOverdrawnByRoundOffThatWasStatedTooLow) {
  for (const double share : {0.5, 1.5}) {
    Ledger ledger({.tolerance = 1e-3, .steps = 1000, .round_off = 8});
    ledger.note_precision(0x1p-24);
    ledger.note_round_off(share * 1e-6 / 1000);
    for (std::int64_t step = 1; step <= 1000; ++step) {
      ledger.book_steps(1, step < 5 ? 1e-15 : ledger.step_allowance(step));
      ledger.note_energy(1);
    }
    ledger.note_energy(1e6);  // A louder source does not make the earlier steps right.
    EXPECT_EQ(ledger.overdrawn(), share > 1);
  }
}

TEST(Ledger, RefusesDamagedAmounts) {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  after(10).save(out);
  bytes.back() = std::byte{0xff};
  base::ByteReader in(bytes, "ledger");
  EXPECT_THROW(Ledger(lab).load(in, 3), Error);
}

/// A run that takes all that it is allowed, learns its totals late, and restarts often.
class GreedyRun {
 public:
  explicit GreedyRun(unsigned seed) : random_(seed) {
    terms_.steps = 1 + static_cast<std::int64_t>(std::pow(3000, uniform()));
    ledger_ = Ledger(terms_);
  }

  void step() {
    ++step_;
    if (uniform() < 0.02) energy_ *= std::pow(10, 8 * uniform() - 4);
    peak_ = std::max(peak_, energy_);
    const double charge = ledger_.step_allowance(step_);
    error_ += charge;
    unbooked_.emplace_back(charge, energy_);
    book_all_but(kMostUnbooked);
    if (uniform() < 0.05) restart();
  }
  void extend() {
    terms_.steps *= 3;
    restart();
  }
  [[nodiscard]] std::int64_t steps() const { return terms_.steps; }
  [[nodiscard]] double share_used() const { return error_ / (1e-6 * peak_); }

 private:
  double uniform() { return std::uniform_real_distribution<>()(random_); }
  void book_all_but(std::size_t late) {
    for (; unbooked_.size() > late; unbooked_.pop_front()) {
      ledger_.book_steps(1, unbooked_.front().first);
      ledger_.note_energy(unbooked_.front().second);
    }
  }
  void restart() {
    book_all_but(0);
    const double charge = ledger_.restart_allowance();
    ledger_ = reloaded(ledger_, terms_);
    ledger_.book_restart(charge);
    error_ += charge;
  }

  std::mt19937_64 random_;
  Terms terms_ = lab;
  Ledger ledger_{lab};
  std::deque<std::pair<double, double>> unbooked_;
  std::int64_t step_ = 0;
  double energy_ = 1;
  double peak_ = 0;
  double error_ = 0;
};

TEST(Ledger, KeepsToTheSquareRootLawWhateverTheEnergyAndRestarts) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    GreedyRun run(seed);
    for (std::int64_t step = 1; step <= run.steps(); ++step) {
      run.step();
      ASSERT_LE(run.share_used(), 0.95 * static_cast<double>(step) / run.steps()) << seed;
    }
  }
}

TEST(Ledger, IsNeverOverdrawnByOvertimeOrExtension) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    GreedyRun run(seed);
    for (int round = 0; round < 2; ++round, run.extend()) {
      for (std::int64_t step = 0; step < 3 * run.steps(); ++step) {
        run.step();
        ASSERT_LE(run.share_used(), 0.96) << seed;
      }
    }
  }
}

/// The steps in which the cadence asks, out of 1000, for an energy that changes by `factor` a step.
int reports(double factor) {
  Cadence cadence;
  int count = 0;
  for (int step = 1; step <= 1000; ++step) {
    if (!cadence.wants(step)) continue;
    cadence.reported(step);
    cadence.note_energy(std::pow(factor, step));
    ++count;
  }
  return count;
}

TEST(Ledger, SpendsLessForAnAuditButNeverLessInAStepThanALongRun) {
  EXPECT_DOUBLE_EQ(thrift_for_audit({.tolerance = 1e-3, .steps = 500}), 0.05);
  EXPECT_DOUBLE_EQ(thrift_for_audit({.tolerance = 1e-3, .steps = 10'000}), 0.25);
  EXPECT_DOUBLE_EQ(thrift_for_audit({.tolerance = 1e-3, .steps = 500, .noise_share = 0.1}), 0.5);
  EXPECT_EQ(thrift_for_audit({.tolerance = 1e-4, .steps = 2000}), 1);
  EXPECT_EQ(thrift_for_audit(lab), 1);
}

TEST(Ledger, AimsASecondPassByWhatAThriftyOneSpent) {
  Ledger ledger({.tolerance = 1e-3, .steps = 100});
  ledger.set_thrift(0.05);
  const auto take_pass = [&] {
    ledger.note_energy(1);
    for (int step = 1; step <= 100; ++step) ledger.book_steps(1, ledger.step_allowance(step));
    return ledger.spent();
  };
  const double first = take_pass();
  EXPECT_NEAR(first, 0.05 * kStepShare * 1e-6, 1e-12);
  ledger.start_over(0.5);
  EXPECT_NEAR(take_pass(), first / 2, 1e-12);
}

TEST(Cadence, AsksOftenOnlyWhileTheEnergyChanges) {
  EXPECT_EQ(reports(1.5), 1000);
  EXPECT_EQ(reports(0.7), 1000);
  EXPECT_LT(reports(0.99), 120);
  EXPECT_LT(reports(1), 45);
}

TEST(Cadence, SoonAsksSeldomForADearEnergyThatIsSteady) {
  Cadence cadence;
  cadence.slow_down();
  std::vector<int> steps;
  for (int step = 1; step <= 1000; ++step) {
    if (!cadence.wants(step)) continue;
    cadence.reported(step);
    cadence.note_energy(1);
    steps.push_back(step);
  }
  EXPECT_LE(steps.size(), 10);
  EXPECT_EQ(steps.back() - steps[steps.size() - 2], 256);
}

}  // namespace
}  // namespace sbx::budget
