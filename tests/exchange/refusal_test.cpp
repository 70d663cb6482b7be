#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include <functional>

#include "exchange/exchanger.hpp"
#include "sbx/error.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

constexpr Index3 kGrid{14, 14, 5};

void expect_error(Exit exit, const std::string& words, const std::function<void()>& call) {
  try {
    call();
    FAIL() << "no error, where one should say: " << words;
  } catch (const Error& error) {
    EXPECT_EQ(error.exit(), exit);
    EXPECT_THAT(error.what(), testing::HasSubstr(words));
  }
}

/// Lets the last rank alone spoil its layout, and expects every rank to hear of it.
void expect_refused(const std::string& words, const std::function<void(Layout&)>& spoil) {
  Slabs slabs(kGrid);
  if (rank_in() == size_of() - 1) spoil(slabs.layout);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  expect_error(Exit::bad_input, words, [&] { exchanger.plan<float>(slabs.layout); });
}

TEST(Refusal, OfLayoutsThatDoNotMatch) {
  const std::string last = std::to_string(size_of() - 1);
  expect_refused("rank " + last + " sends nothing to rank 0",
                 [](Layout& layout) { layout.send.erase(layout.send.begin()); });
  expect_refused("do not match", [](Layout& layout) { --layout.receive.back().extent[2]; });
  expect_refused("starting with", [](Layout& layout) { layout.send.push_back(layout.send[0]); });
}

TEST(Refusal, OfUnsoundBlocks) {
  expect_refused("names peer 99", [](Layout& layout) { layout.send[0].peer = 99; });
  expect_refused("has the extent", [](Layout& layout) { layout.send[0].extent[1] = -1; });
  expect_refused("negative offset", [](Layout& layout) { layout.receive[0].offset = -1; });
  expect_refused("last stride", [](Layout& layout) { layout.send[0].stride[2] = 2; });
  expect_refused("larger than", [](Layout& layout) { layout.send[0].offset = INT64_MAX; });
}

TEST(Refusal, OfBoxesWithAHole) {
  Box from = slab({{}, kGrid}, 0);
  if (rank_in() == 0) --from.extent[2];
  expect_error(Exit::bad_input, "do not cover", [&] {
    transpose(MPI_COMM_WORLD, from, slab({{}, kGrid}, 1));
  });
}

TEST(Refusal, OfBoxesWhoseOverlapEqualsTheirGap) {
  if (size_of() == 1) GTEST_SKIP();
  const Box to = slab({{}, kGrid}, 1);
  Box forgotten = slab({{}, kGrid}, 0);
  Box shifted = forgotten;
  forgotten.origin = {};
  if (rank_in() == size_of() - 1) --shifted.origin[0];
  for (const Box& from : {forgotten, shifted}) {
    expect_error(Exit::bad_input, "do not cover", [&] { transpose(MPI_COMM_WORLD, from, to); });
  }
}

TEST(Refusal, OfArraysLargerThanTheBoxesOfATranspose) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto out = exchanger.plan<float>(slabs.layout);
  auto back = exchanger.plan<float>(reverse(slabs.layout));
  std::vector<float> from(volume(slabs.from.extent));
  std::vector<float> to(volume(slabs.to.extent));
  std::vector<float> padded(2 * volume(kGrid));
  expect_error(Exit::bad_input, "needs arrays of", [&] { out.exchange(padded, to); });
  expect_error(Exit::bad_input, "needs arrays of", [&] { out.exchange(from, padded); });
  expect_error(Exit::bad_input, "needs arrays of", [&] { back.exchange(padded, from); });
}

TEST(Refusal, OfBadPairs) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto out = exchanger.plan<float>(slabs.layout);
  auto back = exchanger.plan<float>(reverse(slabs.layout));
  auto other = exchanger.plan<float>(Slabs({14, 14, 6}).layout);
  const std::vector<double> taps(kGrid[0]);
  expect_error(Exit::bad_input, "use `reverse`", [&] { exchanger.pair(out, other, {0, taps}); });
  expect_error(Exit::bad_input, "axis is 3", [&] { exchanger.pair(out, back, {3, taps}); });
  expect_error(Exit::bad_input, "1 taps", [&] { exchanger.pair(out, back, {0, {1.0}}); });
  if (size_of() > 1) {
    const LineOperator own{0, std::vector<double>(kGrid[0], rank_in())};
    expect_error(Exit::bad_input, "different operators", [&] { exchanger.pair(out, back, own); });
  }
  exchanger.pair(out, back, {0, taps});
  expect_error(Exit::bad_input, "nor paired", [&] { exchanger.pair(out, back, {0, taps}); });
}

TEST(Refusal, OfMisuse) {
  const Slabs slabs(kGrid);
  // A program ends after these errors, but the tests go on. Were the communicator freed, the next
  // one could get its context, and with it the messages of the exchange that is given up.
  static std::deque<Exchanger> kept;
  Exchanger& exchanger = kept.emplace_back(MPI_COMM_WORLD, Options{});
  auto plan = exchanger.plan<float>(slabs.layout);
  std::vector<float> from(volume(slabs.from.extent));
  std::vector<float> to(volume(slabs.to.extent));
  expect_error(Exit::bad_input, "needs arrays of",
               [&] { plan.exchange(from, std::span(to).subspan(1)); });
  expect_error(Exit::bad_input, "overlap", [&] { plan.exchange(from, from); });
  expect_error(Exit::bad_input, "before it was started", [&] { plan.finish(); });
  plan.start(from, to);
  expect_error(Exit::bad_input, "before it was finished", [&] { plan.start(from, to); });
  plan.finish();
  plan.start(from, to);
  expect_error(Exit::bad_input, "in flight", [&] { exchanger.end_step(); });
  expect_error(Exit::bad_input, "in flight", [&] { plan.finish(); });
}

TEST(Refusal, OfTheReverseOfOverlappingBoxes) {
  if (size_of() == 1) GTEST_SKIP();
  const Box owned = slab({{}, kGrid}, 0);
  Box with_halo = owned;
  if (rank_in() > 0) --with_halo.origin[0], ++with_halo.extent[0];
  const Layout spread = transpose(MPI_COMM_WORLD, owned, with_halo);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  exchanger.plan<float>(spread);
  expect_error(Exit::bad_input, "no reverse", [&] { exchanger.plan<float>(reverse(spread)); });
}

TEST(Refusal, OfAPlanThatOutlivedItsExchanger) {
  const Slabs slabs(kGrid);
  auto plan = Exchanger(MPI_COMM_WORLD, {}).plan<float>(slabs.layout);
  std::vector<float> to(volume(slabs.to.extent));
  expect_error(Exit::bad_input, "Run was gone",
               [&] { plan.exchange(wave<float>(slabs.from, 0), to); });
}

TEST(Refusal, OfABlockFromAnotherIncarnationIsFinal) {
  if (size_of() == 1) GTEST_SKIP();
  const Index3 one{1, 1, 1};
  Layout layout;
  const int last = size_of() - 1;
  const bool takes_part = rank_in() == 0 || rank_in() == last;
  if (takes_part) layout.send = layout.receive = {{last - rank_in(), 0, one, one}};
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  auto plan = exchanger.plan<float>(layout);
  exchanger.begin(rank_in(), 0);
  const std::vector<float> from{1};
  std::vector<float> to{0};
  if (takes_part) {
    expect_error(Exit::halted, "another incarnation", [&] { plan.exchange(from, to); });
    expect_error(Exit::halted, "another incarnation", [&] { plan.finish(); });
    EXPECT_EQ(to[0], 0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

}  // namespace
}  // namespace sbx::exchange::test
