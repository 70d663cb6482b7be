// What comes back from a checkpoint is what was protected.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <complex>
#include <cstring>
#include <deque>
#include <memory>
#include <numeric>
#include <vector>

#include "membrane.hpp"
#include "oscillators.hpp"
#include "sbx/fft.hpp"

namespace {

constexpr std::complex<double> kMode(1, 2);
/// Whether the next message that begins with that gets one bit flipped. Others, such as those that
/// time the link, may come at any moment.
bool damages_modes = false;

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int MPI_Isend(const void* data, int count, MPI_Datatype type, int peer, int tag,
                         MPI_Comm comm, MPI_Request* request) {
  static std::deque<std::vector<std::byte>> damaged;
  if (damages_modes && type == MPI_BYTE && count >= 4000 &&
      std::memcmp(data, static_cast<const void*>(&kMode), sizeof kMode) == 0) {
    damages_modes = false;
    const auto* bytes = static_cast<const std::byte*>(data);
    damaged.emplace_back(bytes, bytes + count)[count / 2] ^= std::byte{1};
    data = damaged.back().data();
  }
  return PMPI_Isend(data, count, type, peer, tag, comm, request);
}

namespace sbx::test {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::Pointwise;
using testing::ThrowsMessage;
using Values = std::vector<double>;
using Complex = std::complex<double>;

constexpr Index3 kGrid{3, 32, 32};

Box plane() { return {{world_rank(), 0, 0}, {1, 32, 32}}; }

Values noise(int seed, double offset = 0) {
  Values values(volume(plane().extent));
  for (std::size_t i = 0; i < values.size(); ++i)
    values[i] = offset + std::sin(static_cast<double>(i * i) + 7 * seed + world_rank());
  return values;
}

Field<double> field(const char* name, Array<double> values, Norm norm = Norm::lossless,
                    double bound = 0) {
  static constexpr std::array kWeight{1.0};
  return {name, std::move(values), kGrid, plane(), norm, bound, false, kWeight};
}

Options options_in(const Folder& folder, std::int64_t steps, std::int64_t every_steps) {
  return {.steps = steps,
          .checkpoint = {.folder = folder.path, .fingerprint = "one", .every_steps = every_steps},
          .progress = nullptr};
}

double squares(const Values& values) {
  return std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
}

double total(double share) {
  MPI_Allreduce(MPI_IN_PLACE, &share, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return share;
}

void shift(Values& values) { std::rotate(values.begin(), values.begin() + 1, values.end()); }

TEST(Items, ComeBackByNameWhateverOrderEachRankProtectsThemIn) {
  const Folder folder;
  for (const int start : {0, 1}) {
    std::array<Values, 4> values;
    values.fill(Values(volume(plane().extent)));
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
    std::array fields{field("p", values[0]), field("q", values[1]), field("r", values[2]),
                      field("s", values[3])};
    // These two are moved between the ranks, each in its own way.
    Indices indices{{{world_rank()}, std::vector<std::int64_t>(32), {}}};
    std::iota(indices[1].begin(), indices[1].end(), 0);
    indices[2] = indices[1];
    fields[2].indices = indices;
    indices[0] = {2 - world_rank()};
    fields[3].indices = indices;
    for (int i = 0; i < 4; ++i) run.protect(fields[world_rank() == start ? 3 - i : i]);
    const auto step = [&](std::int64_t) {
      for (int i = 0; i < 4; ++i) std::ranges::copy(noise(2 * i), values.at(i).begin());
    };
    EXPECT_EQ(solve_all(run, untested(run, step)), start);
    EXPECT_EQ(values, (std::array{noise(0), noise(2), noise(4), noise(6)}));
  }
}

TEST(Items, OfAnotherTypeOrNameOnOneRankAreRefusedBeforeTheFirstStep) {
  const Folder folder;
  const auto refused = ThrowsMessage<Error>(HasSubstr("Every rank must give the same items"));
  Values values = noise(0);
  {
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
    world_rank() == 0 ? run.protect(Field<float>{.name = "u", .values = {}, .grid = kGrid})
                      : run.protect(field("u", values));
    EXPECT_THAT([&] { restore_only(run, untested(run)); }, refused);
  }
  sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
  run.protect(field("u", values));
  Solver solver = untested(run);
  solver.before_steps = [&](std::int64_t) {
    EXPECT_THAT([&] { run.keep(field(world_rank() == 1 ? "p" : "q", values)); }, refused);
  };
  run.solve(solver);
}

TEST(Items, ThatShareMemoryAreRefused) {
  const Folder folder;
  Values u = noise(0);
  Values other = u;
  std::span<double> previous = world_rank() == 1 ? u : other;
  sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
  run.protect(field("u", u));
  run.protect(field("previous", follow(previous)));
  EXPECT_THAT([&] { restore_only(run, untested(run)); },
              ThrowsMessage<Error>(HasSubstr("arrays previous and u share memory")));
}

TEST(Items, ThatTheSolverLeavesBehindHoldWhatTheyHeld) {
  using Shared = std::shared_ptr<Values>;
  const auto held = [](Shared& variable) {
    return Array<double>([&variable] { return std::span(*variable); },
                         [&variable] { return variable; });
  };
  const auto next = [](const Values& u, const Values& previous) {
    auto result = std::make_shared<Values>(u);
    std::ranges::transform(u, previous, result->begin(), [](double a, double b) { return a - b; });
    return result;
  };
  const Folder folder;
  const std::array initial{std::make_shared<Values>(noise(0)), std::make_shared<Values>(noise(1))};
  for (const int last : {20, 40}) {
    auto [u, previous] = initial;
    std::map<std::int64_t, std::pair<Shared, Values>> snapshots;
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 40, 5));
    run.protect(field("u", held(u)));
    run.protect(field("previous", held(previous)));
    run.no_inputs();
    run.solve(
        {.advance = [&, &u = u, &previous = previous](
                        auto /*no sources*/) { previous = std::exchange(u, next(*u, *previous)); },
         .energy =
             [&, &u = u, &previous = previous] {
               return squares(*u) + squares(*previous) + squares(*next(*u, *previous));
             },
         .after_step =
             [&, &u = u](std::int64_t n) {
               snapshots[n] = {u, *u};
             },
         .last_step = last});
    EXPECT_EQ(snapshots.size(), 20);
    for (const auto& [n, snapshot] : snapshots)
      EXPECT_TRUE(*snapshot.first == snapshot.second) << n;
    EXPECT_TRUE(*initial[0] == noise(0) && *initial[1] == noise(1));
  }
}

TEST(Items, ComeBackToTheBuffersThatTheRestoredBytesName) {
  const Folder folder;
  for (const int start : {0, 1}) {
    std::array ring{noise(0), noise(1), noise(2)};
    std::byte turn{};
    const auto level = [&](int age) {
      return Array<double>(std::function(
          [&, age] { return std::span(ring.at((std::to_integer<int>(turn) + age) % 3)); }));
    };
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
    run.protect(field("old", level(0)));
    run.protect(
        Bytes{"turn", [&] { return std::vector{turn}; }, [&](auto bytes) { turn = bytes[0]; }});
    run.protect(field("now", level(1)));
    const auto step = [&](std::int64_t) {
      ring[2] = noise(3);
      turn = std::byte{1};
    };
    ASSERT_EQ(solve_all(run, untested(run, step)), start);
    EXPECT_TRUE(ring[1] == noise(1) && ring[2] == noise(3));
  }
}

TEST(Items, ThatAreOutputsMayChangeInEverySecondStep) {
  const Folder folder;
  Values u = noise(0);
  Values image(u.size());
  const auto step = [&](std::int64_t n) {
    shift(u);
    for (std::size_t i = 0; n % 2 == 0 && i < u.size(); ++i) image[i] += u[i] * u[i];
  };
  sbx::Run run(MPI_COMM_WORLD, options_in(folder, 20, 20));
  run.protect(field("u", u));
  run.protect(field("image", image));
  EXPECT_NO_THROW(run.solve({.step = step, .energy = [&] { return squares(u); }}));
}

TEST(Bytes, ResumeOnOtherBoxesOnlyIfTheyAreDeclared) {
  const auto is_refused = [](std::int64_t size, int shift, bool differs = true, Bytes bytes = {}) {
    const Folder folder;
    for (const int start : {0, 1}) {
      Values u(volume(plane().extent), 1);
      Field<double> moved = field("u", u);
      moved.box.origin[0] = (world_rank() + start * shift) % 3;
      const auto own = static_cast<std::byte>(differs ? 1 + world_rank() : 1);
      std::vector<std::byte> image(size);
      bytes.name = "image";
      bytes.save = [&] { return image; };
      bytes.load = [&](auto saved) { std::ranges::copy(saved, image.begin()); };
      sbx::Run run(MPI_COMM_WORLD, options_in(folder, 1, 1));
      run.protect(moved);
      run.protect(bytes);
      try {
        run.solve(untested(run, [&](std::int64_t) { image.back() = own; }));
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), HasSubstr("had another box"));
        return true;
      }
      EXPECT_EQ(image.back(), own);
    }
    return false;
  };
  constexpr std::int64_t kSide = 32;
  constexpr std::int64_t kBox = 8 * kSide * kSide;
  for (const std::int64_t size : {kBox, 4 * (kSide + 1) * (kSide + 4), 8 * volume(kGrid), kSide})
    EXPECT_TRUE(is_refused(size, 1)) << size;
  EXPECT_TRUE(is_refused(kBox, 1, false)) << "equal shares";
  EXPECT_FALSE(is_refused(kBox, 0));
  Bytes declared;
  for (const PerRank per_rank : {PerRank::copy, PerRank::share}) {
    declared.per_rank = per_rank;
    EXPECT_FALSE(is_refused(kBox, 1, per_rank == PerRank::share, declared));
  }
  EXPECT_FALSE(is_refused(kBox, 1, true, {{}, {}, {}, true})) << "fits_any_box";
}

TEST(Bytes, OverTheWholeGridMayBeginAsAModel) {
  for (const PerRank per_rank : {PerRank::share, PerRank::copy}) {
    const Folder folder;
    for (const int start : {0, 1}) {
      Values image(volume(kGrid));
      std::iota(image.begin(), image.end(), per_rank == PerRank::share ? world_rank() : 0);
      const Values model = image;
      Values u(volume(plane().extent), 1);
      Field<double> moved = field("u", u);
      moved.box.origin[0] = (world_rank() + start) % 3;
      const auto memory = std::as_writable_bytes(std::span(image));
      Bytes bytes{"image", [&] { return std::vector(memory.begin(), memory.end()); },
                  [&](auto saved) { std::ranges::copy(saved, memory.begin()); }};
      bytes.per_rank = per_rank;
      sbx::Run run(MPI_COMM_WORLD, options_in(folder, 2, 1));
      run.protect(moved);
      run.protect(bytes);
      run.solve({.step = [](std::int64_t) {},
                 .energy = [&] { return squares(u); },
                 .last_step = start + 1});
      EXPECT_EQ(run.statistics().restarts, start);
      EXPECT_EQ(image, model);
    }
  }
}

TEST(WavePair, ResumesInAMediumThatChangesWithTheStep) {
  const Folder folder;
  for (const int last : {3, 6}) {
    Values u = noise(0);
    Values previous = noise(1);
    Values c2_dt2(u.size(), 0.5);
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 6, 3));
    run.protect(WavePair<double>{"w", u, previous, kGrid, plane(), {1, 1, 1}, 1, c2_dt2});
    const auto step = [&](std::int64_t n) {
      std::ranges::fill(c2_dt2, 0.5 - 0.01 * static_cast<double>(n));
    };
    EXPECT_EQ(solve_to(last, run, untested(run, step)), last - 3);
  }
}

/// The largest error that a restart leaves in `w`, which has a bound of its own. The steps for
/// which `factor` is not 0 add that much of it to `u`.
double rounding_of_w(Loop loop, std::int64_t steps,
                     const std::function<double(std::int64_t)>& factor) {
  const Folder folder;
  Values saved;
  for (const int start : {0, 1}) {
    Values u = noise(0);
    Values w = noise(1);
    const auto step = [&](std::int64_t n) {
      shift(u);
      shift(w);
      for (std::size_t i = 0; i < u.size(); ++i) u[i] += factor(n) * w[i];
    };
    const auto energy = [&] { return squares(u); };
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, steps, 2));
    run.protect(field("u", u));
    run.protect(field("w", w, Norm::absolute, 1e-2));
    run.no_inputs();
    Solver solver =
        loop == Loop::untested ? untested(run, step) : Solver{.step = step, .energy = energy};
    solver.after_step = [&](std::int64_t done) {
      if (done == 2) saved = w;
    };
    EXPECT_EQ(crash_after(start == 0 ? 3 : 0, run, solver), 2 * start);
    for (std::size_t i = 0; start == 1 && i < w.size(); ++i) saved[i] = std::abs(saved[i] - w[i]);
  }
  return std::ranges::max(saved);
}

TEST(OwnBound, RoundsAFieldThatNoStepReads) {
  const double error = rounding_of_w(Loop::solve, 60, [](auto) { return 0.0; });
  EXPECT_GT(error, 1e-3);
  EXPECT_LE(error, 1e-2);
}

TEST(OwnBound, NeverRoundsOneThatAStepReads) {
  for (const Loop loop : {Loop::solve, Loop::untested})
    EXPECT_EQ(rounding_of_w(loop, 60, [](auto) { return 1.0; }), 0);
}

TEST(OwnBound, NeverRoundsOneThatIsReadSeldomOrLateOrInOtherUnits) {
  EXPECT_EQ(rounding_of_w(Loop::solve, 60, [](auto n) { return n % 4 == 0 ? 1.0 : 0.0; }), 0);
  EXPECT_EQ(rounding_of_w(Loop::solve, 600, [](auto n) { return n == 590 ? 1.0 : 0.0; }), 0);
  EXPECT_EQ(rounding_of_w(Loop::solve, 60, [](auto n) { return n == 50 ? 1e-20 : 0.0; }), 0);
}

TEST(OwnBound, NeverRoundsAMapThatTheStepFillsWhereItIsZero) {
  const Folder folder;
  const auto step = [](Values& wave, Values& first) {
    shift(wave);
    for (std::size_t i = 0; i < wave.size(); ++i) {
      if (first[i] == 0 && wave[i] > 0.5) first[i] = wave[i];
    }
  };
  Values u = noise(0);
  Values truth(u.size());
  for (const int start : {0, 1}) {
    Values wave = noise(0);
    Values first(wave.size());
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 60, 2));
    run.protect(field("u", wave));
    run.protect(field("first", first, Norm::absolute, 1e-2));
    run.no_inputs();
    const Solver solver{.advance = [&](auto /*no sources*/) { step(wave, first); },
                        .energy = [&] { return squares(wave); },
                        .before_steps = [&](std::int64_t) { EXPECT_EQ(first, truth); }};
    ASSERT_EQ(crash_after(2 * start + 3, run, solver), 2 * start);
    for (int n = 0; n < 2; ++n) step(u, truth);
  }
}

TEST(OwnBound, HoldsOverAllRestarts) {
  constexpr int kStarts = 8;
  constexpr double kBound = 1e-2;
  const Folder folder;
  Values u = noise(0);
  Values truth(u.size());
  const auto step = [](Values& wave, Values& sum) {
    shift(wave);
    for (std::size_t i = 0; i < wave.size(); ++i) sum[i] += wave[i] * wave[i];
  };
  for (int start = 0; start < kStarts; ++start) {
    Values wave = noise(0);
    Values image(u.size());
    sbx::Run run(MPI_COMM_WORLD, options_in(folder, 60, 2));
    run.protect(field("u", wave));
    run.protect(field("image", image, Norm::absolute, kBound));
    run.no_inputs();
    Solver solver{.advance = [&](auto /*no sources*/) { step(wave, image); },
                  .energy = [&] { return squares(wave); }};
    solver.before_steps = [&](std::int64_t) {
      EXPECT_THAT(image, Pointwise(DoubleNear(kBound), truth));
      EXPECT_EQ(image == truth, start == 0);
    };
    ASSERT_EQ(crash_after(2 * start + 3, run, solver), 2 * start);
    for (int n = 0; n < 2; ++n) step(u, truth);
  }
}

/// The share of the energy that a restart at step 20 adds as an error. The energy does not count
/// the `background`.
double error_energy_of_a_restart(double background, const Options& options) {
  const auto energy_of = [](const Values& values) {
    const double mean = std::accumulate(values.begin(), values.end(), 0.0) / 1024;
    double sum = 0;
    for (const double value : values) sum += (value - mean) * (value - mean);
    return sum;
  };
  Values truth = noise(0, background);
  for (int n = 0; n < 20; ++n) shift(truth);
  Values u;
  for (const int start : {0, 1}) {
    u = noise(0, background);
    sbx::Run run(MPI_COMM_WORLD, options);
    run.protect(field("u", u, Norm::energy));
    run.no_inputs();
    const Solver solver{.advance = [&](auto /*no sources*/) { shift(u); },
                        .energy = [&] { return energy_of(u); }};
    EXPECT_EQ(crash_after(start == 0 ? 21 : 0, run, solver), 20 * start);
  }
  std::ranges::transform(u, truth, u.begin(), std::minus{});
  return total(energy_of(u)) / total(energy_of(truth));
}

TEST(Restart, CannotMoveTheSolversEnergyByAThousandthAtAnyTolerance) {
  const Folder folder;
  Options options = options_in(folder, 40, 20);
  options.tolerance = options.checkpoint.tolerance = 0.5;
  const double error = error_energy_of_a_restart(1000, options);
  EXPECT_GT(error, 0);
  EXPECT_LE(2 * std::sqrt(error) + error, 1e-3);
}

TEST(Restart, InTheVerdictIsRoundedAgainstTheLastStepsEnergy) {
  constexpr std::int64_t kSteps = 203;
  const Folder folder;
  Options options = options_in(folder, kSteps, 100);
  options.compress = Compress::always;
  bool is_read = false;
  Oscillators solver(options, {.last_step = kSteps}, [&](sbx::Run&, Solver& given) {
    given.energy = [&is_read, energy = given.energy] {
      is_read = true;
      return energy();
    };
  });
  solver.after(kSteps - 1, 1, [&] { is_read = false; });
  solver.after(kSteps, 1, [&] {
    EXPECT_TRUE(solver.run.statistics().lossy_checkpoints);
    EXPECT_TRUE(is_read);
  });
  solver.crash_after(kSteps);
}

TEST(Restart, DoesNotDependOnTheClientsArithmetic) {
  const auto restored = [](int rounding, int traps) {
    const Folder folder;
    Values u;
    Values kept(1024);
    for (const int start : {0, 1}) {
      u = noise(0);
      Values tiny(u.size(), 1e-310);
      std::fesetround(rounding);
      feenableexcept(traps);
      {
        sbx::Run run(MPI_COMM_WORLD, options_in(folder, 40, 20));
        run.protect(field("u", u, Norm::energy));
        run.no_inputs();
        Solver solver{.advance = [&](auto /*no sources*/) { shift(u); },
                      .energy =
                          [&] {
                            // It is to be the same in both modes.
                            std::fesetround(FE_TONEAREST);
                            const double energy = squares(u);
                            std::fesetround(rounding);
                            return energy;
                          }};
        solver.before_steps = [&](std::int64_t) {
          start == 0 ? run.keep(field("tiny", tiny)) : run.recall(field("tiny", kept));
        };
        crash_after(start == 0 ? 21 : 0, run, solver);
      }
      std::fesetenv(FE_DFL_ENV);
    }
    return std::pair(u, kept);
  };
  EXPECT_TRUE(restored(FE_UPWARD, FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW) ==
              restored(FE_TONEAREST, 0));
}

/// An FFT of complex fields on slabs, and a state of its spectrum's size.
struct Spectral {
  static constexpr Index3 kCube{24, 24, 24};

  Spectral(const Folder& folder, std::size_t axis)
      : run(MPI_COMM_WORLD, options_in(folder, 9, 1)),
        box(slab(axis)),
        fft(run, {kCube, {1, 1, 1}, box}),
        state(volume(kCube) / 3, kMode) {}

  static Box slab(std::size_t axis) {
    Box box{{}, kCube};
    box.extent.at(axis) = 8;
    box.origin.at(axis) = std::int64_t{8} * world_rank();
    return box;
  }

  void scramble() {
    for (double i = 0; Complex & value : state) {
      value = {std::sin(i), std::cos(i * i)};
      ++i;
    }
  }

  /// The FFT never sees the protected array itself.
  void step() {
    auto spectrum = state;
    auto values = state;
    fft.backward(spectrum, values);
  }

  sbx::Run run;
  Box box;
  Fft<Complex> fft;
  std::vector<Complex> state;
};

TEST(SpectrumAsABox, ResumesOnlyWhereTheRanksHoldTheSameWavenumbers) {
  const Folder folder;
  const auto start = [&](std::size_t axis) {
    Spectral solver(folder, axis);
    const std::int64_t size = 2 * std::ssize(solver.state);
    solver.run.protect(Field<double>{"line",
                                     as_reals(solver.state),
                                     {1, 1, 3 * size},
                                     {{0, 0, world_rank() * size}, {1, 1, size}}});
    one_more_step(solver.run, [&] { solver.step(); });
  };
  start(0);
  EXPECT_THAT([&] { start(1); },
              ThrowsMessage<Error>(HasSubstr("line has the size of a spectrum")));
  start(0);
}

TEST(SpectrumAsABox, OnTheFftsOwnBoxesIsKnownByItsValues) {
  const Folder folder;
  const auto start = [&](std::size_t axis) {
    Spectral solver(folder, axis);
    solver.run.protect(Field<double>{"psi", as_reals(solver.state), as_reals(Spectral::kCube),
                                     as_reals(solver.box)});
    const auto step = [&](std::int64_t n) {
      if (n == 0) solver.scramble();
      auto derivative = solver.state;
      auto values = solver.state;
      // So a transform has taken it as a field, before it becomes a spectrum.
      if (axis == 0) solver.fft.forward(solver.state, values);
      for (double k = 0; Complex & mode : derivative) mode *= Complex(0, ++k);
      solver.fft.backward(derivative, values);
    };
    solve_to(0, solver.run, untested(solver.run, step));
  };
  start(0);
  EXPECT_THAT([&] { start(1); }, ThrowsMessage<Error>(HasSubstr("psi is a spectrum")));
}

TEST(FieldOfASpectrumsSize, ThatIsFlatResumesIfItIsTheOneTransformed) {
  const Folder folder;
  for (const int axis : {0, 1}) {
    Spectral solver(folder, axis);
    const std::int64_t size = 2 * std::ssize(solver.state);
    solver.run.protect(Field<double>{"line",
                                     as_reals(solver.state),
                                     {1, 1, 3 * size},
                                     {{0, 0, world_rank() * size}, {1, 1, size}}});
    auto spectrum = solver.state;
    EXPECT_EQ(one_more_step(solver.run, [&] { solver.fft.forward(solver.state, spectrum); }), axis);
  }
}

TEST(FieldOfASpectrumsSize, ThatHasMovedLeavesItsMemoryToASpectrum) {
  const Folder folder;
  for (const int axis : {0, 1}) {
    Spectral solver(folder, axis);
    auto first = solver.state;
    std::span values = as_reals(first);
    solver.run.protect(
        Field<double>{"psi", follow(values), as_reals(Spectral::kCube), as_reals(solver.box)});
    const auto step = [&] {
      values = as_reals(solver.state);
      solver.fft.forward(solver.state, first);
    };
    EXPECT_EQ(one_more_step(solver.run, step), axis);
  }
}

TEST(Spectrum, ThatIsDamagedOnItsWayToAStoreOrBackHaltsTheRun) {
  const auto halts = ThrowsMessage<Error>(HasSubstr("psi was damaged on its way"));
  const auto damage = [] { damages_modes = world_rank() == 1; };
  const Folder folder;
  {
    Spectral solver(folder, 0);
    solver.run.protect(solver.fft.as_field("psi", solver.state));
    EXPECT_THAT([&] { one_more_step(solver.run, damage); }, halts);
  }
  Spectral solver(folder, 0);
  const auto keep = [&] {
    damage();
    solver.run.keep(solver.fft.as_field("psi", solver.state));
  };
  EXPECT_THAT([&] { one_more_step(solver.run, keep); }, halts);
}

}  // namespace
}  // namespace sbx::test
