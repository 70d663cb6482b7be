// Losses that the ledger's limits once left out.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>

#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(LimitError, HoldsForTheRoundOffThatFaintFirstStepsLeadTo) {
  constexpr std::int64_t kSteps = 400;
  const auto shoot = [](const Options& options, double cap) {
    auto pond = std::make_unique<Pond<float>>(options);
    const auto pattern = pond->bump(20, 20);
    pond->solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 40, 8)}; };
    pond->solver.advance = [&](auto amplitudes) {
      pond->v += static_cast<float>(amplitudes[0]) * pattern;
      pond->swing();
    };
    pond->solver.before_steps = [&](std::int64_t) { pond->run.limit_error(cap); };
    pond->solve();
    return pond;
  };
  const auto exact = shoot(exact_for(kSteps), HUGE_VAL);
  const double cap = 1e-14 * total(exact->solver.energy());
  EXPECT_LE(shoot(lossy_for(kSteps), cap)->error_against(*exact), 1e-7);
}

TEST(LimitError, OfZeroStartsOverUnlessTheStoredStepsHadItToo) {
  for (const bool had_it : {false, true}) {
    const Folder folder;
    {
      Pond<double> first(lossy_for(100, &folder));
      first.u = first.swell();
      first.solver.after_step = [&](std::int64_t done) {
        if (had_it && done == 80) first.run.limit_error(0);
      };
      EXPECT_GT(first.solve().error_estimate, 0);
    }
    Pond<double> again(lossy_for(100, &folder));
    again.u = again.swell();
    again.solver.after_step = [](std::int64_t) {};
    again.solver.before_steps = [&](std::int64_t) { again.run.limit_error(0); };
    EXPECT_EQ(again.solve().error_estimate > 0, had_it);
  }
}

TEST(Budget, KeepsToTheRootOfTheStepsWhileShapingBegins) {
  Pond<double> lossy(lossy_for(50'000), 96);
  Pond<double> exact(exact_for(50'000), 96);
  for (Pond<double>* pond : {&lossy, &exact}) {
    pond->u = pond->swell();
    pond->c2 = 0.01;
  }
  lossy.solver.last_step = 1000;
  lossy.solver.after_step = [&](std::int64_t done) {
    exact.swing();
    if (done % 10 != 0) return;
    EXPECT_LT(lossy.error_against(exact), 1e-3 * std::sqrt(static_cast<double>(done) / 50'000))
        << done;
  };
  EXPECT_EQ(lossy.solve().why_exact, "");
}

TEST(Prices, GiveNoNoiseToWhatASourceMultiplies) {
  constexpr std::int64_t kSteps = 300;
  const auto shoot = [](const Options& options) {
    auto pond = std::make_unique<Pond<double>>(options);
    const auto pattern = pond->bump(20, 20);
    pond->solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 120, 25)}; };
    pond->solver.advance = [&](auto amplitudes) {
      pond->v += amplitudes[0] * pond->sheet.apply({-1, {1, 2, 1}}, Axis::x, pattern);
      pond->swing();
    };
    pond->solve();
    return pond;
  };
  const auto lossy = shoot(lossy_for(kSteps));
  EXPECT_LT(lossy->error_against(*shoot(exact_for(kSteps))), 1e-3);
  EXPECT_EQ(lossy->run.statistics().lossy_uses, 2);
  EXPECT_EQ(lossy->run.statistics().steps_given_up, 0);
}

TEST(Checkpoints, NeverRoundAnArrayThatOnlyTheReceiversRead) {
  const auto trace_of = [](const Options& options, std::int64_t last) {
    Pond<double> pond(options);
    pond.u = pond.swell();
    std::valarray<double> moved(pond.u.size());
    pond.protect("moved", moved, Norm::l2, 1e-2);
    pond.solver.advance = [&](auto /*no sources*/) {
      pond.swing();
      moved += pond.v;
    };
    pond.solver.traces = {{world_rank()}, [&](std::span<double> row) { row[0] = moved[5]; }};
    pond.solver.last_step = last;
    pond.solve();
    const auto samples = pond.run.traces().samples;
    return std::valarray<double>(samples.data(), samples.size());
  };
  const Folder folder;
  trace_of(saving_at(50, lossy_for(100, &folder)), 51);
  folder.lose_the_result();
  const auto resumed = trace_of(lossy_for(100, &folder), 100);
  const auto whole = trace_of(exact_for(100), 100);
  if (world_rank() != 0) return;
  EXPECT_LT(std::pow(resumed - whole, 2.0).sum(), 4e-6 * std::pow(whole, 2.0).sum());
}

TEST(Watch, SeesAnyOneValueChangeBetweenTwoSteps) {
  for (const std::size_t node : {0, 300, 9000}) {
    Pond<double> pond(exact_for(20), 192);
    pond.u = pond.swell();
    pond.solver.after_step = [&](std::int64_t done) { pond.v[node] *= done == 10 ? 0 : 1; };
    EXPECT_THAT([&] { pond.solve(); }, ThrowsMessage<Error>(HasSubstr("between two steps")));
  }
}

TEST(Watch, RefusesALateSourceOnAPrivateClockInSpiteOfAFingerprint) {
  const Folder folder;
  Options options = exact_for(1200, &folder);
  options.checkpoint.fingerprint = "shot 1";
  Pond<double> pond(options, 12);
  pond.u = pond.swell();
  std::int64_t clock = 0;
  pond.solver.advance = nullptr;
  pond.solver.step = [&](std::int64_t /*steps_done*/) {
    pond.v *= 0.999;
    if (++clock / 20 == 50) pond.v[3] += 1e-3;
    pond.swing();
  };
  EXPECT_THAT([&] { pond.solve(); }, ThrowsMessage<Error>(HasSubstr("gave two results")));
}

}  // namespace
}  // namespace sbx::test
