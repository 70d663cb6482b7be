// Every lossy step is summed. What the sum cannot explain makes the run exact, and a sound solver
// is not accused.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <functional>
#include <string>
#include <utility>

#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kSteps = 300;

/// A `step(n)` with a source in its first hundred steps. It reports no losses.
class Shot : public Pond<double> {
 public:
  Shot(const Options& options, double damping) : Pond(options, 32) {
    solver.advance = nullptr;
    solver.step = [this, damping, pulse = Values(bump(9, 9) - bump(9, 13))](std::int64_t n) {
      more(n);
      v *= 1 - damping;
      v += wavelet(n) * pulse;
      swing();
    };
  }

  /// Once, as the step after so many begins.
  void damage_after(std::int64_t steps, double damage) {
    solver.after_step = [=, this, left = damage](std::int64_t done) mutable {
      if (done == steps) due_ = std::exchange(left, 0);
    };
    more = [this](std::int64_t) { v[40] += std::exchange(due_, 0); };
  }

  std::function<void(std::int64_t)> more = [](std::int64_t) {};
  std::function<double(std::int64_t)> wavelet = [](std::int64_t n) {
    return n < 100 ? ricker(n, 45, 12) : 0;
  };

 private:
  double due_ = 0;
};

// Neither a faint probe nor a loud one shows this friction. A job that ends with 70 is given again,
// as its message says to, so that only the answer decides.
TEST(StepSum, AFrictionThatTheSweepMissesMakesTheRunExact) {
  const auto add_friction = [](Shot& shot) {
    shot.more = [&shot](std::int64_t n) {
      for (double& speed : shot.v) {
        if (n >= 100 && std::abs(speed) > 0.01) speed -= std::copysign(0.004, speed);
      }
    };
  };
  for (const double damping : {0.0, 0.002}) {
    Shot exact(exact_for(kSteps), damping);
    add_friction(exact);
    exact.solve();
    const Folder folder;
    double error = HUGE_VAL;
    std::string why_exact;
    int starts = 0;
    while (std::isinf(error) && starts++ < 4) {
      Shot lossy(lossy_for(kSteps, &folder), damping);
      add_friction(lossy);
      try {
        why_exact = lossy.solve().why_exact;
        error = lossy.error_against(exact);
      } catch (const Error& halt) {
        ASSERT_EQ(halt.exit(), Exit::halted);
      }
    }
    EXPECT_EQ(error, 0) << damping;
    EXPECT_EQ(starts, 1) << damping;
    EXPECT_THAT(why_exact, HasSubstr("not linear"));
  }
}

TEST(StepSum, AFrictionThatActsThroughAnArrayWithNoEnergyIsSeen) {
  for (const double friction : {0.0, 0.004}) {
    const auto add_drag = [=](Shot& shot, Shot::Values& drag) {
      drag.resize(shot.v.size());
      shot.protect("drag", drag);
      shot.more = [=, &shot, &drag](std::int64_t n) {
        shot.v -= drag;
        for (std::size_t i = 0; i < drag.size(); ++i) {
          const bool slides = n >= 100 && std::abs(shot.v[i]) > 0.01;
          drag[i] += 0.002 * shot.v[i] + (slides ? std::copysign(friction, shot.v[i]) : 0);
        }
        drag /= 2;
      };
    };
    std::array<Shot::Values, 2> drags;
    Shot exact(exact_for(kSteps), 0);
    add_drag(exact, drags[0]);
    exact.solve();
    Shot lossy(lossy_for(kSteps), 0);
    add_drag(lossy, drags[1]);
    EXPECT_EQ(lossy.solve().why_exact.empty(), friction == 0);
    EXPECT_LE(lossy.error_against(exact), friction == 0 ? 2e-3 : 0);
  }
}

// Only a new process has the medium as it was, whatever has ended the pass.
TEST(StepSum, AnUndeclaredEditLeavesTheSecondPassToTheNextStart) {
  for (const double factor : {1.01, 0.99, 1.00001}) {
    const auto add_edit = [=](Shot& shot) {
      shot.u = shot.swell();
      shot.solver.step = nullptr;
      shot.solver.advance = [&shot](auto /*no sources*/) { shot.swing(); };
      shot.solver.after_step = [=, &shot](std::int64_t done) {
        if (done == 70) shot.c2 *= factor;
      };
    };
    Shot exact(exact_for(kSteps), 0);
    add_edit(exact);
    exact.solve();
    const Folder folder;
    {
      Shot first(lossy_for(kSteps, &folder), 0);
      add_edit(first);
      EXPECT_THAT([&] { first.solve(); },
                  testing::Throws<Error>(testing::Property(&Error::exit, Exit::run_again)));
    }
    Shot again(lossy_for(kSteps, &folder), 0);
    add_edit(again);
    again.solve();
    EXPECT_EQ(again.error_against(exact), 0) << factor;
  }
}

// A static field rounds alike in each addition.
TEST(StepSum, AStaticLoadInFloatIsNoDamage) {
  constexpr std::int64_t kLong = 6000;
  const Folder folder;
  Pond<float> pond(lossy_for(kLong, &folder), 16);
  const Pond<float>::Values load = pond.bump(7, 5) - pond.bump(7, 10);
  double losses = 0;
  pond.solver.sources = [](std::int64_t) { return std::vector{1.0}; };
  pond.solver.advance = [&](auto amplitudes) {
    const auto force = pond.laplacian(pond.u);
    for (std::size_t i = 0; i < force.size(); ++i) {
      const double before = std::exchange(pond.v[i], 0.99F * pond.v[i]);
      losses += (pond.v[i] - before) * ((pond.v[i] + before) / pond.c2[i] + force[i]);
    }
    pond.v += pond.c2 * force + static_cast<float>(amplitudes[0]) * load;
    pond.u += pond.v;
  };
  pond.solver.report = [&] { return Energy{pond.solver.energy(), std::exchange(losses, 0)}; };
  const Statistics statistics = pond.solve();
  EXPECT_EQ(statistics.why_exact, "");
  EXPECT_EQ(statistics.steps_given_up, 0);
}

// The sources are taken ahead, and their round-off is then far over the field.
TEST(StepSum, ASaveJustBeforeALoudSourceFindsNoDamage) {
  const Folder folder;
  Shot shot(lossy_for(kSteps, &folder), 0.002);
  shot.wavelet = [](std::int64_t n) { return n == 150 ? 1e15 : ricker(n, 45, 12); };
  shot.solver.after_step = [&](std::int64_t done) {
    if (done == 149 || done == 150) shot.run.save_next();
  };
  const Statistics statistics = shot.solve();
  EXPECT_EQ(statistics.why_exact, "");
  EXPECT_EQ(statistics.steps_given_up, 0);
}

// The first state of a sum is compressed within the budget of its own step.
TEST(StepSum, AShotThatFadesAtOnceIsNoDamage) {
  Pond<double> pond(lossy_for(kSteps), 32);
  const auto node = pond.sheet.fill([](double x, double z) { return x == 9 && z == 9 ? 1 : 0; });
  pond.solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 30, 3)}; };
  pond.solver.advance = [&](auto amplitudes) {
    pond.v = 0.9 * pond.v + amplitudes[0] * node;
    pond.u *= 0.9;
    pond.swing();
  };
  const Statistics statistics = pond.solve();
  EXPECT_EQ(statistics.why_exact, "");
  EXPECT_EQ(statistics.steps_given_up, 0);
}

TEST(StepSum, DamageIsSeenBetweenTheStepsOfAFilter) {
  const auto add_filter = [](Shot& shot) {
    shot.solver.step = [&shot, own = shot.solver.step](std::int64_t n) {
      own(n);
      if (n % 10 != 9) return;
      shot.u *= 0.99;
      shot.v *= 0.99;
    };
  };
  Shot exact(exact_for(kSteps), 0);
  add_filter(exact);
  exact.solve();
  for (const double damage : {0.0, 0.1}) {
    Shot lossy(lossy_for(kSteps), 0);
    add_filter(lossy);
    lossy.damage_after(203, damage);
    const Statistics statistics = lossy.solve();
    EXPECT_EQ(statistics.why_exact, "");
    EXPECT_EQ(statistics.steps_given_up > 0, damage > 0);
    EXPECT_LT(lossy.error_against(exact), 5e-3);  // The energy has fallen from its peak.
  }
}

TEST(StepSum, DamageIsSeenAfterTheSourcesHaveEnded) {
  for (const std::int64_t step : {103, 125, 250}) {
    Shot shot(lossy_for(kSteps), 0);
    shot.damage_after(step, 0.05);
    const Statistics statistics = shot.solve();
    EXPECT_GT(statistics.steps_given_up, step);
    EXPECT_EQ(statistics.why_exact, "");
  }
}

// The bound on round-off goes by the slowest cell, and is over the whole budget.
TEST(StepSum, DamageIsSeenBesideASlowLayerInFloat) {
  for (const float tolerances : {0.0F, 1.0F}) {
    Pond<float> pond(lossy_for(100), 32);
    const auto is_slow = pond.sheet.fill([](double /*x*/, double z) { return z < 8 ? 1 : 0; });
    pond.c2 *= 1 - 0.9999F * is_slow;
    pond.u = pond.bump(9, 20) - pond.bump(9, 22);
    float due = 0;
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t) {
      pond.swing();
      pond.v[52] += std::exchange(due, 0);
    };
    const double energy = total(pond.solver.energy());
    pond.solver.after_step = [&, left = tolerances](std::int64_t done) mutable {
      if (done == 90) due = std::exchange(left, 0) * static_cast<float>(std::sqrt(1e-7 * energy));
    };
    const Statistics statistics = pond.solve();
    EXPECT_EQ(statistics.steps_given_up > 0, tolerances > 0);
    EXPECT_TRUE(statistics.error_estimate > 0 || tolerances > 0);
  }
}

// A stop waits for that save.
TEST(StepSum, ALastingSourceDoesNotHoldASaveUp) {
  const Folder folder;
  Shot shot(lossy_for(kSteps, &folder), 0);
  shot.wavelet = [](std::int64_t n) { return std::sin(static_cast<double>(n) / 3); };
  int calls = 0;
  int calls_of_save = 0;
  shot.more = [&](std::int64_t) { ++calls; };
  shot.solver.after_step = [&](std::int64_t done) {
    if (done == 250) shot.run.save_next();
    if (done == 251) calls_of_save = calls;
    calls = 0;
  };
  EXPECT_EQ(shot.solve().why_exact, "");
  EXPECT_GT(calls_of_save, 1);
  EXPECT_LT(calls_of_save, 60);  // Those that begin the next sum are among them.
}

}  // namespace
}  // namespace sbx::test
