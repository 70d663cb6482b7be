// Each kind of loop is cut short at each of its moments, and its command is then given twice more.
// It must end with the right image.
#include <gtest/gtest.h>

#include <functional>

#include "tally.hpp"

namespace sbx::test {
namespace {

constexpr std::int64_t kLast = 5;
constexpr double kThreshold = 4;

/// Called wherever the program may be cut short.
using Moment = std::function<void()>;

struct Program {
  const char* name;
  double image;
  void (*run)(Tally&, const Moment&);
};

void solved(Tally& tally, const Moment& moment) {
  tally.solver.before_steps = [&](std::int64_t) { moment(); };
  tally.solver.after_step = [&](std::int64_t) {
    moment();
    tally.add_term();
    moment();
  };
  tally.solve();
  moment();
}

void solved_to_a_threshold(Tally& tally, const Moment& moment) {
  tally.solver.after_step = [&](std::int64_t) {
    if (tally.u[0] >= kThreshold) tally.run.end_here();
    moment();
    tally.add_term();
  };
  tally.solve();
}

void tasks_to_a_threshold(Tally& tally, const Moment& moment) {
  for (Tasks tasks(tally.run, {.energy = false}); tasks.next();) {
    if (tasks.task() == Task::step) tally.advance();
    if (tasks.task() != Task::output) continue;
    moment();
    tally.add_term();
    if (tally.u[0] >= kThreshold) tally.run.end_here();
    moment();
  }
}

void untested_to_a_threshold(Tally& tally, const Moment& moment) {
  tally.solver = untested(tally.run, [&](std::int64_t) {
    tally.advance();
    moment();
    tally.add_term();
  });
  tally.after_each_step([&](std::int64_t) {
    if (tally.u[0] >= kThreshold) tally.run.end_here();
    moment();
  });
  tally.solve();
}

void scaled_after_solve(Tally& tally, const Moment& moment) {
  solved(tally, moment);
  tally.image /= kLast;
  moment();
}

class CutShort : public testing::TestWithParam<Program> {};

TEST_P(CutShort, ItIsRight) {
  const Program& program = GetParam();
  for (int moments = 1, left = 0; left <= 0; ++moments) {
    const Folder folder;
    left = moments;
    for (int start = 0; start < 3; ++start) {
      Tally tally(folder, {.steps = kLast, .every_steps = 1});
      try {
        program.run(tally, [&] {
          if (start == 0 && --left == 0) crash(tally.run);
        });
        EXPECT_EQ(tally.image, program.image) << "moment " << moments << ", start " << start;
      } catch (const Crash&) {
        continue;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, CutShort,
                         testing::Values(Program{"Solved", 15, solved},
                                         Program{"SolvedToAThreshold", 10, solved_to_a_threshold},
                                         Program{"TasksToAThreshold", 10, tasks_to_a_threshold},
                                         Program{"UntestedToAThreshold", 10,
                                                 untested_to_a_threshold},
                                         Program{"ScaledAfterSolve", 3, scaled_after_solve}),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace sbx::test
