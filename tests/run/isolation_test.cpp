// Test steps touch nothing real, and a stop loses nothing, wherever it comes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <cmath>
#include <csignal>
#include <numeric>
#include <vector>

#include "membrane.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

constexpr std::int64_t kSteps = 40;

/// Each node turns in the plane of two arrays.
struct Rotor {
  explicit Rotor(const Folder& folder, std::int64_t side = 8, bool b_first = false,
                 Norm norm = Norm::lossless, std::span<const double> weights = {},
                 const std::string& fingerprint = {})
      : grid{3, side, side},
        box{{world_rank(), 0, 0}, {1, side, side}},
        a(side * side, 1),
        b(side * side, 2),
        run(MPI_COMM_WORLD,
            {.steps = kSteps,
             .checkpoint = {.folder = folder.path, .fingerprint = fingerprint, .every_steps = 10},
             .progress = nullptr}) {
    for (const bool is_b : {b_first, !b_first}) {
      run.protect(Field<double>{.name = is_b ? "b" : "a",
                                .values = is_b ? b : a,
                                .grid = grid,
                                .box = box,
                                .norm = norm,
                                .bound = 1e-3,
                                .weights = weights});
    }
    run.no_inputs();
    solver.step = [this](std::int64_t) { turn(); };
    solver.energy = [this] {
      return std::inner_product(a.begin(), a.end(), a.begin(), 0.0) +
             std::inner_product(b.begin(), b.end(), b.begin(), 0.0);
    };
  }

  void turn() {
    for (std::size_t i = 0; i < a.size(); ++i) {
      b[i] = 0.8 * b[i] - 0.6 * std::exchange(a[i], 0.8 * a[i] + 0.6 * b[i]);
    }
  }
  Series<double> series() { return {run, {.name = "frames", .grid = grid, .box = box}}; }
  static double a_after(std::int64_t steps) {
    const double angle = static_cast<double>(steps) * std::atan2(0.6, 0.8);
    return std::cos(angle) + 2 * std::sin(angle);
  }

  Index3 grid;
  Box box;
  std::vector<double> a;
  std::vector<double> b;
  sbx::Run run;
  Solver solver;
};

auto stops() { return testing::Throws<Error>(testing::Property(&Error::exit, Exit::run_again)); }

TEST(Order, ArraysMayBeProtectedInAnotherAfterAStop) {
  const Folder folder;
  for (const bool second : {false, true}) {
    Rotor rotor(folder, 8, second);
    rotor.solver.last_step = second ? kSteps : 20;
    rotor.solver.before_steps = [&](std::int64_t first) { EXPECT_EQ(first, second ? 20 : 0); };
    rotor.run.solve(rotor.solver);
    EXPECT_NEAR(rotor.a[5], Rotor::a_after(*rotor.solver.last_step), 1e-12);
  }
}

TEST(TestSteps, AddNothingToAnotherRun) {
  const std::array<Folder, 2> folders;
  Rotor other(folders[0]);
  auto frames = other.series();
  const Field<double> kept{.name = "kept", .values = other.a, .grid = other.grid, .box = other.box};
  other.solver.before_steps = [&](std::int64_t) {
    frames.append(3, other.a);
    other.run.keep(kept);
  };
  other.run.solve(other.solver);

  Rotor rotor(folders[1]);
  rotor.solver.step = [&](std::int64_t n) {
    rotor.turn();
    frames.erase(3, 3);
    frames.append(n, rotor.a);
    other.run.keep(
        Field<double>{.name = "kept", .values = rotor.a, .grid = kept.grid, .box = kept.box});
  };
  restore_only(rotor.run, rotor.solver);
  EXPECT_THAT(frames.steps(), testing::ElementsAre(3));
  other.run.recall(kept);
  EXPECT_THAT(other.a, Each(1));
}

TEST(TestSteps, MayNotMoveAnotherRunOn) {
  const std::array<Folder, 2> folders;
  Rotor other(folders[0]);
  Rotor rotor(folders[1]);
  rotor.solver.step = [&](std::int64_t) {
    rotor.turn();
    other.run.solve(other.solver);
  };
  EXPECT_THAT([&] { rotor.run.solve(rotor.solver); },
              testing::Throws<Error>(testing::Property(&Error::exit, Exit::bad_input)));
  EXPECT_EQ(other.run.steps_done(), 0);
  EXPECT_THAT(other.a, Each(1));
}

TEST(TestSteps, AStepThatReadsItsOwnFramesIsExactAndResumes) {
  const Folder folder;
  for (const std::int64_t last : {std::int64_t{30}, kSteps}) {
    Rotor rotor(folder, 8, false, Norm::lossless, {}, "rotor");
    auto frames = rotor.series();
    std::vector<double> frame(rotor.a.size());
    std::vector<double> image(rotor.a.size());
    rotor.run.protect(
        Field<double>{.name = "image", .values = image, .grid = rotor.grid, .box = rotor.box});
    rotor.solver.last_step = last;
    rotor.solver.step = [&](std::int64_t n) {
      rotor.turn();
      if (n < kSteps / 2) return frames.append(n, rotor.a);
      frames.read(kSteps - 1 - n, frame);
      for (std::size_t i = 0; i < image.size(); ++i) image[i] += frame[i] * rotor.a[i];
    };
    rotor.run.solve(rotor.solver);
    double right = 0;
    for (auto n = kSteps / 2; n < last; ++n)
      right += Rotor::a_after(n + 1) * Rotor::a_after(kSteps - n);
    EXPECT_NEAR(image[7], right, 1e-10);
    EXPECT_THAT(rotor.run.statistics().why_exact, HasSubstr("reads the series frames"));
  }
}

// Steps of 0.1 s are long enough for the ranks to agree after each.
TEST(Stop, IsHeardWithinThreeSlowTestSteps) {
  const Folder folder;
  Rotor rotor(folder);
  int calls = 0;
  rotor.solver.step = [&](std::int64_t) {
    rotor.turn();
    std::this_thread::sleep_for(std::chrono::milliseconds(110));
    if (++calls == 12 && world_rank() == 2) std::raise(SIGUSR1);
  };
  rotor.solver.before_steps = [](std::int64_t) { ADD_FAILURE() << "the checks have ended"; };
  EXPECT_THAT([&] { rotor.run.solve(rotor.solver); }, stops());
  EXPECT_LE(calls, 12 + 3);
}

TEST(Stop, IsHeardInTheChecksAndLeavesTheRealState) {
  const Folder folder;
  {
    Rotor rotor(folder);
    int calls = 0;
    rotor.solver.step = [&](std::int64_t) {
      rotor.turn();
      if (++calls == 1 && world_rank() == 2) std::raise(SIGUSR1);
    };
    EXPECT_THAT([&] { rotor.run.solve(rotor.solver); }, stops());
    EXPECT_LE(calls, 2);
    EXPECT_THAT(rotor.b, Each(2));
  }
  Rotor rotor(folder);
  rotor.run.solve(rotor.solver);
  EXPECT_NEAR(rotor.a[0], Rotor::a_after(kSteps), 1e-12);
}

enum class Output : std::uint8_t { in_step, after_step, sliding_window };

class Untested : public testing::TestWithParam<Output> {};

TEST_P(Untested, ARestartHasJustTheFramesOfItsSteps) {
  const Folder folder;
  const bool slides = GetParam() == Output::sliding_window;
  const auto take_steps = [&](bool is_stopped) {
    Rotor rotor(folder, 8, false, Norm::lossless, {}, "rotor");
    auto frames = rotor.series();
    Solver solver = untested(rotor.run, [&](std::int64_t n) {
      rotor.turn();
      if (GetParam() == Output::in_step) frames.append(n + 1, rotor.a);
    });
    solver.before_steps = [&](std::int64_t n) {
      std::vector<std::int64_t> wanted(slides ? std::min<std::int64_t>(n, 2) : n);
      std::iota(wanted.begin(), wanted.end(), n + 1 - std::ssize(wanted));
      EXPECT_EQ(frames.steps(), wanted);
      EXPECT_EQ(n == 0, is_stopped);
      if (n > 0) {
        std::vector<double> frame(rotor.a.size());
        frames.read(n, frame);
        EXPECT_EQ(frame, rotor.a);
      }
    };
    solver.after_step = [&](std::int64_t n) {
      if (slides) frames.erase(0, n - 2);
      if (GetParam() != Output::in_step) frames.append(n, rotor.a);
      if (is_stopped && n == 1) std::raise(SIGTERM);
    };
    rotor.run.solve(solver);
  };
  EXPECT_THAT([&] { take_steps(true); }, stops());
  take_steps(false);
}

INSTANTIATE_TEST_SUITE_P(Series, Untested,
                         testing::Values(Output::in_step, Output::after_step,
                                         Output::sliding_window));

TEST(Series, ItsFramesNeverPassForTighterOnes) {
  const Folder folder;
  const auto read_under = [&](double bound) {
    Rotor rotor(folder, 8, false, Norm::lossless, {}, "rotor");
    Series<double> frames(rotor.run,
                          {.name = "u", .grid = rotor.grid, .box = rotor.box, .bound = bound});
    rotor.solver.before_steps = [&](std::int64_t) {
      if (frames.steps().empty()) frames.append(0, rotor.a);
    };
    rotor.run.solve(rotor.solver);
    frames.read(0, rotor.a);
  };
  read_under(0.1);
  read_under(0.2);
  read_under(0.1);
  for (const double bound : {1e-4, 0.0}) {
    EXPECT_THAT([&] { read_under(bound); }, ThrowsMessage<Error>(HasSubstr("a bound of 0.1")));
  }
}

TEST(Memory, TheInitialStateWaitsInTheStore) {
  const Folder folder;
  Rotor rotor(folder, 1500);  // An array must outweigh MPI's own pools: UCX takes 8 MB.
  const auto in_use = [] { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  const double before = in_use();
  rotor.solver.before_steps = [&](std::int64_t) {
    EXPECT_LT(in_use() - before, sizeof(double) * static_cast<double>(rotor.a.size()));
  };
  restore_only(rotor.run, rotor.solver);
}

TEST(Checkpoints, AComplexValueMayHaveOneWeight) {
  const auto ratio_with = [](std::size_t weights_a_value) {
    const Folder folder;
    Rotor rotor(folder, 32);
    std::vector<double> wave(rotor.a.size());
    std::vector<double> weights;
    for (std::size_t i = 0; i < wave.size() / 2; ++i) {
      wave[2 * i] = std::sin(0.1 * static_cast<double>(i));
      weights.insert(weights.end(), weights_a_value, static_cast<double>(1 + i));
    }
    rotor.run.protect(Field<double>{.name = "wave",
                                    .values = wave,
                                    .grid = rotor.grid,
                                    .box = rotor.box,
                                    .norm = Norm::energy,
                                    .weights = weights,
                                    .is_complex = true});
    rotor.solver.advance = [&](auto /*no sources*/) {
      rotor.turn();
      for (double& value : wave) value = -value;
    };
    rotor.solver.step = nullptr;
    rotor.solver.energy = [&, others = rotor.solver.energy] {
      double sum = others();
      for (std::size_t i = 0; i < wave.size(); ++i)
        sum += weights[i * weights_a_value / 2] * wave[i] * wave[i];
      return sum;
    };
    // The ratio is the last rounded save's, and a due one is left out while another is under way.
    rotor.solver.after_step = [&](std::int64_t done) {
      if (done == kSteps - 5) rotor.run.save_next();
    };
    rotor.run.solve(rotor.solver);
    EXPECT_TRUE(rotor.run.statistics().lossy_checkpoints);
    return rotor.run.statistics().checkpoint_ratio;
  };
  EXPECT_EQ(ratio_with(1), ratio_with(2));
}

TEST(Checkpoints, ThatAreLosslessAgainstTheWishSayWhy) {
  const auto said_with = [](Norm norm, std::span<const double> weights) {
    const Folder folder;
    Rotor rotor(folder, 8, false, norm, weights);
    testing::internal::CaptureStderr();
    rotor.run.solve(rotor.solver);
    return testing::internal::GetCapturedStderr();
  };
  std::vector<double> weights(64, 1);
  const auto plain = said_with(Norm::energy, weights);
  weights[3] = world_rank() == 1 ? 0 : 1;
  const auto water = said_with(Norm::energy, weights);
  const auto own_bound = said_with(Norm::l2, {});
  if (world_rank() != 0) return;
  EXPECT_THAT(plain, Not(HasSubstr("losslessly")));
  EXPECT_THAT(water, Not(HasSubstr("losslessly")));
  EXPECT_THAT(own_bound, HasSubstr("a, b losslessly, since the step or a receiver"));
}

}  // namespace
}  // namespace sbx::test
