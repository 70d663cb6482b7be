// A launcher's restart vouches for a store only while the program is the one that wrote it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <string>
#include <vector>

#include "job_starts.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

enum class Kind : std::uint8_t { plain, sums, untested, bent };
enum class Fingerprint : std::uint8_t { none, in_options, in_variable };

/// A letter for each of the two ranks.
struct Launch {
  std::string builds;
  std::string machines = "ab";
};

// NOLINTBEGIN(concurrency-mt-unsafe)
/// The first start has the build x on the machines a and b. Returns the refusal of the second.
std::string restart(Kind kind, const Launch& second, Fingerprint fingerprint = Fingerprint::none) {
  const Folder folder;
  JobStarts job;
  const int rank = world_rank();
  setenv("SBX_FINGERPRINT", fingerprint == Fingerprint::in_variable ? "shot" : "", 1);
  const auto start = [&](const Launch& launch, std::int64_t last) {
    job.next();
    name_program(launch.builds.substr(rank, 1));
    setenv("SBX_MACHINE", launch.machines.substr(rank, 1).c_str(), 1);
    Options options;
    options.steps = 20;
    options.progress = nullptr;
    options.checkpoint.folder = folder.path;
    if (fingerprint == Fingerprint::in_options) options.checkpoint.fingerprint = "shot";
    std::vector<double> u{1};
    std::vector<double> image{0};
    const Box box{{rank, 0, 0}, {1, 1, 1}};
    Run run(MPI_COMM_WORLD, options);
    run.protect(Field<double>{.name = "u", .values = u, .grid = {2, 1, 1}, .box = box});
    if (kind == Kind::sums) run.protect(Image<double>{"image", image, {2, 1, 1}, box});
    if (kind == Kind::untested) run.no_test_steps();
    if (kind != Kind::bent) run.no_inputs();
    Solver solver{.advance = [&](auto) { u[0] = kind == Kind::bent ? std::sin(u[0]) : -u[0]; },
                  .energy = [&] { return u[0] * u[0]; }};
    solver.last_step = last;
    solver.after_step = [](std::int64_t) {};
    return solve_all(run, solver);
  };
  start({"xx"}, 10);
  try {
    EXPECT_EQ(start(second, 20), 10);
  } catch (const Error& error) {
    EXPECT_EQ(error.exit(), Exit::bad_input);
    return error.what();
  }
  return "";
}
// NOLINTEND(concurrency-mt-unsafe)

constexpr const char* kRefusal = "during its job";

TEST(Builds, AnEditEndsAJobWhoseStepsNoTestCanCompare) {
  EXPECT_EQ(restart(Kind::plain, {"yy"}), "");
  for (const Kind kind : {Kind::sums, Kind::untested, Kind::bent}) {
    SCOPED_TRACE(static_cast<int>(kind));
    EXPECT_EQ(restart(kind, {"xx"}), "");
    EXPECT_THAT(restart(kind, {"yy"}), HasSubstr(kRefusal));
    EXPECT_THAT(restart(kind, {"xy"}), HasSubstr(kRefusal));
    EXPECT_THAT(restart(kind, {"yy"}, Fingerprint::in_variable), HasSubstr(kRefusal));
    EXPECT_EQ(restart(kind, {"yy"}, Fingerprint::in_options), "");
  }
}

TEST(Builds, ASpareMayHaveOneOfItsOwn) {
  EXPECT_EQ(restart(Kind::sums, {"xy", "ac"}), "");
  EXPECT_THAT(restart(Kind::sums, {"yy", "ac"}), HasSubstr(kRefusal));
  EXPECT_THAT(restart(Kind::sums, {"yy", "cd"}), HasSubstr(kRefusal));
}

}  // namespace
}  // namespace sbx::test
