#include "verify/energy/remedy.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace sbx::run {
namespace {

using enum Fidelity;
using enum Remedy;
using enum Spread;
using enum WayBack;

Sighting jump(double size, Spread spread = unknown, std::int64_t first_step = 100) {
  return {{Setback::kEnergy, first_step, first_step + 32, size}, spread};
}
Sighting doubt(double size, Spread spread) {
  return {{Setback::kUnexplained, 100, 164, size}, spread};
}
Sighting overflow(std::int64_t step, double squares) {
  return {{Setback::kNotFinite, step - 1, step, squares}};
}
Sighting flip(std::int64_t step, int bit) {
  return {{Setback::kChangedState, step - 1, step, bit + 1.0}};
}
Sighting edit(std::int64_t step, double steps_of_start,
              Setback::Cause cause = Setback::kChangedState) {
  return {{cause, step - 1, step, -steps_of_start}};
}
Sighting overdraft(std::int64_t step) { return {{Setback::kOverdraft, step, step}}; }

struct Row {
  const char* what;
  std::vector<Sighting> earlier;
  Sighting now;
  Remedy remedy;
  WayBack way_back = launcher;
  Fidelity fidelity = exact;
  std::int64_t saved_step = 0;
  std::vector<Setback> recorded{};
};

void expect_table(const std::vector<Row>& rows) {
  for (const Row& row : rows) {
    const Situation situation{row.earlier, row.recorded, row.saved_step,
                              1,           row.way_back, row.fidelity};
    EXPECT_EQ(remedy_for(situation, row.now), row.remedy) << row.what;
  }
}

TEST(Remedy, AStateIsKeptOnlyIfItsJumpIsNoDamage) {
  const std::vector like{jump(1.1, one_rank), jump(0.9, one_rank), jump(1.001, one_rank)};
  const Sighting local = jump(1, one_rank);
  const Sighting endless = jump(HUGE_VAL);
  const auto at = [](std::int64_t step, Spread spread, double size = 1) {
    return Sighting{{Setback::kEnergy, 100, 132, size}, spread, step};
  };
  const auto on = [](int machine) {
    return Sighting{{Setback::kEnergy, 100, 132, 1}, one_value, 110, machine};
  };
  const std::vector in_step{jump(1.1), at(110, one_rank, 0.9), at(110, one_rank, 1.2)};
  expect_table({
      {"the first", {}, jump(1), go_back},
      {"the very same", {jump(1)}, jump(1), adopt},
      {"the same in other steps", {jump(1, unknown, 132)}, jump(1), go_back},
      {"nearly the same", {jump(1.0005)}, jump(1), go_back},
      {"the same but for round-off", {jump(1.0005)}, jump(1), adopt, launcher, round_off},
      {"a stuck bit, perhaps", {jump(1)}, on(1), go_back},
      {"still on that machine", {jump(1), on(1), on(1), on(1)}, on(1), go_back},
      {"the same on another machine", {jump(1), on(1), on(1)}, on(2), adopt},
      {"blamed where it had drifted to",
       {{{Setback::kEnergy, 100, 132, 1}, one_rank, 0, 2}},
       on(1),
       go_back},
      {"no rank can be moved", {local}, local, adopt},
      {"four like flips", like, local, go_back},
      {"four like flips that have spread", like, jump(1), go_back},
      {"four flips in the very same step", in_step, at(110, one_value), go_back},
      {"a random jump in the very same step", in_step, at(110, one_rank), adopt},
      {"a small flip in another step", in_step, at(111, one_rank), go_back},
      {"the fourth may be a flip in a spectrum", like, jump(1, many_values), go_back},
      {"the fourth is no flip",
       {jump(2), jump(3), jump(4, many_values)},
       jump(1, many_values),
       adopt},
      {"the second may be a flip in a spectrum", {jump(2)}, jump(1, many_values), go_back},
      {"four endless sums", {endless, endless, endless}, endless, go_back},
      {"an overflow of an unknown state", {overflow(9, 0)}, overflow(9, 0), go_back},
      {"an overflow of another state", {overflow(9, 1e40)}, overflow(9, 2e40), go_back},
      {"an overflow in another step", {overflow(9, 1e40)}, overflow(8, 1e40), go_back},
      {"the same overflow", {overflow(9, 1e40)}, overflow(9, 1e40), adopt},
  });
}

/// A jump of that size in one value, which was 1 before step 110.
Sighting lone(double size, double mended, Origin origin = Origin::unknown,
              std::uint64_t place = 7) {
  return {
      {Setback::kEnergy, 100, 132, size}, one_value, 110, 0, {110, place, 1, 0, mended, origin}};
}

TEST(Remedy, ALoneValueIsKeptOnlyIfNoStuckBitExplainsIt) {
  const auto probed = [](Origin answer) {
    return std::vector{jump(1), lone(1, 1, Origin::to_probe), lone(1, 1, answer)};
  };
  const auto on = [](int machine, double size) {
    return Sighting{{Setback::kEnergy, 100, 132, size}, one_value, 110, machine};
  };
  const std::vector random{jump(2), lone(3, 0.9), lone(4, 1.2)};
  expect_table({
      {"no bit explains it", {jump(1)}, lone(1, 0), adopt},
      {"a bit may", {jump(1)}, lone(1, 1), go_back},
      {"the probe has cleared it", probed(Origin::solver), lone(1, 1), adopt},
      {"the probe has shown a flip", probed(Origin::flip), lone(1, 1), go_back},
      {"and it comes in other memory", probed(Origin::flip), lone(1, 1, Origin::unknown, 8), adopt},
      {"a bad word, or a random release", random, lone(1, 1), go_back},
      {"flips of other values", random, lone(1, 1, Origin::unknown, 8), go_back},
      {"other bits of one value", {jump(2), lone(3, 1), lone(4, 1)}, lone(1, 1), go_back},
      {"a random release that follows its rank", {jump(2), on(1, 3), on(1, 4)}, on(2, 1), adopt},
      {"one that has not moved", {jump(2), on(1, 3), on(1, 4)}, on(1, 1), go_back},
  });
  EXPECT_EQ(probe_for({std::vector{jump(1)}}, lone(1, 1)), Origin::to_probe);
  EXPECT_EQ(probe_for({probed(Origin::flip)}, lone(1, 1)), Origin::unknown);
  EXPECT_NE(probe_due(std::vector{lone(1, 1, Origin::to_probe)}, 110), nullptr);
  EXPECT_EQ(probe_due(probed(Origin::solver), 110), nullptr);
}

TEST(Remedy, ALoneValueOfRandomSizeIsKeptOnlyIfItsStepAddsToIt) {
  const std::vector tries{jump(2), lone(3, 0)};
  const auto raised = [](Origin answer) {
    return std::vector{jump(2), lone(3, 0), lone(4, 0, Origin::to_raise), lone(4, 0, answer)};
  };
  EXPECT_EQ(probe_for({tries}, lone(4, 0)), Origin::to_raise);
  EXPECT_EQ(probe_for({tries}, lone(4, 0, Origin::unknown, 8)), Origin::unknown);
  EXPECT_EQ(probe_for({tries}, lone(4e9, 0)), Origin::unknown);
  EXPECT_EQ(probe_for({std::vector{jump(2), lone(3, 1)}}, lone(4, 1)), Origin::unknown);
  EXPECT_EQ(probe_for({raised(Origin::overwritten)}, lone(5, 0)), Origin::unknown);
  expect_table({
      {"a random release", raised(Origin::added), lone(1, 0), adopt},
      {"a bad word", raised(Origin::overwritten), lone(1, 0), go_back},
      {"garbage after a release", raised(Origin::added), lone(1e9, 0), go_back},
      {"another value", raised(Origin::added), lone(1, 0, Origin::unknown, 8), go_back},
  });
}

TEST(Probe, ShowsAVastFlipInAForcedCell) {
  const auto origin = [](double response) {
    return origin_by_probe({9, 0, 1, 0, 1}, {9, 0, 1, 1e38, 1 + response * kProbeShare});
  };
  EXPECT_EQ(origin(0.4), Origin::flip);
  EXPECT_EQ(origin(0), Origin::solver);
}

TEST(Remedy, AJumpOfTheSolversOwnExcusesOnlyItsLike) {
  const std::vector loss{own_jump(jump(-0.5), 10)};
  const std::vector ignition{own_jump(jump(1e3), 1)};
  const std::vector endless{own_jump(overflow(9, 1), 1)};
  const std::vector<Setback> not_kept{{Setback::kUnbalanced, 100, 132}};
  const auto later = [](double size) { return jump(size, unknown, 500); };
  expect_table({
      {"a like share", {}, later(0.1), excuse, launcher, exact, 0, loss},
      {"a larger share", {}, later(0.2), go_back, launcher, exact, 0, loss},
      {"a lone value", {}, jump(0.1, one_value, 500), go_back, launcher, exact, 0, loss},
      {"as before",
       {jump(-0.5, one_value)},
       jump(0.1, one_value, 500),
       excuse,
       launcher,
       exact,
       0,
       loss},
      {"an explosion", {}, overflow(135, 0), adopt, launcher, exact, 0, ignition},
      {"lossy steps", {}, later(0.1), go_back, launcher, lossy, 0, loss},
      {"an overflow", {}, overflow(500, 0), go_back, launcher, exact, 0, loss},
      {"four times the new peak", {}, later(3), go_back, launcher, exact, 0, ignition},
      {"another overflow", {}, overflow(500, 0), excuse, launcher, exact, 0, endless},
      {"a jump after an overflow", {}, later(1), go_back, launcher, exact, 0, endless},
      {"one that ended a lossy pass", {}, later(1e-9), go_back, launcher, exact, 0, not_kept},
  });
}

TEST(Remedy, LossyStepsAreGivenUpOnlyIfAnotherTryWouldNotHelp) {
  const std::vector unlike{jump(9, one_rank), jump(0.1, one_rank), jump(1e9, one_rank)};
  const std::vector like{jump(1.2, one_rank), jump(0.8, one_rank), jump(1.1, one_rank)};
  expect_table({
      {"the same", {jump(1.005)}, jump(1), start_over, launcher, lossy},
      {"a like one", {jump(1.1)}, jump(1), go_back, launcher, lossy},
      {"four like ones", like, jump(1, one_rank), start_over, launcher, lossy},
      {"a sick machine", unlike, jump(1, one_rank), go_back, launcher, lossy},
      {"noise of any size", unlike, jump(1, many_values), start_over, launcher, lossy},
      {"a doubt", {}, doubt(1, many_values), go_back, launcher, lossy},
      {"a doubt with no launcher", {}, doubt(1, many_values), start_over, user, lossy},
      {"loud noise", {doubt(2, many_values)}, doubt(1, many_values), start_over, launcher, lossy},
      {"two small flips", {doubt(2, one_rank)}, doubt(1, one_rank), go_back, launcher, lossy},
  });
}

TEST(Remedy, ARunWithNoCheckpointTakesThreeMorePasses) {
  const std::vector three{jump(1, unknown, 0), jump(1, unknown, 200), jump(1, unknown, 300)};
  const std::vector like{jump(1.2), jump(0.8), jump(1.1)};
  const std::vector own{own_jump(three[0], 100)};
  expect_table({
      {"the first", {}, jump(1), second_pass, no_checkpoint},
      {"the fourth", three, jump(1), give_up, no_checkpoint},
      {"one was no damage", three, jump(1), second_pass, no_checkpoint, exact, 0, own},
      {"four like flips", like, jump(1), give_up, no_checkpoint},
      {"chaos, whose passes round otherwise", like, jump(1), adopt, no_checkpoint, round_off},
      {"flips in it", like, jump(1, one_value), give_up, no_checkpoint, round_off},
      {"a launcher counts for itself", three, jump(1), go_back},
  });
}

TEST(Remedy, AChangeIsTheProgramsOnlyIfItComesAgain) {
  const auto in_save = [](std::int64_t step) { return edit(step, 5, Setback::kChangedInSave); };
  const std::vector saves_apart{edit(210, 210), edit(730, 730), edit(1230, 730)};
  const std::vector counted{edit(70, 70), edit(120, 70), edit(170, 70)};
  expect_table({
      {"the first", {}, edit(9, 9), go_back},
      {"no launcher", {}, flip(9, 3), refuse, user},
      {"an edit again", {edit(9, 9)}, edit(9, 4), refuse},
      {"a flip in the same step", {edit(9, 9)}, flip(9, 3), go_back},
      {"another bit each time", {flip(9, 1), flip(9, 2), flip(9, 4)}, flip(9, 3), go_back},
      {"the same bit twice", {flip(9, 3)}, flip(9, 3), go_back},
      {"the same bit three times", {flip(9, 3), flip(9, 3)}, flip(9, 3), refuse},
      {"the fourth, after saves", saves_apart, edit(1730, 730), go_back, launcher, exact, 1500},
      {"the fourth with no save", saves_apart, edit(1730, 730), refuse},
      {"a counter of its own", counted, edit(220, 70), refuse, launcher, exact, 200},
      {"flips as regular", counted, flip(220, 3), go_back, launcher, exact, 200},
      {"in a save", {}, in_save(9), go_back, user},
      {"in that save again", {in_save(9)}, in_save(9), refuse, user},
  });
}

TEST(Remedy, AnOverdraftStandsIfItComesAgain) {
  const std::vector three{overdraft(100), overdraft(300), overdraft(500)};
  expect_table({
      {"the first", {}, overdraft(700), go_back, launcher, lossy},
      {"no launcher", {}, overdraft(700), start_over, user, lossy},
      {"again", {overdraft(690)}, overdraft(700), start_over, launcher, lossy},
      {"the fourth, after a save", three, overdraft(700), go_back, launcher, lossy, 400},
      {"the fourth with no save", three, overdraft(700), start_over, launcher, lossy},
  });
}

TEST(Remedy, ThreeOddStepsAreTakenAgain) {
  const auto odd = [](std::int64_t step) { return Sighting{{Setback::kOddStep, step, step + 1}}; };
  expect_table({
      {"after a save", {}, odd(90), go_back, launcher, exact, 50},
      {"before any", {}, odd(9), second_pass},
      {"no launcher", {}, odd(90), second_pass, user, exact, 50},
      {"a habit", {odd(10), odd(20), odd(30)}, odd(40), excuse},
  });
}

TEST(Revisit, ATryReadsTheStepsThatTheLastOneDid) {
  const std::vector once{jump(1), flip(50, 3)};
  EXPECT_EQ(revisit_of(once, 50), Revisit::none);
  EXPECT_EQ(revisit_of(once, 100), Revisit::edge);
  EXPECT_EQ(revisit_of(once, 101), Revisit::inside);
  EXPECT_EQ(revisit_of(once, 132), Revisit::edge);
  EXPECT_EQ(revisit_of(once, 133), Revisit::none);
  EXPECT_EQ(revisit_of(std::vector{overflow(9, 0)}, 9), Revisit::overflow);
}

}  // namespace
}  // namespace sbx::run
