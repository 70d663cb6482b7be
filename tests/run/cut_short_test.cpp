// Each kind of loop is cut short at each of its moments, and its command is then given twice more.
// A sound one must end with the right image. A faulty one may also be refused.
#include <gtest/gtest.h>

#include <functional>

#include "tally.hpp"

namespace sbx::test {
namespace {

constexpr std::int64_t kLast = 5;
constexpr double kThreshold = 4;

/// It leaves the program, whose run is then dropped.
struct Interruption {};

/// Called wherever the program may be cut short.
using Moment = std::function<void()>;

struct Program {
  const char* name;
  bool is_sound;
  double image;
  void (*run)(Tally&, const Moment&);
};

void end(Tally& tally, const Moment& moment) {
  moment();
  tally.run.end_here();
  moment();
  EXPECT_TRUE(tally.run.audit());
  moment();
  tally.run.finish();
}

void held(Tally& tally, const Moment& moment) {
  tally.begin();
  while (tally.run.step()) {
    moment();
    tally.add_term();
  }
  moment();
  tally.run.finish();
}

void held_to_a_threshold(Tally& tally, const Moment& moment) {
  tally.begin();
  while (tally.run.step()) {
    moment();
    tally.add_term();
    if (tally.u[0] >= kThreshold) break;
  }
  end(tally, moment);
}

void solved_to_a_threshold(Tally& tally, const Moment& moment) {
  tally.solver.after_step = [&](std::int64_t) {
    if (tally.u[0] >= kThreshold) tally.run.end_here();
    moment();
    tally.add_term();
  };
  tally.run.solve(tally.solver);
}

void own_to_a_threshold(Tally& tally, const Moment& moment) {
  tally.run.restore();
  while (tally.u[0] < kThreshold) {
    tally.advance();
    moment();
    tally.add_term();
    tally.run.end_step();
  }
  end(tally, moment);
}

void term_first(Tally& tally, const Moment& moment) {
  for (auto step = tally.begin(); step < kLast; ++step) {
    tally.add_term();
    tally.run.step();
    moment();
  }
  end(tally, moment);
}

void finished_after_a_handler(Tally& tally, const Moment& moment) {
  tally.begin();
  bool has_failed = false;
  try {
    while (tally.run.step()) {
      moment();
      tally.add_term();
    }
  } catch (const Interruption&) {
    has_failed = true;
  }
  tally.run.finish();
  EXPECT_FALSE(has_failed);
}

void scaled_before_finish(Tally& tally, const Moment& moment) {
  tally.begin();
  tally.loop();
  moment();
  tally.image /= kLast;
  tally.run.finish();
}

void term_after_end_step(Tally& tally, const Moment& moment) {
  for (auto step = tally.run.restore(); step < kLast; ++step) {
    tally.advance();
    tally.run.end_step();
    moment();
    tally.add_term();
  }
  end(tally, moment);
}

class CutShort : public testing::TestWithParam<Program> {};

TEST_P(CutShort, ItIsRightOrRefused) {
  const Program& program = GetParam();
  for (int moments = 1, left = 0; left <= 0; ++moments) {
    const Folder folder;
    left = moments;
    for (int start = 0; start < 3; ++start) {
      Tally tally(folder, {.steps = kLast, .every_steps = 1});
      try {
        program.run(tally, [&] {
          if (start == 0 && --left == 0) throw Interruption();
        });
        EXPECT_EQ(tally.image, program.image) << "moment " << moments << ", start " << start;
      } catch (const Interruption&) {
        continue;
      } catch (const Error& error) {
        EXPECT_EQ(error.exit(), Exit::bad_input) << error.what();
        EXPECT_FALSE(program.is_sound) << error.what();
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    , CutShort,
    testing::Values(Program{"Held", true, 15, held},
                    Program{"HeldToAThreshold", true, 10, held_to_a_threshold},
                    Program{"SolvedToAThreshold", true, 10, solved_to_a_threshold},
                    Program{"OwnToAThreshold", true, 10, own_to_a_threshold},
                    Program{"TermFirst", false, 10, term_first},
                    Program{"FinishedAfterAHandler", false, 15, finished_after_a_handler},
                    Program{"ScaledBeforeFinish", false, 3, scaled_before_finish},
                    Program{"TermAfterEndStep", false, 15, term_after_end_step}),
    [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace sbx::test
