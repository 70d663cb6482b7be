// Each collective of a start takes 30 ms or more on hundreds of machines.
#include <gtest/gtest.h>

#include "../comm/tree_passes.hpp"
#include "basin.hpp"
#include "job_starts.hpp"
#include "pond.hpp"
#include "sbx/fft.hpp"
#include "starts.hpp"

namespace {
int collectives = 0;
int in_the_background = 0;
}  // namespace

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" {
int MPI_Isend(const void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (sbx::test::begins_collective(comm, tag)) ++collectives;
  return PMPI_Isend(data, count, type, peer, tag, comm, request);
}
int MPI_Irecv(void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (sbx::test::begins_collective(comm, tag)) ++collectives;
  return PMPI_Irecv(data, count, type, peer, tag, comm, request);
}
int MPI_Iallreduce(const void* from, void* data, int count, MPI_Datatype type, MPI_Op op,
                   MPI_Comm comm, MPI_Request* request) {
  ++collectives;
  ++in_the_background;
  return PMPI_Iallreduce(from, data, count, type, op, comm, request);
}
int MPI_Ibcast(void* data, int count, MPI_Datatype type, int root, MPI_Comm comm,
               MPI_Request* request) {
  ++collectives;
  return PMPI_Ibcast(data, count, type, root, comm, request);
}
int MPI_Ibarrier(MPI_Comm comm, MPI_Request* request) {
  ++collectives;
  return PMPI_Ibarrier(comm, request);
}
int MPI_Comm_idup(MPI_Comm comm, MPI_Comm* copy, MPI_Request* request) {
  ++collectives;
  return PMPI_Comm_idup(comm, copy, request);
}
}
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)

namespace sbx::test {
namespace {

constexpr Index3 kGrid{16, 16, 16};

Box slab(int axis) {
  Box box{{}, kGrid};
  box.extent[axis] = 4;
  box.origin[axis] = std::int64_t{4} * world_rank();
  return box;
}

TEST(Collectives, OfAPlanAreFewOnceTheLinkIsTimed) {
  sbx::Run run(MPI_COMM_WORLD, {.steps = 10, .progress = nullptr});
  const Layout layout = transpose(MPI_COMM_WORLD, slab(0), slab(1));
  const auto out = run.plan<float>(layout);
  collectives = 0;
  const auto back = run.plan<float>(reverse(layout));
  EXPECT_LE(collectives, 2);
}

// They are 90, and up to ten more if the link's timing is disturbed.
TEST(Collectives, OfAResumeAreBounded) {
  const Folder folder;
  for (const std::int64_t done : {0, 1}) {
    collectives = 0;
    Options options = lossy_for(10, &folder);
    options.checkpoint.fingerprint = "one";
    std::vector<float> u(volume(slab(0).extent));
    sbx::Run run(MPI_COMM_WORLD, options);
    const Fft<float> fft(run, {kGrid, {1, 1, 1}, slab(0)});
    run.protect(Field<float>{.name = "u", .values = u, .grid = kGrid, .box = slab(0)});
    Solver solver = untested(run);
    solver.before_steps = [](std::int64_t) { EXPECT_LE(collectives, 100); };
    EXPECT_EQ(solve_to(done + 1, run, solver), done);
  }
}

TEST(Collectives, OfAnFftAreFewInALaunchersRestart) {
  constexpr Index3 kLarge{96, 32, 32};
  JobStarts job;
  const auto count = [&](const char* same_links) {
    job.next(false);
    setenv("SBX_SAME_LINKS", same_links, 1);  // NOLINT(concurrency-mt-unsafe)
    sbx::Run run(MPI_COMM_WORLD, {.steps = 10, .progress = nullptr});
    const std::int64_t rank = world_rank();
    collectives = 0;
    Fft<float> fft(run, {kLarge, {1, 1, 1}, {{rank / 2 * 48, rank % 2 * 16, 0}, {48, 16, 32}}});
    const auto laplacian = fft.plan(symbols::laplacian());
    return collectives;
  };
  count("0");
  EXPECT_LE(count("1"), 16);
}

TEST(Collectives, OfALaunchersRestartDoNotGrowWithItsInputs) {
  const Folder folder;
  JobStarts job;
  std::vector<float> u(volume(slab(0).extent));
  std::vector<std::vector<float>> inputs(5, std::vector(u.size(), 1.5F));
  const auto start = [&](std::int64_t done, int most) {
    // The first rank is on a spare, which has to be told.
    job.next(world_rank() == 0);
    collectives = 0;
    Options options = lossy_for(10, &folder);
    options.checkpoint.fingerprint = "one";
    sbx::Run run(MPI_COMM_WORLD, options);
    run.protect(Field<float>{.name = "u", .values = u, .grid = kGrid, .box = slab(0)});
    for (std::size_t i = 0; i < inputs.size(); ++i) run.input(std::to_string(i), inputs[i]);
    Solver solver{.step = [](std::int64_t) {}};
    run.no_test_steps();
    solver.before_steps = [=](std::int64_t) { EXPECT_LE(collectives, most); };
    return solve_to(done + 1, run, solver);
  };
  EXPECT_EQ(start(0, 1000), 0);
  EXPECT_EQ(start(1, 75), 1);
  if (world_rank() == 2) inputs[3][100] = 2;
  EXPECT_THROW(start(2, 0), Error);
}

// The step that saves has had its sum's test and the comparison, with one copy of the state.
TEST(Collectives, OfASaveAreFew) {
  const Folder folder;
  Options options = lossy_for(100, &folder);
  options.checkpoint.every_steps = 45;
  options.checkpoint.fingerprint = "one";
  Basin<float> basin(options, {.way = Way::fft});
  basin.run.output_steps({.at = {79, 81, 89, 91}});
  std::vector<int> blocking;
  basin.solver.after_step = [&](std::int64_t) {
    blocking.push_back(collectives - in_the_background);
  };
  const Statistics statistics = basin.run_to(100);
  EXPECT_TRUE(statistics.lossy_checkpoints);
  ASSERT_EQ(blocking.size(), 4);
  EXPECT_LE((blocking[3] - blocking[2]) - (blocking[1] - blocking[0]), 12);
}

TEST(Collectives, TimeTheLinkAgainOnlyIfItMayHaveCausedTheRestart) {
  JobStarts job;
  const auto of_a_plan = [&](const char* same_links) {
    job.next(world_rank() == 0);
    setenv("SBX_SAME_LINKS", same_links, 1);  // NOLINT(concurrency-mt-unsafe)
    sbx::Run run(MPI_COMM_WORLD, {.steps = 10, .progress = nullptr});
    const Layout layout = transpose(MPI_COMM_WORLD, slab(0), slab(2));
    collectives = 0;
    const auto plan = run.plan<float>(layout);
    return collectives;
  };
  EXPECT_GT(of_a_plan("0"), 15);
  EXPECT_GT(of_a_plan("0"), 15);
  EXPECT_LE(of_a_plan("1"), 10);
  // This stands for a later shot of the same start.
  EXPECT_GT(of_a_plan("1"), 15);
}

TEST(Collectives, DoNotGrowWithTheStepsOfTheSources) {
  std::vector<int> counts;
  for (const std::int64_t steps : {400, 40'000}) {
    const Folder folder;
    for (const std::int64_t done : {0, 1}) {
      Options options = exact_for(steps, &folder);
      Pond<float> pond(options, 24);
      pond.solver.sources = [](std::int64_t n) { return std::vector{n == 0 ? 1.0 : 0.0}; };
      pond.solver.advance = [&](auto amplitudes) {
        pond.swing();
        pond.v += static_cast<float>(amplitudes[0]) * pond.bump(10, 10);
      };
      pond.solver.before_steps = [&](std::int64_t) { counts.push_back(collectives); };
      collectives = 0;
      EXPECT_EQ(solve_to(done + 1, pond.run, pond.solver), done);
    }
  }
  // One for every 64 steps would be over 1,200 more.
  EXPECT_LT(counts[3], counts[1] + 600);
}

}  // namespace
}  // namespace sbx::test
