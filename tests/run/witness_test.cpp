// Edits that only a comparison of each thing on its own scale shows, and programs that it must let
// by.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "basin.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::int64_t kSteps = 50'000;

/// The message of what the `work` throws, if anything.
std::string failure_of(const std::function<void()>& work) {
  try {
    work();
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

/// Why the site does not resume the store of `first` once it is edited, or nothing.
template <class T>
std::string refusal_of(Site site, const std::function<void(Site&)>& edit) {
  const Folder folder;
  Basin<T>(exact_for(kSteps, &folder), site).run_to(100);
  edit(site);
  site.other_order = true;
  return failure_of([&] {
    Basin<T> basin(exact_for(kSteps, &folder), site);
    basin.run_to(400);
    EXPECT_EQ(basin.steps_begun_at, 100);
  });
}

TEST(Witness, ShowsOneSoftCell) {
  const auto edit = [](Site& site) { site.first_soft_cell = 1.02; };
  EXPECT_THAT(refusal_of<float>({.side = 96, .contrast = 600}, edit), HasSubstr("another model"));
}

TEST(Witness, ShowsASoftCellOfEachColour) {
  for (std::size_t cell = 100; cell < 105; ++cell) {
    const Folder folder;
    for (const float factor : {1.0F, 1.001F}) {
      Basin<float> basin(exact_for(kSteps, &folder), {.other_order = factor != 1});
      if (world_rank() == 1) basin.c2[cell] *= 0.01F * factor;
      EXPECT_EQ(failure_of([&] { basin.run_to(40); }).empty(), factor == 1) << cell;
    }
  }
}

// A lossy run takes its marks by the star, and a resume that rounds otherwise by whole blocks.
TEST(Witness, ShowsASoftCellByTheStarAndLetsOtherRanksBy) {
  const Folder folder;
  const auto start = [&](MPI_Comm comm, bool other_order, float factor) {
    Basin<float> basin(lossy_for(kSteps, &folder),
                       {.side = 96, .way = Way::fft, .other_order = other_order}, comm);
    if (world_rank() == 0) basin.c2[100] *= 0.01F * factor;
    return failure_of([&] { basin.run_to(40); });
  };
  EXPECT_THAT(start(MPI_COMM_WORLD, false, 1), IsEmpty());
  EXPECT_THAT(start(MPI_COMM_WORLD, true, 1.001F), HasSubstr("another model"));
  const Team team(2);
  if (team.comm == MPI_COMM_NULL) return;
  EXPECT_THAT(start(team.comm, true, 1), IsEmpty());
}

TEST(AJudgedRun, IsPricedOnOtherRanksOnlyIfItGoesOn) {
  const Folder folder;
  Basin<double>(lossy_for(400, &folder), {}).run_to(200);
  const Team team(2);
  if (team.comm == MPI_COMM_NULL) return;
  for (const std::int64_t last : {200, 400}) {
    Basin<double> basin(lossy_for(400, &folder), {}, team.comm);
    int calls = 0;
    basin.solver.advance = [&, own = basin.solver.advance](auto amplitudes) {
      ++calls;
      own(amplitudes);
    };
    EXPECT_GT(basin.run_to(last).lossy_uses, 0);
    EXPECT_EQ(calls <= 40, last == 200) << calls;
  }
}

TEST(Witness, ShowsASlightChangeOfEveryCell) {
  const auto edit = [](Site& site) { site.damping *= 1.05; };
  EXPECT_THAT(refusal_of<float>({.damping = 4e-5}, edit), HasSubstr("another model"));
}

TEST(Witness, ShowsAMovedPulseOnABackground) {
  const Site site{.from_rest = false, .background = 1e6};
  EXPECT_THAT(refusal_of<double>(site, [](Site& s) { s.pulse_x += 8; }),
              HasSubstr("another state"));
}

TEST(Witness, ShowsAMovedReceiverWhateverItsUnit) {
  const Site site{.receivers = {100, 100, 1500, 1500}, .geophone_unit = 1e-6};
  EXPECT_THAT(refusal_of<float>(site, [](Site& s) { ++s.receivers[3]; }), HasSubstr("(number 3)"));
}

TEST(Witness, ShowsAnotherYieldThatOnlyLargeStatesReach) {
  EXPECT_THAT(refusal_of<double>({.size = 1e-4, .yield = 1}, [](Site& s) { s.yield /= 2; }),
              HasSubstr("another model"));
}

TEST(Witness, LetsOtherLastDigitsBy) {
  const auto edit = [](Site& site) { site.other_digits = true; };
  for (const Site& site : {Site{.contrast = 600, .receivers = {5, 2000}},
                           Site{.way = Way::fft, .from_rest = false}, Site{.yield = 0.1}}) {
    EXPECT_THAT(refusal_of<float>(site, edit), IsEmpty());
    EXPECT_THAT(refusal_of<double>(site, edit), IsEmpty());
  }
}

TEST(Witness, LetsTheLastDigitOfACoefficientThatIsADifferenceBy) {
  const Folder folder;
  for (const auto& [last, keep] : {std::pair{100, 0.999F}, {200, std::nextafter(0.999F, 1.0F)}}) {
    Pond<float> pond(exact_for(kSteps, &folder));
    pond.u = pond.swell();
    std::valarray<float> memory(pond.u.size());
    pond.protect("memory", memory);
    pond.solver.advance = [&, keep = keep](auto /*no sources*/) {
      memory *= keep;
      memory += (keep - 1) * pond.laplacian(pond.u);
      pond.v += pond.c2 * memory;
      pond.swing();
    };
    pond.solver.last_step = last;
    EXPECT_THAT(failure_of([&] { pond.solve(); }), IsEmpty());
  }
}

// Its units are far under the field's, and it acts a step later.
TEST(Witness, ShowsAnotherQInOneRowOfAMemoryArray) {
  const Folder folder;
  for (const auto& [last, factor] : {std::pair{100, 1.0F}, {150, 1.0F}, {200, 1.0003F}}) {
    Pond<float> pond(exact_for(kSteps, &folder));
    pond.u = pond.swell();
    std::valarray<float> memory(pond.u.size());
    std::valarray<float> loss(1e-10F, pond.u.size());
    loss[std::slice(0, 48, 1)] *= std::valarray(factor * factor * factor, 48);
    pond.protect("memory", memory);
    pond.solver.advance = [&](auto /*no sources*/) {
      const std::valarray<float> force = pond.laplacian(pond.u);
      pond.v += pond.c2 * (force - 1e9F * memory);
      pond.u += pond.v;
      memory *= 0.5F;
      memory += loss * force;
    };
    pond.solver.last_step = last;
    EXPECT_EQ(failure_of([&] { pond.solve(); }).empty(), factor == 1) << last;
  }
}

TEST(Witness, ShowsAnEditToAFaintSumThatOnlySomeStepsAddTo) {
  struct Sum {
    std::int64_t first = 50;
    std::int64_t last = 90;
    double frequency = 0.25;
    std::int64_t also = -1;
  };
  const auto solve = [](const Folder& folder, int ranks, std::int64_t steps, Sum sum) {
    const Team team(ranks);
    if (team.comm == MPI_COMM_NULL) return false;
    Pond<float> pond(exact_for(steps, &folder), 48, team.comm);
    pond.u = pond.swell();
    std::valarray<float> image(pond.u.size());
    std::valarray<float> residual(pond.u.size());
    pond.protect("image", image);
    pond.protect("residual", residual);
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.swing();
      const auto factor = static_cast<float>(ranks) / 7;
      residual = 1e-9F * (pond.u * factor / factor - pond.u);
      if ((n >= sum.first && n <= sum.last) || n == sum.also)
        image +=
            static_cast<float>(1e-9 * std::cos(sum.frequency * static_cast<double>(n))) * pond.u;
    };
    return !failure_of([&] { pond.solve(); }).empty();
  };
  const Folder folder;
  solve(folder, 3, 100, {});
  for (const Sum& sum : {Sum{.first = 49}, Sum{.last = 89}, Sum{.frequency = 0.251},
                         Sum{.also = 13}, Sum{.also = 25}})
    EXPECT_TRUE(solve(folder, 3, 120, sum));
  EXPECT_FALSE(solve(folder, 2, 120, {}));
}

TEST(Witness, ShowsAnEditToAnOutputInAnyOneStep) {
  struct Outputs {
    std::int64_t snapshot = 100;  ///< Beside step 100.
    std::int64_t cleared = 50;
    std::int64_t doubled = -1;
    std::int64_t skipped = -1;
  };
  const auto refusal = [](const Folder& folder, int ranks, std::int64_t steps, Outputs edit) {
    const Team team(ranks);
    if (team.comm == MPI_COMM_NULL) return std::string();
    Pond<float> pond(exact_for(steps, &folder), 12, team.comm);
    std::valarray<float> snapshots(pond.u.size());
    std::valarray<float> sum(pond.u.size());
    std::valarray<float> arrival(pond.u.size());
    pond.protect("snapshots", snapshots);
    pond.protect("sum", sum);
    pond.protect("arrival", arrival);
    pond.solver.step = [&, advance = std::exchange(pond.solver.advance, {})](std::int64_t n) {
      advance(std::vector{ricker(n, 30, 3)});
      if (n == 100 || n == edit.snapshot) snapshots += 1e-9F * pond.u;
      if (n == edit.cleared) sum = 0;
      if (n != edit.skipped) sum += (n == edit.doubled ? 2.0F : 1.0F) * pond.v;
      arrival[arrival == 0.0F && std::abs(pond.v) > 0.05F] = static_cast<float>(n);
    };
    pond.solver.sources = nullptr;
    return failure_of([&] { pond.solve(); });
  };
  const Folder folder;
  refusal(folder, 3, 150, {});
  for (const Outputs& edit : {Outputs{.snapshot = 77}, Outputs{.cleared = 70},
                              Outputs{.doubled = 111}, Outputs{.skipped = 17}})
    EXPECT_THAT(refusal(folder, 3, 200, edit), HasSubstr("treated"));
  EXPECT_THAT(refusal(folder, 2, 200, {.snapshot = 177}), IsEmpty());
  EXPECT_THAT(refusal(folder, 3, 220, {}), HasSubstr("step 177"));
}

// Local copies give the last rank its own zeros, unless it is alone.
TEST(Witness, LetsAnOutputByThatLocalCopiesReachOnlyOnSomeRanks) {
  const Folder folder;
  for (const auto& [ranks, steps] : {std::pair{1, 50}, {3, 60}}) {
    const Team team(ranks);
    if (team.comm == MPI_COMM_NULL) continue;
    Options options = exact_for(steps, &folder);
    options.checkpoint.copies = 1;
    Pond<double> pond(options, 12, team.comm);
    pond.u = pond.swell();
    std::valarray<double> record(pond.u.size());
    pond.protect("record", record);
    const auto first_row = pond.sheet.fill([](double x, double /*z*/) { return x == 0; });
    const auto last_row = pond.sheet.fill([](double x, double /*z*/) { return x == 11; });
    pond.solver.advance = nullptr;
    pond.solver.step = [&](auto /*n*/) {
      pond.swing();
      record += last_row * pond.sheet.apply({1, {1}}, Axis::x, first_row * pond.u);
    };
    EXPECT_THAT(failure_of([&] { pond.solve(); }), IsEmpty());
  }
}

/// Why a run of `steps` with a map of the cells over a threshold is not extended, or nothing.
std::string refusal_of_more_steps(std::int64_t steps, double drag,
                                  const std::function<double(std::int64_t)>& source) {
  const Folder folder;
  return failure_of([&] {
    for (const std::int64_t last : {steps, std::int64_t{150}}) {
      Pond<double> pond(exact_for(last, &folder), 12);
      std::valarray<double> map(pond.u.size());
      pond.protect("map", map);
      pond.solver.advance = nullptr;
      pond.solver.step = [&](std::int64_t n) {
        pond.swing();
        pond.v += source(n) - drag * pond.v * std::abs(pond.v);
        map[map == 0.0 && std::abs(pond.v) > 0.5] = static_cast<double>(n);
      };
      pond.solve();
    }
  });
}

TEST(Witness, LetsAMapOfTimesBeExtendedPastTheMiddleOfItsWavelet) {
  EXPECT_THAT(refusal_of_more_steps(60, 0, [](auto n) { return ricker(n, 60, 10); }), IsEmpty());
}

TEST(Witness, LetsAStepThatIsNotLinearBeExtendedToALouderSource) {
  const auto shocks = [](auto n) { return 0.01 * ricker(n, 30, 6) + ricker(n, 100, 6); };
  for (const std::int64_t steps : {20, 60})
    EXPECT_THAT(refusal_of_more_steps(steps, 0.01, shocks), IsEmpty());
}

TEST(Witness, ShowsOneCellAfterAnEarlyStopOfALoopWithAFingerprint) {
  const Folder folder;
  for (const double factor : {1.0, 1.03}) {
    Options options = exact_for(100, &folder);
    options.checkpoint.fingerprint = "shot";
    Pond<double> pond(options, 192);
    pond.u = pond.bump(20, 20);
    if (world_rank() == 2) pond.c2[100] *= factor;
    pond.solver.advance = nullptr;
    pond.solver.step = [&](auto /*n*/) {
      pond.v -= 1e-3 * std::tanh(pond.u);
      pond.swing();
    };
    solve_to(20, pond.run, pond.solver);
    EXPECT_EQ(pond.run.statistics().steps_given_up > 0, factor != 1);
  }
}

TEST(Witness, LetsTheSourceOfANumberedStepChangeUntilItIsTaken) {
  const auto solve = [](const Folder& folder, double loudness, double stiffness, int steps) {
    Pond<double> pond(exact_for(100, &folder), 12);
    pond.u = pond.swell();
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.v -= stiffness * std::tanh(pond.u);
      if (n >= 30) pond.v[0] += loudness;
      pond.swing();
    };
    solve_to(steps, pond.run, pond.solver);
    return std::vector(std::begin(pond.u), std::end(pond.u));
  };
  const Folder folder;
  solve(folder, 1, 1e-3, 20);
  EXPECT_THAT(failure_of([&] { solve(folder, 1, 1e-1, 100); }), HasSubstr("another model"));
  EXPECT_EQ(solve(folder, 2, 1e-3, 100), solve(Folder(), 2, 1e-3, 100));
}

// Each value gets round-off from the source, as in a transform, and each start has its own.
TEST(Witness, LetsTheRoundOffOfASourceInAirBy) {
  const auto refusal = [](const Folder& folder, std::int64_t steps, float loudness) {
    Pond<float> pond(exact_for(steps, &folder), 12);
    const auto stiffness =
        pond.sheet.fill([](double /*x*/, double z) { return z < 6 ? 1e-7 : 0.1; });
    const auto noise = pond.sheet.fill([=](double x, double z) {
      return 2e-8 * std::sin(static_cast<double>(steps) * (7 * x + z * z));
    });
    const auto force = pond.sheet.fill([](double x, double z) { return x == 1 && z == 2; });
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      const auto source = static_cast<float>(loudness * ricker(n, 8, 3));
      pond.v += source * force;
      pond.u += stiffness * (pond.laplacian(pond.v) + source * noise);
      pond.v -= pond.laplacian(pond.u);
    };
    pond.solver.energy = [&] {
      return static_cast<double>((pond.u * pond.u / stiffness + pond.v * pond.v).sum());
    };
    return failure_of([&] { pond.solve(); });
  };
  const Folder folder;
  for (const std::int64_t steps : {20, 40, 60}) EXPECT_THAT(refusal(folder, steps, 1), IsEmpty());
  EXPECT_THAT(refusal(folder, 80, 1.002F), HasSubstr("its sources"));
}

// A `load` may add, or cut a file back, so no comparison may call it.
TEST(Witness, LoadsBytesOnlyOnceThoughTheyBeganOtherwise) {
  for (const bool is_note : {false, true}) {
    const Folder folder;
    int loads = 0;
    for (const std::int64_t steps : {50, 60}) {
      Pond<double> pond(exact_for(steps, &folder), 12);
      pond.u = pond.swell();
      // Only a note may differ between two starts. Other bytes differ from those that were saved.
      std::vector log{static_cast<std::byte>(is_note ? steps : 1)};
      const auto load = [&](std::span<const std::byte> saved) {
        ++loads;
        log.assign(saved.begin(), saved.end());
      };
      pond.run.protect(
          Bytes{.name = "log", .save = [&] { return log; }, .load = load, .is_note = is_note});
      pond.solver.advance = [&](auto /*no sources*/) { pond.swing(); };
      pond.solver.after_step = [&](std::int64_t /*done*/) { log.emplace_back(); };
      pond.solve();
    }
    EXPECT_EQ(loads, 1) << is_note;
  }
}

TEST(Witness, LetsAShortRunBeExtendedWhoseSourcesNearlyCancel) {
  const Folder folder;
  for (const std::int64_t steps : {20, 100}) {
    Pond<float> pond(exact_for(steps, &folder), 12);
    pond.solver.sources = [](std::int64_t n) {
      return std::vector{ricker(n, 40, 10), -0.99999 * ricker(n, 40, 10)};
    };
    pond.solver.advance = [&](std::span<const double> amplitudes) {
      pond.swing();
      for (const double amplitude : amplitudes) pond.v[5] += static_cast<float>(amplitude);
    };
    EXPECT_THAT(failure_of([&] { pond.solve(); }), IsEmpty());
  }
}

TEST(Witness, ShowsAnotherYieldAfterAFewSteps) {
  const Folder folder;
  {
    Basin<double> first(exact_for(100, &folder), {.size = 1e-4, .yield = 1});
    solve_to(30, first.run, first.solver);
  }
  Basin<double> edited(exact_for(100, &folder), {.size = 1e-4, .yield = 0.5});
  EXPECT_THAT(failure_of([&] { edited.run_to(100); }), HasSubstr("another model"));
}

// The experiment's step has not been taken, so only its source may have changed.
TEST(Witness, HasAFewStepsOfANumberedStepTakenAgainIfItDiffers) {
  for (const double yield : {1.0, 0.5}) {
    const Folder folder;
    const auto number_steps = [](Solver& solver) {
      solver.step = [sources = std::exchange(solver.sources, {}),
                     advance = std::exchange(solver.advance, {})](auto n) { advance(sources(n)); };
    };
    {
      Basin<double> first(exact_for(100, &folder), {.size = 1e-4, .yield = 1});
      number_steps(first.solver);
      solve_to(30, first.run, first.solver);
    }
    Basin<double> next(exact_for(100, &folder), {.size = 1e-4, .yield = yield});
    number_steps(next.solver);
    EXPECT_EQ(next.run_to(100).steps_given_up, yield == 1 ? 0 : 30);
  }
}

TEST(Witness, ShowsAMovedReceiverWhoseSamplesAreRoundedToFloat) {
  const Folder folder;
  for (const std::size_t node : {5, 6}) {
    Pond<double> pond(exact_for(50, &folder));
    pond.u = pond.swell();
    pond.solver.traces = {{2 * world_rank(), 2 * world_rank() + 1}, [&](std::span<double> row) {
                            row[0] = static_cast<float>(pond.u[5]);
                            row[1] = static_cast<float>(1e-6 * pond.v[node]);
                          }};
    EXPECT_EQ(failure_of([&] { pond.solve(); }).empty(), node == 5);
  }
}

TEST(Witness, ShowsAFaintHumThatWasAddedToAShot) {
  const Folder folder;
  for (const double hum : {0.0, 1e-8, 4e-6}) {
    Pond<double> pond(exact_for(3000, &folder), 12);
    pond.solver.sources = [=](std::int64_t n) {
      return std::vector{ricker(n, 30, 3) +
                         (n > 60 ? hum : 0) * std::sin(0.23 * static_cast<double>(n))};
    };
    pond.solver.advance = [&](auto amplitudes) {
      pond.v[3] += amplitudes[0];
      pond.swing();
    };
    EXPECT_EQ(failure_of([&] { pond.solve(); }).empty(), hum < 1e-6) << hum;
  }
}

TEST(Witness, LetsALaterShotByWhoseTailIsInThePast) {
  EXPECT_THAT(refusal_of<double>({}, [](Site& site) { site.later_shot = 200; }), IsEmpty());
}

TEST(Witness, LetsMoreStepsByWhileTheSourceIsTooFaintToHear) {
  const Folder folder;
  for (const std::int64_t last : {20, 25}) {
    Pond<float> pond(exact_for(last, &folder));
    pond.u = pond.swell();
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.swing();
      pond.v[3] += 1e-36F * static_cast<float>(n + 1);
    };
    EXPECT_THAT(failure_of([&] { pond.solve(); }), IsEmpty());
  }
}

// The second pass goes by transposes, since its one receiver has heard nothing.
TEST(Witness, TakesNoChangeOfRouteForAnEdit) {
  const Site site{.way = Way::edges, .receivers = {40 * 48 + 40}};
  const Folder folder;
  Options options = lossy_for(200, &folder);
  Basin<float> first(options, site);
  EXPECT_THAT(first.run_to(16).why_exact, HasSubstr("replaces"));
  EXPECT_THAT(failure_of([&] { Basin<float>(options, site).run_to(60); }), IsEmpty());
}

// The real steps' route differs in the last digit of the loud array, as that by edges may.
TEST(Witness, TakesNoRoundOffOfALoudArrayInAQuietOneForAnEdit) {
  const Folder folder;
  for (const std::int64_t last : {50, 100}) {
    Pond<float> pond(exact_for(kSteps, &folder));
    const std::valarray<float> force = pond.bump(8, 8);
    float digit = 0;
    pond.solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 30, 7)}; };
    pond.solver.advance = [&](auto amplitudes) {
      pond.swing();
      pond.v += static_cast<float>(amplitudes[0]) * force;
      pond.u += static_cast<float>(amplitudes[0]) * (1e-4F + digit) * force;
    };
    pond.solver.before_steps = [&](std::int64_t /*done*/) { digit = 0x1p-24F; };
    pond.solver.last_step = last;
    EXPECT_THAT(failure_of([&] { pond.solve(); }), IsEmpty());
  }
}

TEST(Witness, ShowsThatASourceInSmallUnitsHasMovedBeforeASave) {
  const Folder folder;
  for (const std::int64_t last : {50, 100}) {
    Pond<double> pond(exact_for(kSteps, &folder));
    std::size_t place = 7;
    pond.solver.sources = [](std::int64_t n) {
      return std::vector{ricker(n, 30, 7), 1e9 * ricker(n, 30, 7)};
    };
    pond.solver.advance = [&](auto amplitudes) {
      pond.v[3] += amplitudes[0];
      pond.v[place] += 1e-9 * amplitudes[1];
      pond.swing();
    };
    pond.solver.after_step = [&](std::int64_t /*done*/) { place = 9; };
    pond.solver.last_step = last;
    EXPECT_EQ(failure_of([&] { pond.solve(); }).empty(), last == 50);
  }
}

TEST(Witness, ShowsASmallEditThatLastsToTheEndOrToASave) {
  for (const bool is_undone : {false, true}) {
    const Folder folder;
    Basin<float> basin(saving_at(60, lossy_for(kSteps, is_undone ? &folder : nullptr)),
                       {.side = 96, .contrast = 600});
    const std::valarray<float> model = basin.c2;
    basin.solver.after_step = [&](std::int64_t done) {
      if (done == 50 && world_rank() == 2) basin.c2[60] *= 1.05F;
      if (done == 70 && is_undone) basin.c2 = model;
    };
    EXPECT_THAT(failure_of([&] { basin.run_to(100); }), HasSubstr("changed between the steps"));
  }
}

TEST(Witness, TakesAnArrayThatOnlySomeStepsChangeForNoModel) {
  const Folder folder;
  for (const std::int64_t last : {60, 100}) {
    Pond<double> pond(lossy_for(100, &folder));
    std::valarray<double> load = pond.swell();
    pond.protect("load", load);
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      if (n % 10 == 0) load *= 0.9;
      pond.v += load;
      pond.swing();
    };
    pond.solver.last_step = last;
    EXPECT_THAT(pond.solve().why_exact, HasSubstr("changes load"));
  }
}

}  // namespace
}  // namespace sbx::test
