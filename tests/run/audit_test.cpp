// Noise that reaches a receiver late, or moves it with no energy.
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <stdexcept>

#include "basin.hpp"

namespace sbx::test {
namespace {

using Values = std::valarray<double>;

/// Of all traces together. It is 0 but on rank 0.
double error_of(Run& lossy, Run& exact) {
  const auto ours = lossy.traces().samples;
  const auto theirs = exact.traces().samples;
  if (ours.empty()) return 0;
  const Values truth(theirs.data(), theirs.size());
  const Values error = Values(ours.data(), ours.size()) - truth;
  return std::sqrt((error * error).sum() / (truth * truth).sum());
}

/// Rows move on by one in each step. Only those that leave rank 0 go through sbx, and a receiver in
/// a faint lane is on rank 2.
class Belt : public Pond<double> {
 public:
  static constexpr std::int64_t kSide = 144;
  static constexpr std::int64_t kSteps = 400;

  Belt(const Options& options, double faintness)
      : Pond(options, kSide), plan_(run.plan<double>(first_link())) {
    u = swell() * sheet.fill([=](double /*x*/, double z) { return z == 70 ? faintness : 1; });
    solver.advance = [this](auto /*no sources*/) { move_on(); };
    solver.energy = [this] { return (u * u + v * v).sum(); };
    if (world_rank() == 2)
      solver.traces = {{0}, [this](std::span<double> row) { row[0] = u[20 * kSide + 70]; }};
  }

  std::function<void()> in_each_step;

 private:
  static Layout first_link() {
    const std::vector<std::int64_t> none(3);
    auto sent = none;
    auto received = none;
    if (world_rank() == 0) sent[1] = kSide;
    if (world_rank() == 1) received[0] = kSide;
    return alltoallv(sent, none, received, none);
  }

  void move_on() {
    if (in_each_step) in_each_step();
    Values moved = u.shift(-kSide);
    const auto leaving = span_of(u).last(kSide);
    const auto arriving = span_of(moved).first(kSide);
    MPI_Sendrecv(leaving.data(), kSide, MPI_DOUBLE, (world_rank() + 1) % 3, 0, arriving.data(),
                 kSide, MPI_DOUBLE, (world_rank() + 2) % 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    plan_.exchange(leaving, arriving);
    std::ranges::copy(moved, std::begin(u));
    v = 0.0;
  }

  Plan<double> plan_;
};

void expect_right_trace(Belt& lossy, double faintness) {
  Belt exact(exact_for(Belt::kSteps), faintness);
  exact.solve();
  EXPECT_LT(error_of(lossy.run, exact.run), 2e-3);
}

TEST(Audit, HearsNoiseThatComesFromAnotherRankAfterManySteps) {
  Belt belt(lossy_for(Belt::kSteps), 0.01);
  EXPECT_EQ(belt.solve().steps_given_up, Belt::kSteps);
  EXPECT_EQ(belt.run.statistics().why_exact, "");
  expect_right_trace(belt, 0.01);
}

// No start has time for a whole run of the noise. The first is stopped in it, and the others crash.
TEST(Audit, GoesOnAfterAStopAndCrashes) {
  const Folder folder;
  for (int starts = 1;; ++starts) {
    ASSERT_LT(starts, 20);
    Belt belt(saving_at(100, lossy_for(Belt::kSteps, &folder)), 0.01);
    std::int64_t steps = 0;
    belt.solver.before_steps = [&](std::int64_t /*done*/) {
      belt.in_each_step = [&] {
        if (belt.run.steps_done() == Belt::kSteps) ++steps;
        if (starts == 1 && steps == 20) std::raise(SIGUSR1);
        if (starts > 1 && steps == 250) throw std::runtime_error("a crash");
      };
    };
    try {
      belt.solve();
    } catch (const Error& error) {
      EXPECT_EQ(error.exit(), Exit::run_again) << error.what();
      EXPECT_EQ(starts, 1);
      continue;
    } catch (const std::runtime_error& /*crash*/) {
      continue;
    }
    EXPECT_GT(starts, 2);
    expect_right_trace(belt, 0.01);
    return;
  }
}

TEST(Audit, AStopDoesNotWaitForTheKnownTerms) {
  const Folder folder;
  for (const bool is_stopped : {true, false}) {
    Belt belt(saving_at(1'000'000, lossy_for(Belt::kSteps, &folder)), 1);
    belt.solver.traces.add_known_terms = [=](TraceTable& /*table*/, const TraceWindow& /*window*/) {
      EXPECT_FALSE(is_stopped);
    };
    belt.solver.traces.are_terms_ready = [&] {
      if (is_stopped && belt.run.steps_done() == Belt::kSteps) std::raise(SIGUSR1);
      return !is_stopped;
    };
    belt.solver.before_steps = [=](auto done) { EXPECT_EQ(done, is_stopped ? 0 : Belt::kSteps); };
    try {
      EXPECT_EQ(belt.solve().steps_given_up, 0);
      EXPECT_FALSE(is_stopped);
      expect_right_trace(belt, 1);
    } catch (const Error& error) {
      EXPECT_TRUE(is_stopped && error.exit() == Exit::run_again) << error.what();
    }
  }
}

// With its test state, a checkpoint is twice the size, and takes that much memory too.
TEST(Audit, SavesNoTestStateUnlessASaveFallsDue) {
  const Folder folder;
  Belt belt(saving_at(1'000'000, lossy_for(Belt::kSteps, &folder)), 0.01);
  belt.solve();
  if (world_rank() > 0) return;
  std::vector<double> sizes;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder.path)) {
    if (file.path().filename() != "events.jsonl") continue;
    std::ifstream log(file.path());
    const std::string key = "\"bytes_raw\": ";
    for (std::string line; std::getline(log, line);) {
      if (line.find("checkpoint_saved") != std::string::npos)
        sizes.push_back(std::stod(line.substr(line.find(key) + key.size())));
    }
  }
  ASSERT_FALSE(sizes.empty());
  EXPECT_LT(std::ranges::max(sizes), 1.5 * std::ranges::min(sizes));
}

// The noise that falls in the vacuum is lost, so the rest pushes the body.
TEST(Audit, HearsAFreeBodyDrift) {
  const auto ring = [](Pond<double>& pond) {
    const auto inside = [](double x, double z) { return x >= 2 && x < 26 && z >= 2 && z < 25; };
    const auto links = [&](double dx, double dz) {
      return pond.sheet.fill(
          [=](double x, double z) { return inside(x, z) && inside(x + dx, z + dz); });
    };
    pond.other_laplacian = [&pond, along_x = links(1, 0), along_z = links(0, 1),
                            rock = links(0, 0)](const Values& u) -> Values {
      const auto force = [&](Axis axis, const Values& link) {
        return pond.sheet.apply({-1, {-1, 1}}, axis,
                                link * pond.sheet.apply({0, {-1, 1}}, axis, u));
      };
      const Values of_x = force(Axis::x, along_x);
      return rock * (of_x + force(Axis::z, along_z));
    };
    pond.u = links(0, 0) * (pond.bump(8, 8) - pond.bump(17, 15));
    pond.solver.traces = {{world_rank()}, [&](std::span<double> row) { row[0] = pond.u[100]; }};
    pond.solve();
  };
  Pond<double> lossy(lossy_for(4000), 30);
  ring(lossy);
  Pond<double> exact(exact_for(4000), 30);
  ring(exact);
  EXPECT_LT(error_of(lossy.run, exact.run), 2e-3);
}

// Blocks this small are packed, which keeps their own sums, but not the wavenumber 0 among them.
TEST(Mean, GetsNoNoiseFromAForwardOrABackwardTransform) {
  Pond<double> pond(lossy_for(300), 16);
  Fft<double> fft(pond.run, {pond.sheet.grid(), {1, 1, 1}, pond.sheet.box()});
  std::vector<std::complex<double>> spectrum(volume(fft.spectrum_extent()));
  pond.other_laplacian = [&](Values values) {
    fft.forward(span_of(values), spectrum);
    auto value = spectrum.begin();
    for (const double x : fft.wavenumbers(0)) {
      for (const double y : fft.wavenumbers(1)) {
        for (const double z : fft.wavenumbers(2)) *value++ *= -(1e-4 + x * x + y * y + z * z) / 512;
      }
    }
    fft.backward(spectrum, span_of(values));
    return values;
  };
  pond.u = pond.swell();
  EXPECT_EQ(pond.solve().lossy_uses, 2);
  EXPECT_NEAR(total(pond.u.sum()), 0, 1e-9);
}

TEST(Audit, DrownsASourceThatNoSweepHasHeard) {
  Options options = lossy_for(500);
  options.validated = true;
  Pond<float> pond(options);
  const std::valarray<float> pattern = pond.swell();
  pond.solver.advance = nullptr;
  pond.solver.step = [&](std::int64_t n) {
    if (n < 30) pond.v += static_cast<float>(1e12 * ricker(n, 15, 2.5)) * pattern;
    pond.swing();
  };
  pond.solver.traces = {{world_rank()}, [&](std::span<double> row) { row[0] = pond.u[100]; }};
  EXPECT_EQ(pond.solve().steps_given_up, 0);
  EXPECT_EQ(pond.run.statistics().why_exact, "");
}

TEST(Audit, CostsASoundRunNoSecondPassAfterARestartOnOtherRanks) {
  for (const Way way : {Way::stencil, Way::halos, Way::edges}) {
    const Site site{.way = way, .contrast = 4, .damping = 2e-3, .receivers = {450, 500, 600, 1900}};
    const Folder folder;
    Basin<double>(lossy_for(2000, &folder), site).run_to(200);
    const Team team(2);
    if (team.comm == MPI_COMM_NULL) continue;
    Basin<double> basin(lossy_for(2000, &folder), site, team.comm);
    EXPECT_EQ(basin.run_to(400).steps_given_up, 0);
    EXPECT_EQ(basin.steps_begun_at, 200);
  }
}

/// A closed box with a smooth source, which counts the test steps after its last real one.
class LongShot : public Basin<double> {
 public:
  static constexpr std::int64_t kSteps = 8000;
  static constexpr std::int64_t kFew = 400;

  explicit LongShot(const Folder* folder = nullptr, MPI_Comm comm = MPI_COMM_WORLD)
      : Basin(lossy_for(8 * kSteps, folder),
              {.side = 24, .receivers = {30, 100, 150, 220, 280, 330, 400, 470, 520}}, comm) {
    solver.last_step = kSteps;
    solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 60, 7)}; };
    solver.advance = [this, advance = solver.advance](auto amplitudes) {
      if (run.steps_done() == kSteps && ++steps_after == stop_after) std::raise(SIGUSR1);
      advance(amplitudes);
    };
  }

  std::int64_t steps_after = 0;
  std::int64_t stop_after = 0;
};

TEST(Audit, EndsEarlyByTheRealTracesAlsoAfterAStop) {
  LongShot unbroken;
  EXPECT_EQ(unbroken.solve().steps_given_up, 0);
  EXPECT_LT(unbroken.steps_after, LongShot::kFew);

  const Folder folder;
  {
    LongShot first(&folder);
    first.stop_after = unbroken.steps_after / 2;
    EXPECT_THROW(first.solve(), Error);
  }
  LongShot second(&folder);
  second.solve();
  EXPECT_LT(second.steps_after, LongShot::kFew);
}

TEST(Audit, ReadsTheTracesThatOtherRanksRecorded) {
  const Folder folder;
  LongShot(&folder).run_to(200);
  const Team team(2);
  if (team.comm == MPI_COMM_NULL) return;
  LongShot shot(&folder, team.comm);
  EXPECT_EQ(shot.run_to(LongShot::kSteps).steps_given_up, 0);
  EXPECT_LT(shot.steps_after, LongShot::kFew);
}

// Sources that fire to the end leave no band quiet, so the real traces show nothing.
TEST(Audit, DoesNotEndEarlyIfTheSignalHasEveryFrequency) {
  LongShot shot;
  shot.solver.sources = [](std::int64_t n) { return std::vector{n % 1000 == 10 ? 1.0 : 0.0}; };
  EXPECT_EQ(shot.solve().steps_given_up, 0);
  EXPECT_GT(shot.steps_after, 2 * LongShot::kFew);
}

}  // namespace
}  // namespace sbx::test
