// Damage that is seen is rolled back, and never ends or blinds the watch.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "job_starts.hpp"
#include "lake.hpp"

namespace sbx::test {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kLast = 340;
/// It makes a value between 1 and 2 smaller by 65,536 times.
constexpr int kHighBit = 27;

using Edit = std::function<void(Lake&)>;

Edit flipping(Flip flip) {
  return [=](Lake& lake) { lake.flip = flip; };
}

/// The real step after `steps_done` ends with `change`. No test step does.
Edit changing(std::int64_t steps_done, const Edit& change) {
  return [=](Lake& lake) {
    const auto is_next = std::make_shared<bool>();
    lake.solver.before_steps = [=, own = lake.solver.before_steps](std::int64_t done) {
      own(done);
      *is_next = done == steps_done;
    };
    lake.solver.after_step = [=, own = lake.solver.after_step](std::int64_t done) {
      own(done);
      *is_next = done == steps_done;
    };
    lake.solver.advance = [=, &lake, own = lake.solver.advance](auto amplitudes) {
      own(amplitudes);
      if (std::exchange(*is_next, false)) change(lake);
    };
  };
}

Edit striking(std::int64_t steps_done, float value, std::size_t place = 2000) {
  return changing(steps_done, [=](Lake& lake) {
    if (world_rank() == 1) lake.v[place] = value;
  });
}

Edit releasing(std::int64_t steps_done, float amount) {
  return changing(steps_done, [=](Lake& lake) {
    if (world_rank() == 1) lake.v[2000] += amount;
  });
}

Edit sticking(std::int64_t steps_done, int bit, std::size_t place) {
  return changing(steps_done, [=](Lake& lake) {
    if (world_rank() != 1) return;
    lake.v[place] = std::bit_cast<float>(std::bit_cast<std::uint32_t>(lake.v[place]) ^ (1U << bit));
  });
}

Edit scaling(std::int64_t steps_done, float factor) {
  return changing(steps_done, [=](Lake& lake) {
    lake.u *= factor;
    lake.v *= factor;
  });
}

struct Kind {
  Compress compress;
  Water water;
};

/// The starts of one run, which saves every 100 steps.
class Starts {
 public:
  explicit Starts(Kind kind) : kind_(kind) {}

  /// Returns the exit code.
  int next(const std::vector<Edit>& edits = {}) {
    Options options = lossy_for(kLast, &folder_);
    options.compress = kind_.compress;
    options.checkpoint.every_steps = 100;
    Lake lake(options, kind_.water);
    if (kind_.compress == Compress::round_off)
      lake.solver.sources = [](auto) { return std::vector{0.0}; };
    lake.solver.after_step = [&lake, own = lake.solver.after_step](std::int64_t done) {
      own(done);
      if (done % 100 == 0) lake.run.save_next();
    };
    for (const Edit& edit : edits) edit(lake);
    if (const std::string failure = failure_of(lake); !failure.empty()) return std::stoi(failure);
    statistics = lake.run.statistics();
    Lake exact(exact_for(kLast), kind_.water);
    exact.solve();
    error = error_of(lake, exact);
    return 0;
  }

  void expect_right_end() {
    EXPECT_EQ(next(), 0);
    EXPECT_LT(error, 1);
    EXPECT_EQ(statistics.steps_given_up, 0);
  }

  Statistics statistics;
  double error = HUGE_VAL;

 private:
  Kind kind_;
  Folder folder_;
};

/// Those that only their energy watches.
class Unsummed : public testing::TestWithParam<Kind> {
 public:
  Starts run{GetParam()};
};

TEST_P(Unsummed, TheFirstStepsOfARunAreWatched) {
  for (const std::int64_t step : {1, 2, 4, 9, 150}) {
    Starts own(GetParam());
    EXPECT_EQ(own.next({striking(step, 100)}), 70) << step;
    if (step == 1) own.expect_right_end();
  }
}

TEST_P(Unsummed, TheFirstStepsOfARestartAreWatched) {
  const Edit killing = changing(150, [](Lake&) { throw Error(Exit::halted, "killed"); });
  for (const std::int64_t step : {100, 101, 103}) {
    Starts own(GetParam());
    EXPECT_EQ(own.next({killing}), 70);
    EXPECT_EQ(own.next({striking(step, 100)}), 70) << step;
    own.expect_right_end();
  }
}

TEST_P(Unsummed, NoNumberOfLikeFlipsIsKept) {
  for (const float value : {100.0F, 101.0F, 99.0F, 102.0F, 98.0F})
    EXPECT_EQ(run.next({striking(240, value)}), 70) << value;
  run.expect_right_end();
}

TEST_P(Unsummed, NorAreLikeFlipsOfOtherValues) {
  for (std::size_t place = 2000; const float value : {100.0F, 101.0F, 99.0F, 102.0F, 98.0F})
    EXPECT_EQ(run.next({striking(240, value, place++)}), 70) << value;
  run.expect_right_end();
}

TEST_P(Unsummed, AStuckBitIsNeverKept) {
  for (int start = 0; start < 6; ++start)
    EXPECT_EQ(run.next({sticking(240, kTopOfExponent, 2000)}), 70) << start;
  run.expect_right_end();
}

TEST_P(Unsummed, ARandomReleaseIntoOneCellFinishes) {
  std::vector<int> codes;
  for (const float amount : {-1000.0F, -1100.0F, -1050.0F, -1200.0F, -900.0F})
    codes.push_back(run.next({releasing(240, amount)}));
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 70, 0));
}

TEST_P(Unsummed, NoNumberOfOverflowsIsKept) {
  const Edit in_float = [](Lake& lake) {
    const auto overflow = [](double energy) { return energy < 1e38 ? energy : HUGE_VAL; };
    lake.solver.energy = [=, own = lake.solver.energy] { return overflow(own()); };
    if (!lake.solver.report) return;
    lake.solver.report = [=, own = lake.solver.report] {
      const Energy report = own();
      return Energy{overflow(report.energy), report.net_input};
    };
  };
  for (const float value : {1e21F, 2e21F, 3e21F, 4e21F, 5e21F})
    EXPECT_EQ(run.next({in_float, striking(240, value)}), 70) << value;
  run.expect_right_end();
}

TEST_P(Unsummed, AJumpOfTheSolversOwnLeavesTheWatchOn) {
  const Edit own = scaling(130, 3);
  EXPECT_EQ(run.next({own}), 70);
  // With a net input, that is less than the solver has done.
  EXPECT_EQ(run.next({own, striking(320, GetParam().water == Water::damped ? 15 : 1000)}), 70);
  EXPECT_EQ(run.next({own}), 0);
  EXPECT_EQ(run.statistics.steps_given_up, 0);
}

TEST_P(Unsummed, ASolverWhoseJumpIsRandomFinishes) {
  std::vector<int> codes;
  for (const float factor : {3.0F, 3.5F, 4.0F, 5.0F})
    codes.push_back(run.next({scaling(130, factor)}));
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 0));
}

TEST_P(Unsummed, ASolverWhoseJumpIsRandomAndOnOneRankFinishes) {
  std::vector<int> codes;
  for (const float size : {5.0F, 5.5F, 6.0F, 7.0F}) {
    const Edit slip = [=](Lake& lake) { lake.v += size * lake.bump(70, 40); };
    codes.push_back(run.next({changing(130, slip)}));
  }
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 0));
}

TEST(AtRoundOff, AGentleJumpAtARandomStepFinishes) {
  Starts run({Compress::round_off, Water::damped});
  std::vector<int> codes;
  for (const int start : {0, 1, 2, 3})
    codes.push_back(run.next({scaling(240 + start, 1.01F + 0.002F * static_cast<float>(start))}));
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 0));
}

// Some of these amounts look like a flip, until a probe has been taken.
TEST(AReleaseIntoOneCell, Finishes) {
  for (const Compress compress : {Compress::off, Compress::round_off}) {
    int probes = 0;
    for (const float amount : {-1.9F, -1.0F, 1.0F, 1.9F, 2.0F, 100.0F}) {
      Starts run({compress, Water::damped});
      int starts = 1;
      while (starts < 6 && run.next({releasing(240, amount)}) == 70) ++starts;
      EXPECT_THAT(starts, testing::AnyOf(2, 4)) << amount;
      EXPECT_EQ(run.statistics.steps_given_up, 0) << amount;
      probes += starts == 4 ? 1 : 0;
    }
    EXPECT_GT(probes, 0);
  }
}

// It raises the energy by about a ten-thousandth.
TEST(AtRoundOff, AFaintFlipIsRolledBack) {
  for (const std::int64_t step : {240, 297, 338}) {
    Starts run({Compress::round_off, Water::damped});
    EXPECT_EQ(run.next({releasing(step, -0.1F)}), 70) << step;
    run.expect_right_end();
  }
}

TEST(AtRoundOff, FaintJumpsAtRandomStepsGoBackOnlyThreeTimes) {
  Starts run({Compress::round_off, Water::damped});
  std::vector<int> codes;
  for (const std::int64_t step : {140, 240, 275, 320})
    codes.push_back(run.next({releasing(step, -0.1F - 1e-4F * static_cast<float>(step))}));
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 0));
}

TEST(InSmallUnits, AFlipIsNoUnderflow) {
  for (const Compress compress : {Compress::round_off, Compress::off}) {
    const float unit = compress == Compress::off ? 0x1p-60F : 0x1p-90F;
    const Edit shrinking = [=](Lake& lake) {
      lake.u *= unit;
      lake.solver.sources = [=](auto) { return std::vector{1e-4 * unit}; };
    };
    Starts run({compress, Water::damped});
    EXPECT_EQ(run.next({shrinking, striking(240, 5 * unit)}), 70);
    EXPECT_EQ(run.next({shrinking}), 0);
  }
}

TEST(InSmallUnits, NorIsOneInAnOnset) {
  for (const Compress compress : {Compress::round_off, Compress::off}) {
    const float unit = compress == Compress::off ? 0x1p-60F : 0x1p-90F;
    const Edit beginning = [=](Lake& lake) {
      lake.u *= 0;
      lake.solver.sources = [=](auto n) { return std::vector{n >= 235 ? 1e-2 * unit : 0}; };
    };
    Starts run({compress, Water::damped});
    EXPECT_EQ(run.next({beginning, striking(240, 5 * unit)}), 70);
    EXPECT_EQ(run.next({beginning}), 0);
  }
}

TEST(AtRoundOff, AProbeThatEndsItsStartIsNotTakenAgain) {
  Starts run({Compress::round_off, Water::damped});
  const Edit stuck = sticking(240, kTopOfExponent, 2000);
  const Edit failing = changing(240, [](Lake&) { throw Error(Exit::bad_input, "a check"); });
  const std::vector codes{run.next({stuck}), run.next({stuck}), run.next({failing}), run.next()};
  EXPECT_THAT(codes, ElementsAre(70, 70, 64, 0));
}

TEST(AtRoundOff, AFaintGainThatGoesOnIsNoDamage) {
  std::vector<Edit> gains;
  for (std::int64_t step = 210; step < kLast; ++step) gains.push_back(scaling(step, 1.000002F));
  EXPECT_EQ(Starts({Compress::round_off, Water::damped}).next(gains), 0);
}

TEST(AtRoundOff, AFaintLossGoesBackOnlyUnderALauncherAndOnlyOnce) {
  const std::vector filters{scaling(130, 0.9999F), scaling(230, 0.9996F), scaling(330, 0.9996F)};
  EXPECT_EQ(Starts({Compress::round_off, Water::damped}).next(filters), 0);
  JobStarts job;
  Starts run({Compress::round_off, Water::damped});
  int starts = 0;
  for (int code = 70; code == 70 && starts < 5; ++starts) {
    job.next(starts == 0);
    code = run.next(filters);
  }
  EXPECT_THAT(starts, testing::AnyOf(2, 3));
}

TEST(AtRoundOff, AnEnergyThatHasDoubledByItselfIsStillWatched) {
  Starts run({Compress::round_off, Water::closed});
  EXPECT_EQ(run.next({scaling(170, 1.7F), striking(240, 1000)}), 70);
}

TEST(AtRoundOff, AJumpOfTheSolversOwnRightAfterASaveCostsNoSavedStep) {
  for (const Water water : {Water::closed, Water::damped}) {
    Starts run({Compress::round_off, water});
    EXPECT_EQ(run.next({scaling(200, 3)}), 70);
    EXPECT_EQ(run.next({scaling(200, 3)}), 0);
    EXPECT_EQ(run.statistics.steps_given_up, 0);
  }
}

TEST(AtRoundOff, AFlipAfterTheLastReportOfASaveIsNotKept) {
  Starts run({Compress::round_off, Water::damped});
  const Edit late_flip = [](Lake& lake) {
    lake.solver.report = [&lake, own = lake.solver.report] {
      const Energy energy = own();
      if (world_rank() == 1 && lake.run.steps_done() == 199) lake.v[2000] = 3;
      return energy;
    };
  };
  EXPECT_EQ(run.next({late_flip}), 70);
  EXPECT_EQ(run.next(), 0);
  EXPECT_LT(run.error, 1);
}

INSTANTIATE_TEST_SUITE_P(Runs, Unsummed,
                         testing::Values(Kind{Compress::off, Water::damped},
                                         Kind{Compress::round_off, Water::damped},
                                         Kind{Compress::round_off, Water::closed}));

constexpr Kind kLossy{Compress::always, Water::closed};

TEST(ALossyRun, GoesBackForFlipsOfAnySize) {
  JobStarts job;
  for (const int bit : {15, 16, 17, 18}) {
    Starts run(kLossy);
    job.next(true);
    if (run.next({flipping({240, bit})}) != 0) run.next();
    EXPECT_LT(run.error, 1) << bit;
    EXPECT_EQ(run.statistics.steps_given_up, 0) << bit;
  }
}

TEST(ALossyRun, StaysLossyThroughFlipsInTheSameSteps) {
  JobStarts job;
  Starts run(kLossy);
  for (const Flip flip : {Flip{240}, Flip{250}, Flip{240, kHighBit}, Flip{245, 20}}) {
    job.next();
    EXPECT_EQ(run.next({flipping(flip)}), 70);
  }
  job.next();
  run.expect_right_end();
}

TEST(ALossyRun, ThatHasStartedOverExactlyIsStillSummed) {
  Starts run(kLossy);
  EXPECT_EQ(run.next({flipping({140, 22})}), 70);
  EXPECT_EQ(
      run.next({flipping({140, 22}), changing(310, [](Lake& lake) { lake.u[2000] += 0.1F; })}), 70);
  EXPECT_EQ(run.next(), 0);
  EXPECT_GT(run.statistics.steps_given_up, 0);
  EXPECT_EQ(run.error, 0);
}

TEST(ALossyRun, KeepsNoStuckBitInItsExactPass) {
  Starts run(kLossy);
  for (int start = 0; start < 7; ++start)
    EXPECT_EQ(run.next({sticking(240, kTopOfExponent, 2000)}), 70) << start;
  EXPECT_EQ(run.next(), 0);
  EXPECT_LT(run.error, 1);
}

/// On every rank, since one that went back alone would leave the other waiting.
Edit between_steps(std::int64_t steps_done, const Edit& change) {
  return [=](Lake& lake) {
    lake.solver.after_step = [=, &lake, own = lake.solver.after_step](std::int64_t done) {
      own(done);
      if (done == steps_done) change(lake);
    };
  };
}

TEST(AChange, OfOneBitIsRolledBackHoweverOften) {
  JobStarts job;
  Starts run({Compress::off, Water::closed});
  for (std::size_t place = 0; const std::int64_t step : {50, 50, 150, 250, 250, 330}) {
    job.next();
    ++place;
    const auto negate = [=](Lake& lake) { (place % 2 == 0 ? lake.u : lake.v)[place] *= -1; };
    EXPECT_EQ(run.next({between_steps(step, negate)}), 70) << step;
  }
  job.next();
  run.expect_right_end();
}

TEST(AChange, ByACounterOfTheProgramsOwnIsRefused) {
  JobStarts job;
  Starts run({Compress::off, Water::closed});
  const Edit counting = [](Lake& lake) {
    lake.solver.after_step = [&lake, own = lake.solver.after_step,
                              calls = 0](std::int64_t done) mutable {
      own(done);
      if (done % 50 == 0) lake.run.save_next();
      if (++calls == 70) lake.v *= 0.9F;
    };
  };
  std::vector<int> codes;
  while (codes.size() < 4) {
    job.next();
    codes.push_back(run.next({counting}));
  }
  EXPECT_THAT(codes, ElementsAre(70, 70, 70, 64));
}

}  // namespace
}  // namespace sbx::test
