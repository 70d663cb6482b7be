// Ghost cells change no answer, whether or not the run is resumed.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pond.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Property;
using testing::Throws;

constexpr std::int64_t kSteps = 80;
constexpr Index3 kGrid{12, 6, 10};
constexpr double kSpeed2 = 0.25;
constexpr double kWeight = 0.5 / kSpeed2;

auto is_refused(const std::string& cause) {
  return Throws<Error>(
      AllOf(Property(&Error::exit, Exit::bad_input), Property(&Error::what, HasSubstr(cause))));
}

/// A leapfrog stencil on slabs along x, which is periodic. The other ghosts stay 0, as fixed walls.
struct Room {
  Room(const Options& options, std::array<std::int64_t, 4> cuts, const Halo& ghosts,
       bool is_pair = true, bool fills_ghosts = true)
      : box{{cuts.at(world_rank()), 0, 0},
            {cuts.at(world_rank() + 1) - cuts.at(world_rank()), kGrid[1], kGrid[2]}},
        halo(ghosts),
        strides(dense_strides(halo.around(box.extent))),
        u(volume(halo.around(box.extent))),
        c2(volume(box.extent), kSpeed2),
        run(MPI_COMM_WORLD, options) {
    for_each([&](std::int64_t i, const Index3& node) { u[i] = mode(node, 0); });
    previous = u;
    for_each([&](std::int64_t i, const Index3& node) { previous[i] = mode(node, -1); });
    if (is_pair) {
      run.protect(WavePair<double>{
          "wave", follow(u), follow(previous), kGrid, box, {1, 1, 1}, 1, c2, halo});
    } else {
      for (auto* level : {&u, &previous}) {
        run.protect(Field<double>{.name = level == &u ? "u" : "previous",
                                  .values = follow(*level),
                                  .grid = kGrid,
                                  .box = box,
                                  .norm = Norm::energy,
                                  .weights = {&kWeight, 1},
                                  .halo = halo});
      }
    }
    run.no_inputs();
    if (fills_ghosts) run.no_stale_ghosts();
  }

  /// The scheme's own standing wave.
  static double mode(const Index3& node, std::int64_t step) {
    constexpr double kPi = std::numbers::pi;
    constexpr std::array kWave{2 * kPi / kGrid[0], kPi / (kGrid[1] + 1), kPi / (kGrid[2] + 1)};
    double shape = 1;
    double cosine = 1;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      shape *= std::sin(kWave.at(axis) * static_cast<double>(node[axis] + 1));
      cosine += kSpeed2 * (std::cos(kWave.at(axis)) - 1);
    }
    return shape * std::cos(std::acos(cosine) * static_cast<double>(step));
  }

  void for_each(const std::function<void(std::int64_t, const Index3&)>& work) const {
    for (std::int64_t i = 0; i < volume(box.extent); ++i) {
      const Index3 own{i / kGrid[2] / kGrid[1], i / kGrid[2] % kGrid[1], i % kGrid[2]};
      std::int64_t place = 0;
      for (std::size_t axis = 0; axis < 3; ++axis)
        place += (own[axis] + halo.before[axis]) * strides[axis];
      work(place, {box.origin[0] + own[0], own[1], own[2]});
    }
  }

  void fill_ghosts() {
    const auto plane = [&](std::int64_t x) { return &u[(halo.before[0] + x) * strides[0]]; };
    const auto pass = [&](std::int64_t from, std::int64_t to, int shift) {
      const int size = static_cast<int>(strides[0]);
      MPI_Sendrecv(plane(from), size, MPI_DOUBLE, (world_rank() + shift) % 3, 0, plane(to), size,
                   MPI_DOUBLE, (world_rank() + 3 - shift) % 3, 0, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
    };
    pass(box.extent[0] - 1, -1, 1);
    pass(0, box.extent[0], 2);
  }

  [[nodiscard]] double laplacian(std::int64_t i) const {
    double sum = -6 * u[i];
    for (const std::int64_t stride : strides) sum += u[i - stride] + u[i + stride];
    return sum;
  }

  void swing() {
    for_each([&](auto i, auto) { previous[i] = 2 * u[i] - previous[i] + kSpeed2 * laplacian(i); });
    std::swap(u, previous);
  }

  double energy() {
    fill_ghosts();
    double sum = 0;
    for_each([&](auto i, auto) {
      sum += std::pow(u[i] - previous[i], 2) / kSpeed2 - previous[i] * laplacian(i);
    });
    return sum / 2;
  }

  [[nodiscard]] double error_at(std::int64_t step) const {
    double most = 0;
    for_each([&](auto i, auto node) { most = std::max(std::abs(u[i] - mode(node, step)), most); });
    return most;
  }

  Box box;
  Halo halo;
  Index3 strides;
  std::vector<double> u, previous, c2;
  Run run;
  std::int64_t begun_at = -1;
  Solver solver{.advance = [this](auto) { fill_ghosts(), swing(); },
                .energy = [this] { return energy(); },
                .before_steps = [this](std::int64_t done) { begun_at = done; }};
};

constexpr std::array<std::int64_t, 4> kEven{0, 4, 8, 12};

TEST(Halo, ARoundedCheckpointResumesWithOtherBoxesAndGhosts) {
  const Folder folder;
  const Options options = saving_at(50, lossy_for(kSteps, &folder));
  {
    Room room(options, kEven, {1, 1, 1}, false);
    room.run.solve(room.solver);
    EXPECT_TRUE(room.run.statistics().lossy_checkpoints) << room.run.statistics().why_exact;
    EXPECT_LT(room.error_at(kSteps), 1e-12);
  }
  folder.lose_the_result();
  Room room(options, {0, 2, 9, 12}, {{1, 2, 3}, {2, 1, 4}}, false);
  room.run.solve(room.solver);
  EXPECT_EQ(room.begun_at, 50);
  EXPECT_THAT(room.error_at(kSteps), AllOf(testing::Gt(1e-9), testing::Lt(1e-3)));
}

// Every check must reach the solver's own memory. Its ghosts are NaN, so that any use of them
// shows.
TEST(Halo, ALossyRunHasTheBitsOfADenseOne) {
  const auto result_of = [](std::int64_t ghosts, bool is_numbered) {
    const Folder folder;
    sbx::Run run(MPI_COMM_WORLD, saving_at(1000, lossy_for(300, &folder)));
    Sheet<double> sheet(48, &run, MPI_COMM_WORLD);
    const Halo halo(0, 0, ghosts);
    const std::size_t length = sheet.box().extent[2];
    const std::gslice inner(ghosts, {sheet.size() / length, length}, {length + 2 * ghosts, 1});
    std::valarray<double> u(NAN, volume(halo.around(sheet.box().extent)));
    u[inner] = 0;
    std::valarray<double> v = u;
    for (auto* array : {&u, &v}) {
      run.protect(Field<double>{.name = array == &u ? "u" : "v",
                                .values = span_of(*array),
                                .grid = sheet.grid(),
                                .box = sheet.box(),
                                .norm = Norm::energy,
                                .weights = {&kWeight, 1},
                                .halo = halo});
    }
    const auto force = [&]() -> std::valarray<double> {
      const Stencil second{-1, {1, -2, 1}};
      return 0.2 *
             (sheet.apply(second, Axis::x, u[inner]) + sheet.apply(second, Axis::z, u[inner]));
    };
    const auto bump =
        sheet.fill([](double x, double z) { return std::exp(-std::hypot(x - 9, z - 9)); });
    const auto advance = [&](double amplitude) {
      const std::valarray<double> speed =
          0.999 * std::valarray<double>(v[inner]) + force() + amplitude * bump;
      v[inner] = speed;
      u += v;
    };
    Solver solver{
        .energy =
            [&] {
              const std::valarray<double> speed = v[inner];
              return (speed * speed - (std::valarray<double>(u[inner]) - speed) * force()).sum();
            },
        .traces = {{world_rank()}, [&](auto samples) { samples[0] = u[ghosts]; }}};
    if (is_numbered) {
      solver.step = [&](std::int64_t n) { advance(ricker(n, 30, 8)); };
    } else {
      solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 30, 8)}; };
      solver.advance = [&](auto amplitudes) { advance(amplitudes[0]); };
    }
    run.solve(solver);
    EXPECT_GT(run.statistics().lossy_uses, 0);
    return std::pair(run.statistics().bytes_sent, run.traces().samples);
  };
  for (const bool is_numbered : {false, true})
    EXPECT_EQ(result_of(2, is_numbered), result_of(0, is_numbered));
}

TEST(Halo, ABodyMayFillGhostsButNotChangeTheBox) {
  Room room(lossy_for(kSteps), kEven, {1, 1, 1});
  room.solver.after_step = [&](std::int64_t done) {
    room.fill_ghosts();
    std::int64_t last = 0;
    room.for_each([&](auto i, auto) { last = i; });
    if (done == kSteps) room.u[last] += 1e-9;
  };
  EXPECT_THAT([&] { room.run.solve(room.solver); }, is_refused("a protected array was changed"));
  EXPECT_EQ(room.run.steps_done(), kSteps);
}

TEST(Halo, AStepThatReadsStaleGhostsIsRefused) {
  const Folder folder;
  Room room(saving_at(50, exact_for(kSteps, &folder)), kEven, {1, 1, 1});
  room.fill_ghosts();
  room.solver.advance = [&](auto) { room.swing(), room.fill_ghosts(); };
  EXPECT_THAT([&] { room.run.solve(room.solver); }, is_refused("ghost cells"));
}

// No replay shows these. The second reads them only in a few steps in the middle of the run.
TEST(Halo, ALossyStepThatReadsTheGhostsOfTheBodyIsRefused) {
  for (const std::int64_t first : {1, 30}) {
    const Folder folder;
    Room room(saving_at(50, lossy_for(kSteps, &folder)), kEven, {1, 1, 1}, false);
    bool is_filled = false;
    room.solver.after_step = [&](std::int64_t done) {
      room.fill_ghosts();
      is_filled = done >= first && done < first + 3;
    };
    room.solver.advance = [&](auto) {
      if (!std::exchange(is_filled, false)) room.fill_ghosts();
      room.swing();
    };
    EXPECT_THAT([&] { room.run.solve(room.solver); }, is_refused("filled before the step"));
  }
}

// The ghosts of `previous` are those that the step before has filled.
void leak_old_ghosts(Room& room) {
  for (std::int64_t i = 0; i < room.strides[0]; ++i)
    room.previous[i + room.strides[0]] += 0.01 * std::fmax(room.previous[i], 0);
}

// The lone read comes right after the save.
TEST(Halo, AnExactRunKeepsItsGhostsUnlessItsBoxesChange) {
  const auto step = [](Room& room, std::int64_t n) {
    if (n == 50) leak_old_ghosts(room);
    room.fill_ghosts();
    room.swing();
  };
  std::vector<double> expected;
  {
    Room plain(exact_for(kSteps), kEven, {1, 1, 1});
    for (std::int64_t n = 0; n < kSteps; ++n) step(plain, n);
    EXPECT_GT(plain.error_at(kSteps), 1e-6);
    expected = plain.u;
  }
  const Folder folder;
  const auto result_on = [&](std::array<std::int64_t, 4> cuts) {
    Room room(saving_at(50, exact_for(kSteps, &folder)), cuts, {1, 1, 1});
    room.solver.advance = nullptr;
    room.solver.step = [&](std::int64_t n) { step(room, n); };
    room.run.solve(room.solver);
    return std::pair(room.begun_at, room.u);
  };
  EXPECT_THAT(result_on(kEven), testing::Pair(0, expected));
  folder.lose_the_result();
  EXPECT_THAT([&] { result_on({0, 2, 9, 12}); }, is_refused("Resume on the old ones"));
  EXPECT_THAT(result_on(kEven), testing::Pair(50, expected));
}

TEST(Halo, AnExactStepThatReadsTheGhostsOfTheBodyResumes) {
  const Folder folder;
  for (const std::int64_t last : {std::int64_t{50}, kSteps}) {
    Options options = saving_at(20, exact_for(kSteps, &folder));
    options.checkpoint.fingerprint = "room";
    Room room(options, kEven, {1, 1, 1});
    room.fill_ghosts();
    room.solver.advance = nullptr;
    room.solver.step = [&](std::int64_t /*n*/) {
      room.for_each([&](auto i, auto) { room.previous[i] += 0.01 * room.laplacian(i); });
    };
    room.solver.energy = [&] {
      double sum = 0;
      room.for_each(
          [&](auto i, auto) { sum += std::pow(room.u[i], 2) + std::pow(room.previous[i], 2); });
      return sum;
    };
    room.solver.after_step = [&](std::int64_t done) {
      room.u[room.strides[1] + 1] = static_cast<double>(done);
      if (done == last && last < kSteps) room.run.end_here(Ending::for_now);
    };
    room.run.solve(room.solver);
    EXPECT_EQ(room.begun_at, last == kSteps ? 50 : 0);
  }
}

// The ghosts that the output sees were filled two steps before, and `fmax` would drop a NaN.
TEST(Halo, OutputThatReadsStaleGhostsGetsThoseOfThePlainProgram) {
  const auto output = [](const Room& room) {
    double sum = 0;
    for (std::int64_t i = 0; i < room.strides[0]; ++i) sum += std::fmax(std::abs(room.u[i]), 0);
    return sum;
  };
  std::vector<double> expected{0};
  for (Room plain(exact_for(kSteps), kEven, {1, 1, 1}); std::ssize(expected) <= kSteps;) {
    plain.solver.advance({});
    expected.push_back(output(plain));
  }
  for (const bool is_lossy : {false, true}) {
    const Folder folder;
    const auto start_on = [&](std::array<std::int64_t, 4> cuts) {
      Room room(saving_at(50, is_lossy ? lossy_for(kSteps, &folder) : exact_for(kSteps, &folder)),
                cuts, {1, 1, 1}, false, false);
      room.solver.after_step = [&](std::int64_t done) {
        EXPECT_NEAR(output(room), expected[done], 1e-2) << done;
      };
      room.run.solve(room.solver);
      EXPECT_EQ(room.run.statistics().lossy_checkpoints, is_lossy);
      return room.begun_at;
    };
    EXPECT_EQ(start_on(kEven), 0);
    folder.lose_the_result();
    EXPECT_THAT([&] { start_on({0, 2, 9, 12}); }, is_refused("call no_stale_ghosts"));
    EXPECT_EQ(start_on(kEven), 50);
  }
}

enum class Loop : std::uint8_t { solve, tasks };

void take_steps(Room& room, Loop loop, std::int64_t last,
                const std::function<void(std::int64_t)>& step) {
  const Solver solver{.step = step, .energy = room.solver.energy, .last_step = last};
  if (loop == Loop::solve) {
    room.run.solve(solver);
  } else {
    for (Tasks tasks(room.run, {.energy = false, .last_step = last}); tasks.next();) {
      if (tasks.task() == Task::step) step(tasks.number());
    }
  }
}

// Step 10 sets a cell of the outer layer of ghosts, which nothing else fills. Step 70 may read it.
TEST(Halo, OtherBoxesTestEveryStepThatMayReadALostGhost) {
  for (const Loop loop : {Loop::solve, Loop::tasks}) {
    const Folder folder;
    const auto image_on = [&](std::array<std::int64_t, 4> cuts, std::int64_t last) {
      Options options = saving_at(1000, exact_for(kSteps, &folder));
      options.checkpoint.fingerprint = "room";
      std::vector<double> image;
      Room room(options, cuts, {2, 1, 1});
      image.resize(volume(room.box.extent));
      room.run.protect(
          Field<double>{.name = "image", .values = image, .grid = kGrid, .box = room.box});
      const auto outer = room.strides[1] + 1;
      take_steps(room, loop, last, [&](std::int64_t n) {
        if (n == 10) room.u[outer] = room.previous[outer] = 1;
        if (n == 70) image[0] += std::fmax(room.u[outer], 0);
        room.fill_ghosts();
        room.swing();
      });
      return image[0];
    };
    image_on(kEven, 30);
    EXPECT_THAT([&] { image_on({0, 2, 9, 12}, kSteps); }, is_refused("reads ghost cells"));
    EXPECT_EQ(image_on(kEven, kSteps), 1);
  }
}

TEST(Halo, GhostsThatNoStepFillsOrReadsResumeOnOtherBoxes) {
  for (const Loop loop : {Loop::solve, Loop::tasks}) {
    const Folder folder;
    for (const std::int64_t last : {std::int64_t{30}, kSteps}) {
      Options options = saving_at(50, exact_for(kSteps, &folder));
      options.checkpoint.fingerprint = "room";
      Room room(options, {0, last == kSteps ? 2 : 4, 8, 12}, {2, 1, 1});
      take_steps(room, loop, last, [&](std::int64_t /*n*/) { room.fill_ghosts(), room.swing(); });
      EXPECT_LT(room.error_at(last), 1e-12);
    }
  }
}

// Test steps see only zeros in that corner, so the step passes for linear.
TEST(Halo, ALossyStepThatDropsTheNanIsRefused) {
  const Folder folder;
  Room room(saving_at(50, lossy_for(kSteps, &folder)), kEven, {2, 2, 2}, false);
  room.solver.after_step = [&](std::int64_t done) {
    if (done >= 30) room.u[0] = -1e-9;
  };
  room.solver.advance = [&](auto) {
    room.fill_ghosts();
    room.for_each([&](auto i, auto) { room.previous[i] += std::fmin(room.u[0], 0); });
    room.swing();
  };
  EXPECT_THAT([&] { room.run.solve(room.solver); }, is_refused("a step reads ghost cells"));
  EXPECT_EQ(room.run.steps_done(), 50);
}

TEST(Halo, AWallsZeroMayChangeItsSign) {
  const Folder folder;
  Room room(saving_at(50, exact_for(kSteps, &folder)), kEven, {1, 1, 1});
  room.solver.advance = [&](auto) {
    room.fill_ghosts();
    room.swing();
    std::ranges::replace(room.u, 0.0, -0.0);
  };
  room.run.solve(room.solver);
  EXPECT_LT(room.error_at(kSteps), 1e-12);
}

TEST(Halo, StaleGhostsAreRefusedInTasksWithNoEnergy) {
  for (const bool fills_first : {true, false}) {
    const Folder folder;
    const auto loop_to = [&](std::int64_t last) {
      Options options = saving_at(50, exact_for(kSteps, &folder));
      options.checkpoint.fingerprint = "room";
      Room room(options, kEven, {1, 1, 1});
      room.fill_ghosts();
      for (Tasks tasks(room.run, {.energy = false, .last_step = last}); tasks.next();) {
        if (tasks.task() != Task::step) continue;
        if (fills_first) room.fill_ghosts();
        room.swing();
        room.fill_ghosts();
      }
      EXPECT_LT(room.error_at(last), 1e-12);
    };
    const auto resume = [&] { loop_to(30), loop_to(kSteps); };
    if (fills_first) {
      resume();
    } else {
      EXPECT_THAT(resume, is_refused("ghost cells"));
    }
  }
}

// Nothing can show that its step reads no ghost cell that the other boxes have lost.
TEST(Halo, AnUntestedRunResumesOnlyOnItsBoxes) {
  const Folder folder;
  const auto step_on = [&](std::array<std::int64_t, 4> cuts) {
    Options options = saving_at(1, exact_for(kSteps, &folder));
    options.checkpoint.fingerprint = "room";
    Room room(options, cuts, {1, 1, 1}, true, false);
    const auto first = one_more_step(room.run, [&] { room.fill_ghosts(), room.swing(); });
    EXPECT_LT(room.error_at(first + 1), 1e-12);
    return first;
  };
  step_on(kEven);
  EXPECT_THAT([&] { step_on({0, 2, 9, 12}); }, is_refused("ghost"));
  EXPECT_EQ(step_on(kEven), 1);
}

TEST(Halo, TestStepsLeaveNothingInTheGhosts) {
  const Folder folder;
  std::vector<std::vector<double>> results;
  for (const Options& options : {exact_for(kSteps), saving_at(20, lossy_for(kSteps, &folder))}) {
    Room room(options, kEven, {1, 1, 1});
    room.solver.advance = [&](auto) { room.fill_ghosts(), room.swing(), room.fill_ghosts(); };
    room.run.solve(room.solver);
    results.push_back(room.u);
  }
  EXPECT_EQ(results[0], results[1]);
}

TEST(Halo, AKeptArrayComesBackWithOtherGhosts) {
  const Folder folder;
  Room room(saving_at(50, exact_for(kSteps, &folder)), kEven, {1, 1, 1});
  room.run.solve(room.solver);
  Field<double> field{.name = "last", .values = room.u, .grid = kGrid, .box = room.box};
  field.halo = {1, 1, 2};
  EXPECT_THAT([&] { room.run.keep(field); }, is_refused("the box and its ghost cells"));
  field.halo = room.halo;
  room.run.keep(field);
  std::vector<double> padded(room.box.extent[0] * kGrid[1] * (kGrid[2] + 1), 7);
  std::vector<double> expected;
  room.for_each([&](auto i, auto node) {
    expected.push_back(room.u[i]);
    if (node[2] == kGrid[2] - 1) expected.push_back(7);
  });
  field.values = padded;
  field.halo = {{0, 0, 0}, {0, 0, 1}};
  room.run.recall(field);
  EXPECT_EQ(padded, expected);
}

}  // namespace
}  // namespace sbx::test
