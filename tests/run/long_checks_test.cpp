// Checks that may take as long as the run hear a stop, go on in the next start, and watch the
// machines.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <ctime>
#include <stdexcept>

#include "pond.hpp"

namespace {

std::atomic<std::int64_t> skipped_ms;
/// A processor seems slow if each look at the clock takes this long.
std::atomic<std::int64_t> ms_for_a_look;

}  // namespace

// NOLINTNEXTLINE(cert-dcl58-cpp): the library reads this clock in place of the standard one.
std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time_point(seconds(time.tv_sec) + nanoseconds(time.tv_nsec) +
                    milliseconds(skipped_ms += ms_for_a_look));
}

namespace sbx::test {
namespace {

using testing::ContainsRegex;

constexpr std::int64_t kSteps = 1000;

/// A `step(n)` with a source in every step, which crashes in a given call of the checks.
struct Hum : Pond<double> {
  Hum(const Folder& folder, const char* fingerprint, std::int64_t fatal_call,
      std::int64_t shift = 0)
      : Pond(options_of(folder, fingerprint), 12, MPI_COMM_WORLD, Norm::lossless, true, shift) {
    u = swell();
    solver.advance = nullptr;
    solver.step = [=, this](std::int64_t n) {
      if (!has_begun && ++calls == fatal_call) throw std::runtime_error("a crash");
      swing();
      v[3] += loudness * std::sin(0.3 * static_cast<double>(n));
    };
    solver.before_steps = [this](std::int64_t /*done*/) { has_begun = true; };
  }

  static Options options_of(const Folder& folder, const char* fingerprint) {
    Options options = exact_for(kSteps, &folder);
    options.checkpoint.fingerprint = fingerprint;
    return options;
  }

  double loudness = 1;
  std::int64_t calls = 0;
  bool has_begun = false;
};

TEST(Sweep, GoesOnInTheNextStartAndGivesWhatAWholeOneDoes) {
  const Folder folder;
  for (int starts = 1;; ++starts) {
    ASSERT_LT(starts, 20);
    try {
      Hum(folder, "hum", 700).solve();
      EXPECT_GT(starts, 3);
      break;
    } catch (const std::runtime_error& crash) {
      ASSERT_STREQ(crash.what(), "a crash");
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_FALSE(std::filesystem::exists(folder.path / ".sbx-sweep"));
  Hum again(folder, "hum", 0);
  EXPECT_NO_THROW(again.solve());
  EXPECT_GT(again.calls, kSteps);
}

/// Solves with a source that fires in the first 40 steps, in step 333, and from step `late` on.
std::int64_t solve_with_few_kinds(const Folder& folder, const char* fingerprint,
                                  std::int64_t fatal_call, std::int64_t shift, double pulse = 1,
                                  std::int64_t late = kSteps) {
  Hum hum(folder, fingerprint, fatal_call, shift);
  hum.loudness = 0;
  const auto bump = hum.bump(3, 3);
  hum.solver.step = [&, swing = hum.solver.step](std::int64_t n) {
    swing(n);
    hum.v += (n < 40 ? ricker(n, 20, 8) : n == 333 ? pulse : n >= late ? 1 : 0) * bump;
  };
  hum.solve();
  return hum.calls;
}

// A later resume sweeps all steps on one set of boxes, and holds them to what the pieces gave.
TEST(Sweep, GoesOnThoughEachStartHasOtherBoxesAndGivesWhatAWholeOneDoes) {
  const Folder folder;
  for (int starts = 1;; ++starts) {
    ASSERT_LT(starts, 10);
    try {
      solve_with_few_kinds(folder, "moves", 400, starts % 3);
      EXPECT_GT(starts, 2);
      break;
    } catch (const std::runtime_error& crash) {
      ASSERT_STREQ(crash.what(), "a crash");
    }
  }
  EXPECT_GT(solve_with_few_kinds(folder, "moves", 0, 0), kSteps);
  EXPECT_THAT([&] { solve_with_few_kinds(folder, "moves", 0, 0, 2); },
              testing::ThrowsMessage<Error>(ContainsRegex("step 333")));
}

TEST(Sweep, OnOtherBoxesBeginsAgainIfStepsThatWereAlikeAreNoLonger) {
  const auto calls_after_crash = [](const char* fingerprint, std::int64_t late) {
    const Folder folder;
    EXPECT_THROW(solve_with_few_kinds(folder, fingerprint, 900, 0), std::runtime_error);
    return solve_with_few_kinds(folder, fingerprint, 0, 1, 1, late);
  };
  EXPECT_GT(calls_after_crash("later", 600), calls_after_crash("alike", kSteps) + 700);
}

TEST(Sweep, BeginsAgainAfterAnEditOrWithNothingToVouchForTheSolver) {
  const auto calls_after_crash = [](const char* fingerprint, double loudness) {
    const Folder folder;
    EXPECT_THROW(Hum(folder, fingerprint, 900).solve(), std::runtime_error);
    Hum next(folder, fingerprint, 0);
    next.loudness = loudness;
    next.solve();
    return next.calls;
  };
  const auto going_on = calls_after_crash("same", 1);
  EXPECT_GT(calls_after_crash("edited", 2), going_on + 700);
  EXPECT_GT(calls_after_crash("", 1), going_on + 700);
}

TEST(Sweep, ThatWasResumedMeetsAClockInCallsThatNoStartHasTested) {
  const auto solve = [](const Folder& folder, std::int64_t fatal_call, double pulse) {
    Hum hum(folder, "clock", fatal_call);
    hum.loudness = 0;
    hum.protect("c2", hum.c2);
    std::int64_t clock = 0;
    hum.solver.step = [&, swing = hum.solver.step](std::int64_t n) {
      swing(n);
      hum.v *= 0.99;
      if (++clock == 950) hum.v[5] += pulse;
    };
    hum.solve();
    return std::vector(std::begin(hum.u), std::end(hum.u));
  };
  const Folder clocked;
  EXPECT_THROW(solve(clocked, 900, 1e-3), std::runtime_error);
  EXPECT_THAT([&] { solve(clocked, 0, 1e-3); },
              testing::ThrowsMessage<Error>(ContainsRegex("two results")));
  const Folder sound;
  EXPECT_THROW(solve(sound, 900, 0), std::runtime_error);
  const auto resumed = solve(sound, 0, 0);
  EXPECT_EQ(resumed, solve(Folder(), 0, 0));
}

TEST(Sweep, ThatWasResumedIsStillOwedAfterTheLaunchersNextRestart) {
  setenv("SBX_JOB", "a clock", 1);
  const auto solve = [starts = 0](const Folder& folder, std::int64_t fatal_call,
                                  std::int64_t fatal_step, double pulse) mutable {
    setenv("SBX_JOB_START", std::to_string(++starts).c_str(), 1);
    Hum hum(folder, "clock", fatal_call);
    hum.loudness = 0;
    hum.protect("c2", hum.c2);
    std::int64_t clock = 0;
    hum.solver.step = [&, swing = hum.solver.step](std::int64_t n) {
      swing(n);
      hum.v *= 0.99;
      if (++clock == 950) hum.v[5] += pulse;
    };
    hum.solver.after_step = [&](std::int64_t n) {
      if (n == fatal_step) throw std::runtime_error("a crash");
      if (n == fatal_step - 2) hum.run.save_next();
    };
    hum.solve();
  };
  for (auto start = solve; const double pulse : {0.0, 1e-3}) {
    const Folder folder;
    for (const std::int64_t fatal_call : {900, 0}) {
      EXPECT_THAT([&] { start(folder, fatal_call, 10, pulse); },
                  testing::ThrowsMessage<std::runtime_error>(ContainsRegex("a crash")));
    }
    if (pulse == 0) {
      EXPECT_NO_THROW(start(folder, 0, 0, pulse));
    } else {
      EXPECT_THAT([&] { start(folder, 0, 0, pulse); },
                  testing::ThrowsMessage<Error>(ContainsRegex("two results")));
    }
  }
  for (const char* name : {"SBX_JOB", "SBX_JOB_START"}) unsetenv(name);
}

TEST(Sweep, RefusesAStepThatKeepsWhatItReceivesUntilThatExchangeComesFirst) {
  const auto solve = [](const Folder& folder, std::int64_t onset, bool is_lazy) {
    Hum hum(folder, "pattern", 0);
    std::valarray<double> kept;
    const auto fill = [&] { kept = hum.laplacian(hum.bump(4, 6)); };
    if (!is_lazy) fill();
    hum.solver.step = [&](std::int64_t n) {
      hum.swing();
      if (n < onset || n >= onset + 10) return;
      if (kept.size() == 0) fill();
      hum.v += kept;
    };
    hum.solve();
  };
  for (const std::int64_t onset : {0, 60}) {
    const Folder folder;
    EXPECT_THAT([&] { solve(folder, onset, true); },
                testing::ThrowsMessage<Error>(ContainsRegex("exchange before solve or begin")));
    EXPECT_NO_THROW(solve(folder, onset, false));
  }
}

TEST(Sweep, RefusesAStepThatKeepsWhatAnEarlierStepExchangesAtEachCall) {
  for (const bool is_same_data : {false, true}) {
    const Folder folder;
    Hum hum(folder, "pattern", 0);
    std::valarray<double> kept;
    hum.solver.step = [&](std::int64_t n) {
      hum.swing();
      if (n == 20) hum.v += hum.laplacian(hum.bump(is_same_data ? 4 : 7, 6));
      if (n != 60) return;
      if (kept.size() == 0) kept = hum.laplacian(hum.bump(4, 6));
      hum.v += kept;
    };
    EXPECT_THAT([&] { hum.solve(); },
                testing::ThrowsMessage<Error>(ContainsRegex("step 60 made other exchanges")));
  }
}

TEST(DearChecks, AreSavedAtOnce) {
  const Folder folder;
  Options options = exact_for(kSteps, &folder);
  options.checkpoint.every_s = 3600;
  options.checkpoint.every_steps = 0;
  Pond<double> pond(options, 12);
  pond.u = pond.swell();
  std::int64_t call_ms = 60;
  pond.solver.advance = nullptr;
  pond.solver.step = [&](std::int64_t /*n*/) {
    skipped_ms += call_ms;
    pond.swing();
  };
  pond.solver.before_steps = [&](std::int64_t /*done*/) { call_ms = 0; };
  pond.solve();
  EXPECT_GT(pond.run.statistics().checkpoints_saved, 1);
}

TEST(Sweep, RefusesAStepThatKeepsWhatEveryOtherStepExchanges) {
  for (const bool keeps : {false, true}) {
    const Folder folder;
    Hum hum(folder, "pattern", 0);
    std::valarray<double> kept;
    hum.solver.step = [&](std::int64_t n) {
      // The real state needs fewer exchanges than a faint one.
      if (std::abs(hum.v).max() > 0 && std::abs(hum.v).max() < 1e-100) hum.laplacian(hum.v);
      hum.swing();
      if (n == 60 && (!keeps || kept.size() == 0)) kept = hum.laplacian(hum.bump(4, 6));
      hum.v += n == 60 ? kept : hum.laplacian(hum.bump(4, 6));
    };
    if (keeps) {
      EXPECT_THAT([&] { hum.solve(); },
                  testing::ThrowsMessage<Error>(ContainsRegex("step 60 made other exchanges")));
    } else {
      EXPECT_NO_THROW(hum.solve());
    }
  }
}

TEST(Advance, FirstFiresEachSourceWithRealExchanges) {
  const Folder folder;
  Pond<double> pond(exact_for(100, &folder), 12);
  const auto pattern = [&] { return pond.laplacian(pond.bump(4, 6)); };
  const auto right = pattern();
  std::valarray<double> kept;
  pond.solver.sources = [](std::int64_t n) {
    return std::vector{n == 20 ? 5.0 : 0.0, n == 60 ? 1.0 : 0.0};
  };
  pond.solver.advance = [&](auto amplitudes) {
    pond.swing();
    pond.v += amplitudes[0] * right;
    if (amplitudes[1] == 0) return;
    if (kept.size() == 0) kept = pattern();
    pond.v += amplitudes[1] * kept;
  };
  pond.solve();
  EXPECT_TRUE((kept == right).min());
}

TEST(Sweep, LetsAnOutputDependOnTheStepsNumberButNotOnAClock) {
  for (const bool has_clock : {false, true}) {
    Pond<double> pond(lossy_for(200), 12);
    pond.u = pond.swell();
    std::valarray<double> mean(pond.u.size());
    pond.protect("mean", mean);
    std::int64_t clock = 0;
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.swing();
      const std::int64_t terms = has_clock ? ++clock / 150 + 2 : n + 1;
      mean += (pond.u * pond.u - mean) / static_cast<double>(terms);
    };
    if (has_clock) {
      EXPECT_THROW(pond.solve(), Error);
    } else {
      EXPECT_EQ(pond.solve().why_exact, "");
    }
  }
}

TEST(Sweep, SeesAPumpInOneSoftCellButLetsLastDigitsBy) {
  for (const float depth : {0.0F, 0.03F}) {
    Pond<float> pond(lossy_for(200), 96);
    pond.u = pond.swell();
    pond.solver.advance = nullptr;
    pond.solver.step = [&](std::int64_t n) {
      pond.c2 = n % 3 == 0 ? 0.2F : std::nextafter(0.2F, 1.0F);
      pond.c2[200] = 3e-4F * (1 + depth * std::sin(0.07F * static_cast<float>(n)));
      pond.swing();
    };
    const std::string why_exact = pond.solve().why_exact;
    EXPECT_THAT(why_exact, testing::StartsWith(depth > 0 ? "the step changes with time" : ""));
    EXPECT_EQ(why_exact.empty(), depth == 0) << why_exact;
  }
}

TEST(Sources, AreNotAllAskedForAfterAStop) {
  const Folder folder;
  Pond<double> pond(exact_for(100 * kSteps, &folder), 12);
  std::int64_t highest = 0;
  pond.solver.sources = [&](std::int64_t n) {
    if (n == 100) std::raise(SIGUSR1);
    highest = std::max(highest, n);
    return std::vector{0.0};
  };
  try {
    pond.solve();
    ADD_FAILURE();
  } catch (const Error& error) {
    EXPECT_EQ(error.exit(), Exit::run_again);
  }
  EXPECT_LT(highest, kSteps);
}

TEST(Verdict, NamesAMachineThatTurnsSlow) {
  Pond<double> pond(lossy_for(kSteps), 24);
  pond.u = pond.swell();
  pond.solver.advance = [&](auto /*no sources*/) {
    pond.v *= 0.9995;
    pond.swing();
    if (pond.run.steps_done() < kSteps) return;
    skipped_ms += 200;
    if (world_rank() == 2) ms_for_a_look = 50;
  };
  testing::internal::CaptureStderr();
  const Statistics statistics = pond.solve();
  ms_for_a_look = 0;
  const std::string said = testing::internal::GetCapturedStderr();
  EXPECT_EQ(statistics.verdict.tier, Verdict::Tier::twin);
  if (world_rank() == 0) {
    // Its link seems slow too, and a busy host can get that named first.
    EXPECT_THAT(said, ContainsRegex("machine2 has (processors|a link) .* times slower"));
  }
}

}  // namespace
}  // namespace sbx::test
