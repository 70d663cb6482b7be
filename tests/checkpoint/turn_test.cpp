// What `Turn` makes of stores that today's runs cannot write.
#include "checkpoint/turn.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sbx::checkpoint {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::int64_t kSteps = 100;

/// A run that has resumed with no links. Step 0 stands for no checkpoint.
struct Resumed : Loop {
  Resumed(std::uint64_t run, std::int64_t step, bool is_old) : steps_done(step) {
    turn.begin({.loop = this, .run = run << 32, .step = step});
    if (is_old && step > 0) turn.note_old_checkpoint();
  }
  [[nodiscard]] Position position() const override {
    return {steps_done, steps_done == 0, steps_done == kSteps, true};
  }
  [[nodiscard]] std::uint64_t digest_of_bytes() const override { return 0; }
  bool is_untouched() override { return true; }
  std::uint64_t digest_of_arrays() override { return 0; }
  Snapshot snapshot() override { return {}; }
  void halt(const Error& /*error*/) override {}
  void step() {
    turn.note_call();
    steps_done == kSteps ? turn.note_end() : turn.note_step(++steps_done);
  }

  std::int64_t steps_done;
  Turn turn{{0}};
};

auto one_turn(std::int64_t first_step, std::int64_t second_step, bool are_old) {
  return [=] {
    Resumed first(1, first_step, are_old);
    Resumed second(2, second_step, are_old);
    first.step();
    second.step();
  };
}

// Version 0.3 saved each run alone, so only their steps can show that they belong together.
TEST(OldStoresInTurn, AreRefusedAtDifferentSteps) {
  for (const auto& [first, second] :
       {std::pair<int, int>{60, 40}, {kSteps, 40}, {60, 0}, {0, 40}}) {
    EXPECT_THAT(one_turn(first, second, true), ThrowsMessage<Error>(HasSubstr("saved apart")))
        << first << " and " << second;
  }
  EXPECT_NO_THROW(one_turn(40, 40, true)());
}

// Today's stores would have links, had the runs been stepped in turn.
TEST(NewStoresWithNoLinks, GoOnIfOneHadFinishedOrNotBegun) {
  EXPECT_NO_THROW(one_turn(kSteps, 40, false)());
  EXPECT_NO_THROW(one_turn(60, 0, false)());
}

}  // namespace
}  // namespace sbx::checkpoint
