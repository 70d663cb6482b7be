#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cfenv>
#include <chrono>
#include <limits>
#include <numeric>
#include <thread>

#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "exchange/exchanger.hpp"
#include "exchange/stream.hpp"
#include "slabs.hpp"

namespace sbx::exchange::test {
namespace {

constexpr Index3 kGrid{37, 29, 41};
constexpr double kNoise = 1e-3;

template <class T>
std::vector<T> exchanged(Plan<T>& plan, const Slabs& slabs, int step) {
  std::vector<T> to(volume(slabs.to.extent), std::numeric_limits<T>::quiet_NaN());
  plan.exchange(wave<T>(slabs.from, step), to);
  return to;
}

LineOperator identity_along_x(std::int64_t length) {
  LineOperator identity{0, std::vector<double>(length)};
  identity.taps[0] = 1 + 1e-15 * rank_in();  // As on unlike CPUs.
  return identity;
}

/// Over all groups and ranks.
double total(const std::vector<double>& charges) {
  return sum_over_ranks(std::reduce(charges.begin(), charges.end()));
}

double lossy_share(const Exchanger& exchanger) {
  const auto& shares = exchanger.census(0).lossy_shares;
  return std::reduce(shares.begin(), shares.end());
}

struct Errors {
  double rms = 0;  ///< Over all ranks.
  double largest = 0;
};

template <class T>
Errors errors_of(const std::vector<T>& got, const std::vector<T>& exact) {
  Errors errors;
  for (std::size_t i = 0; i < got.size(); ++i) {
    const double error = std::abs(double{got[i]} - exact[i]);
    errors.rms += error * error;
    errors.largest = std::max(errors.largest, error);
  }
  errors.rms = std::sqrt(sum_over_ranks(errors.rms) / sum_over_ranks(got.size()));
  return errors;
}

template <class T>
class Transposes : public testing::Test {};
using Types = testing::Types<float, double>;
TYPED_TEST_SUITE(Transposes, Types);

TYPED_TEST(Transposes, IgnoreTheClientsTrapsAndRoundingMode) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
  auto plan = exchanger.plan<TypeParam>(slabs.layout);
  allow(exchanger, {0}, kNoise);
  const int rounding = rank_in() % 2 == 0 ? FE_UPWARD : FE_TOWARDZERO;
  std::vector<TypeParam> to(volume(slabs.to.extent));
  for (int step = 0; step < 20; ++step) {
    const auto from = wave<TypeParam>(slabs.from, step);
    const Step in(exchanger);
    std::fesetround(rounding);
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW | FE_INEXACT);
    plan.exchange(from, to);
    const int afterwards = std::fegetround();
    std::fesetenv(FE_DFL_ENV);
    EXPECT_EQ(afterwards, rounding);
    EXPECT_LE(errors_of(to, wave<TypeParam>(slabs.to, step)).rms, 1.1 * kNoise);
  }
}

TYPED_TEST(Transposes, AreBitExactWhereNoLossIsAllowed) {
  const std::array kExact{Options{.compress = Compress::off},
                          Options{.compress = Compress::lossless},
                          Options{.compress = Compress::always, .block_bound = 0},
                          Options{.compress = Compress::always, .time_budget_s = 0}};
  // The second grid leaves ranks empty, and the third has blocks of several chunks.
  for (const Index3& grid : {kGrid, Index3{2, 3, 1}, Index3{20, 12, 11'000}}) {
    const Slabs slabs(grid);
    const std::array inputs{wave<TypeParam>(slabs.from, 0), wave<TypeParam>(slabs.from, 1)};
    const std::array answers{wave<TypeParam>(slabs.to, 0), wave<TypeParam>(slabs.to, 1)};
    for (const Options& options : kExact) {
      Exchanger exchanger(MPI_COMM_WORLD, options);
      auto plan = exchanger.plan<TypeParam>(slabs.layout);
      allow(exchanger, {0}, kNoise);
      std::vector<TypeParam> to(answers[0].size());
      for (const int step : {0, 1, 0}) {
        const Step in(exchanger);
        plan.exchange(inputs[step], to);
        ASSERT_TRUE(to == answers[step]);
      }
      EXPECT_EQ(total(exchanger.take_charges({})), 0);
    }
  }
}

TYPED_TEST(Transposes, ChargeTheErrorThatTheyMakeAndSendFewerBytes) {
  if (size_of() == 1) GTEST_SKIP();
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
  auto plan = exchanger.plan<TypeParam>(slabs.layout);
  allow(exchanger, {0}, kNoise);
  for (int step = 0; step < 10; ++step) {
    const Step in(exchanger);
    const auto errors = errors_of(exchanged(plan, slabs, step), wave<TypeParam>(slabs.to, step));
    const Traffic usage = exchanger.take_traffic();
    const double charge = total(exchanger.take_charges({}));
    EXPECT_NEAR(std::sqrt(charge), errors.rms, 0.02 * errors.rms);
    EXPECT_LT(charge, 1.1 * kNoise * kNoise * lossy_share(exchanger));
    EXPECT_LT(sum_over_ranks(usage.bytes_sent), 0.5 * sum_over_ranks(usage.bytes_raw));
  }
}

TYPED_TEST(Transposes, KeepThePointwiseBound) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always, .block_bound = 1e-4});
  auto plan = exchanger.plan<TypeParam>(slabs.layout);
  allow(exchanger, {0}, 1);
  for (int step = 0; step < 5; ++step) {
    const Step in(exchanger);
    const auto errors = errors_of(exchanged(plan, slabs, step), wave<TypeParam>(slabs.to, step));
    EXPECT_LE(errors.largest, 1e-4);
  }
}

TYPED_TEST(Transposes, ComeBackWhenPaired) {
  const Index3 grid{40, 30, size_of() == 4 ? 2000 : 50};
  const Slabs slabs(grid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
  auto out = exchanger.plan<TypeParam>(slabs.layout);
  auto back = exchanger.plan<TypeParam>(reverse(slabs.layout));
  exchanger.pair(out, back, identity_along_x(grid[0]));
  allow(exchanger, {0}, kNoise);
  allow(exchanger, {1}, kNoise);
  for (int step = 0; step < 5; ++step) {
    const Step in(exchanger);
    std::vector<TypeParam> returned(volume(slabs.from.extent));
    back.exchange(exchanged(out, slabs, step), returned);
    EXPECT_LT(errors_of(returned, wave<TypeParam>(slabs.from, step)).rms, 2 * kNoise);
  }
}

TEST(Exchange, AlwaysGivesTheSameBitsInAnotherIncarnation) {
  const Slabs slabs(kGrid);
  const auto last_of_run = [&](std::uint64_t incarnation) {
    Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
    auto plan = exchanger.plan<float>(slabs.layout);
    exchanger.begin(incarnation, 0);
    allow(exchanger, {0}, kNoise);
    for (int step = 0; step < 20; ++step) {
      const Step in(exchanger);
      exchanged(plan, slabs, step);
    }
    const Step in(exchanger);
    return exchanged(plan, slabs, 20);
  };
  EXPECT_TRUE(last_of_run(1) == last_of_run(2));
}

TEST(Exchange, AutoKeepsTheBoundWhileOneRankComesAndGoesSlow) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto plan = exchanger.plan<float>(slabs.layout);
  allow(exchanger, {0}, kNoise);
  for (int step = 0; step < 100; ++step) {
    if (rank_in() == 0 && step / 20 % 2 == 1)
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    exchanger.begin_step();
    EXPECT_LT(errors_of(exchanged(plan, slabs, step), wave<float>(slabs.to, step)).rms, kNoise);
    exchanger.end_step();
    exchanger.adapt();
  }
  exchanger.finish();
}

TEST(Exchange, PairsSurviveLevelsThatChangeFromChunkToChunk) {
  const Slabs slabs({28, 21, 200});
  // So tight that a rank uses the transform, the packed level and raw in one exchange.
  const double budget_s = 20e-6 * (1 + rank_in() * rank_in());
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always, .time_budget_s = budget_s});
  auto out = exchanger.plan<float>(slabs.layout);
  auto back = exchanger.plan<float>(reverse(slabs.layout));
  exchanger.pair(out, back, identity_along_x(28));
  for (int step = 0; step < 60; ++step) {
    allow(exchanger, {0}, step % 11 == 10 ? 0 : kNoise);
    allow(exchanger, {1}, step % 7 == 6 ? 0 : kNoise);
    const Step in(exchanger);
    std::vector<float> returned(volume(slabs.from.extent));
    back.exchange(exchanged(out, slabs, step), returned);
    EXPECT_LT(errors_of(returned, wave<float>(slabs.from, step)).rms, 2 * kNoise);
  }
}

TEST(Exchange, ABlockThatIsCodedTooLateGoesRaw) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always, .time_budget_s = 1e-12});
  auto plan = exchanger.plan<float>(slabs.layout);
  allow(exchanger, {}, kNoise);
  for (int step = 0; step < 3; ++step) {
    const Step in(exchanger);
    EXPECT_EQ(errors_of(exchanged(plan, slabs, step), wave<float>(slabs.to, step)).rms, 0);
  }
  EXPECT_EQ(total(exchanger.take_charges({})), 0);
}

TEST(Exchange, TestNoiseFallsOnJustTheBlocksThatCrossMachinesAndCostsNothing) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto plan = exchanger.plan<double>(slabs.layout);
  add_test_noise(exchanger, {}, kNoise);
  const Step in(exchanger);
  const auto got = exchanged(plan, slabs, 0);
  const auto exact = wave<double>(slabs.to, 0);
  EXPECT_NEAR(errors_of(got, exact).rms, kNoise * std::sqrt(lossy_share(exchanger)), 0.02 * kNoise);
  const auto machines = comm::machine_of_each_rank(comm::Communicator(MPI_COMM_WORLD));
  for (const Block& block : slabs.layout.receive) {
    EXPECT_EQ(got[block.offset] == exact[block.offset],
              machines[block.peer] == machines[rank_in()]);
  }
  EXPECT_EQ(total(exchanger.take_charges({})), 0);
}

TEST(Exchange, IsExactOutsideAStepAndInAUseWithNoNoise) {
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
  auto plan = exchanger.plan<float>(slabs.layout);
  allow(exchanger, {0, 1}, kNoise);
  const auto is_exact = [&] {
    return errors_of(exchanged(plan, slabs, 0), wave<float>(slabs.to, 0)).rms == 0;
  };
  for (int step = 0; step < 3; ++step) {
    EXPECT_TRUE(is_exact() && is_exact());
    const Step in(exchanger);
    EXPECT_TRUE(is_exact());
    EXPECT_EQ(is_exact(), size_of() == 1);
    EXPECT_TRUE(is_exact());
    EXPECT_EQ(exchanger.uses().size(), 3);
  }
}

TEST(Exchange, ManyUsesOfOnePlanShrinkAsWellAsAPlanForEach) {
  const Slabs slabs(kGrid);
  constexpr std::size_t kFields = 20;
  const auto bytes_with = [&](std::size_t count) {
    Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always, .memory_bytes = 1 << 26});
    std::vector<Plan<float>> plans;
    while (plans.size() < count) plans.push_back(exchanger.plan<float>(slabs.layout));
    for (std::size_t i = 0; i < kFields; ++i) allow(exchanger, {i % count, i / count}, kNoise);
    for (int step = 0; step < 12; ++step) {
      const Step in(exchanger);
      for (std::size_t i = 0; i < kFields; ++i) {
        exchanged(plans[i % count], slabs, step + 7 * static_cast<int>(i * i));
      }
    }
    return sum_over_ranks(static_cast<double>(exchanger.take_traffic().bytes_sent));
  };
  EXPECT_LE(bytes_with(1), 1.02 * bytes_with(kFields));
}

TEST(Exchange, AStreamSendsEachBlockAsItIsReleased) {
  Layout layout;
  const Index3 extent{1, 1, 20'000};
  for (int i = 0; i < 2 * size_of(); ++i) {
    layout.send.push_back({i % size_of(), i * extent[2], extent, dense_strides(extent)});
  }
  layout.receive = layout.send;
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  auto plan = exchanger.plan<float>(layout, {.codec = {}, .whole_blocks = true});
  for (int step = 0; step < 3; ++step) {
    std::vector<float> from(layout.send.size() * extent[2], -1);
    std::vector<float> to(from.size(), -2);
    Stream stream(plan, std::span<const float>(from), std::span(to));
    for (std::size_t i = 0; i < layout.send.size(); ++i) {
      std::fill_n(&from[layout.send[i].offset], extent[2], static_cast<float>(step + rank_in()));
      stream.release(i);
    }
    for (std::size_t i = 0; i < layout.receive.size(); ++i) {
      stream.wait_for(i);
      EXPECT_EQ(to[layout.receive[i].offset + extent[2] - 1], step + layout.receive[i].peer);
    }
    plan.finish();
  }
}

TEST(Exchange, PlansCrossTheLinkInTheOrderOfTheirRelease) {
  if (size_of() == 1) GTEST_SKIP() << "needs two machines";
  const int last = size_of() - 1;
  const Index3 extent{1, 1, 4'000'000};
  Layout layout;
  if (rank_in() == 0) layout.send.push_back({last, 0, extent, dense_strides(extent)});
  if (rank_in() == last) layout.receive.push_back({0, 0, extent, dense_strides(extent)});
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  std::array plans{exchanger.plan<float>(layout), exchanger.plan<float>(layout)};
  const std::vector<float> from(layout.send.size() * extent[2], 1);
  std::vector to(2, std::vector<float>(layout.receive.size() * extent[2]));
  Stream opened_first(plans[0], std::span(from), std::span(to[0]));
  Stream released_first(plans[1], std::span(from), std::span(to[1]));
  if (rank_in() == 0) {
    released_first.release(0);
    opened_first.release(0);
  }
  if (rank_in() == last) {
    opened_first.wait_for(0);
    EXPECT_TRUE(released_first.arrived(0));
  }
  for (auto& plan : plans) plan.finish();
}

TEST(Exchange, CanAddWhatArrives) {
  const Slabs slabs({20, 12, 11'000});
  for (const Compress compress : {Compress::lossless, Compress::always, Compress::off}) {
    Exchanger exchanger(MPI_COMM_WORLD, {.compress = compress});
    auto plan = exchanger.plan<double>(slabs.layout, {.adds = true});
    std::vector<double> sums(volume(slabs.to.extent), 3);
    plan.exchange(wave<double>(slabs.from, 0), sums);
    auto expected = wave<double>(slabs.to, 0);
    for (double& value : expected) value += 3;
    EXPECT_TRUE(sums == expected);
  }
}

TEST(Exchange, IsCoarseOnlyWhileItIsToldToBeAndKeepsZeros) {
  if (size_of() == 1) GTEST_SKIP();
  const Slabs slabs(kGrid);
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::always});
  auto plan = exchanger.plan<float>(slabs.layout);
  exchanger.coarsen(0.01);
  const double rms = errors_of(exchanged(plan, slabs, 0), wave<float>(slabs.to, 0)).rms;
  EXPECT_NEAR(rms, 0.01 * std::sqrt(lossy_share(exchanger)), 0.001);
  exchanger.take_traffic();
  std::vector<float> to(volume(slabs.to.extent), 1);
  plan.exchange(std::vector<float>(volume(slabs.from.extent)), to);
  EXPECT_EQ(std::ranges::count(to, 0), std::ssize(to));
  const Traffic zeros = exchanger.take_traffic();
  EXPECT_LT(zeros.bytes_sent, zeros.bytes_raw / 20);
  exchanger.coarsen(0);
  EXPECT_TRUE(exchanged(plan, slabs, 0) == wave<float>(slabs.to, 0));
}

TEST(Exchange, WorksInRowsOfTheRanks) {
  MPI_Comm row = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank_in() % 2, -rank_in(), &row);
  const Slabs slabs(kGrid, row);
  Exchanger exchanger(MPI_COMM_WORLD, {});
  auto plan = exchanger.plan<float>(slabs.layout);
  MPI_Comm_free(&row);
  const int step = rank_in() % 2;
  EXPECT_TRUE(exchanged(plan, slabs, step) == wave<float>(slabs.to, step));
}

TEST(Exchange, AgreesWithMpiAlltoallv) {
  const int size = size_of();
  std::vector<int> send_counts(size);
  std::vector<int> receive_counts(size);
  for (int peer = 0; peer < size; ++peer) {
    send_counts[peer] = (rank_in() + 2 * peer) % 3 * 100'001;
    receive_counts[peer] = (peer + 2 * rank_in()) % 3 * 100'001;
  }
  std::vector<int> send_offsets(size);
  std::vector<int> receive_offsets(size);
  std::exclusive_scan(send_counts.begin(), send_counts.end(), send_offsets.begin(), 0);
  std::exclusive_scan(receive_counts.begin(), receive_counts.end(), receive_offsets.begin(), 0);
  std::vector<double> from(send_offsets.back() + send_counts.back());
  std::iota(from.begin(), from.end(), rank_in() * 1e7);
  std::vector<double> expected(receive_offsets.back() + receive_counts.back());
  MPI_Alltoallv(from.data(), send_counts.data(), send_offsets.data(), MPI_DOUBLE, expected.data(),
                receive_counts.data(), receive_offsets.data(), MPI_DOUBLE, MPI_COMM_WORLD);

  const auto wide = [](const std::vector<int>& v) {
    return std::vector<std::int64_t>(v.begin(), v.end());
  };
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  auto plan = exchanger.plan<double>(alltoallv(wide(send_counts), wide(send_offsets),
                                               wide(receive_counts), wide(receive_offsets)));
  std::vector<double> to(expected.size());
  plan.exchange(from, to);
  EXPECT_TRUE(to == expected);
}

TEST(Exchange, PlansInFlightTogetherMayFinishInAnyOrder) {
  const Slabs slabs({20, 12, 5000});
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  std::array plans{exchanger.plan<float>(slabs.layout), exchanger.plan<float>(slabs.layout)};
  const std::array from{wave<float>(slabs.from, 0), wave<float>(slabs.from, 1)};
  std::array<std::vector<float>, 2> to;
  const int first = rank_in() % 2;
  for (const int i : {first, 1 - first}) {
    to[i].resize(volume(slabs.to.extent));
    plans[i].start(from[i], to[i]);
    comm::progress();
  }
  for (const int i : {first, 1 - first}) plans[i].finish();
  for (const int i : {0, 1}) EXPECT_TRUE(to[i] == wave<float>(slabs.to, i));
}

TEST(Exchange, RanksThatOnlySendNeverGiveALateRankAnotherStepsData) {
  Layout gather;
  const Index3 one{1, 1, 1};
  gather.send.push_back({0, 0, one, one});
  for (int peer = 0; rank_in() == 0 && peer < size_of(); ++peer) {
    gather.receive.push_back({peer, peer, one, one});
  }
  Exchanger exchanger(MPI_COMM_WORLD, {.compress = Compress::off});
  auto plan = exchanger.plan<double>(gather);
  std::vector<double> to(gather.receive.size());
  for (int step = 0; step < 50; ++step) {
    if (rank_in() == step / 10 % 2) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    plan.exchange(std::vector<double>(1, step), to);
    EXPECT_EQ(to, std::vector<double>(to.size(), step));
  }
}

}  // namespace
}  // namespace sbx::exchange::test
