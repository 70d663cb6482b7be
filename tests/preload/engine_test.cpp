#include "preload/engine.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cmath>
#include <limits>

namespace sbx::preload {
namespace {

constexpr int count = 16 * 16 * 16;

class PreloadEngine : public testing::Test {
 protected:
  PreloadEngine() : comm_(MPI_COMM_WORLD), from_(count * comm_.size()), to_(from_.size()) {
    fill(0, 0);
  }

  void fill(int field, int step) {
    for (std::size_t i = 0; i < from_.size(); ++i) {
      from_[i] = std::sin(1e-3 * i * i * (1 + field) + comm_.rank() + 0.2 * step);
    }
  }
  Call call(MPI_Datatype type = MPI_DOUBLE) {
    return {{.buffer = from_.data(), .count = count, .type = type},
            {.buffer = to_.data(), .count = count, .type = type},
            MPI_COMM_WORLD};
  }
  std::vector<double> exact() {
    std::vector<double> result(to_.size());
    MPI_Alltoall(from_.data(), count, MPI_DOUBLE, result.data(), count, MPI_DOUBLE, comm_.get());
    return result;
  }

  struct Errors {
    double rms = 0;
    double largest = 0;
  };
  /// The worst of 60 calls, in which three fields take turns.
  Errors errors_under(Settings settings) {
    settings.compress = Compress::always;
    Engine engine(MPI_COMM_WORLD, settings);
    EXPECT_FALSE(engine.exchange(call()));
    Errors worst;
    for (int i = 0; i < 60; ++i) {
      fill(i % 3, i / 3);
      EXPECT_TRUE(engine.exchange(call()));
      const auto expected = exact();
      double squares = 0;
      for (std::size_t at = 0; at < to_.size(); ++at) {
        squares += std::pow(to_[at] - expected[at], 2);
        worst.largest = std::max(worst.largest, std::abs(to_[at] - expected[at]));
      }
      // A rank's block to itself is exact, and must not dilute the others.
      worst.rms = std::max(worst.rms, std::sqrt(squares / (count * (comm_.size() - 1))));
    }
    engine.finish();
    return worst;
  }

  comm::Communicator comm_;
  std::vector<double> from_;
  std::vector<double> to_;
};

TEST_F(PreloadEngine, IsLosslessWithoutABound) { EXPECT_EQ(errors_under({}).largest, 0); }

TEST_F(PreloadEngine, HoldsNoMoreMemoryAsTheCountsKeepChanging) {
  Settings settings;
  settings.compress = Compress::always;
  Engine engine(MPI_COMM_WORLD, settings);
  const auto bytes_after = [&](int layouts) {
    for (int i = 0; i < 2 * layouts; ++i) {
      Call part = call();
      part.send.count = part.receive.count = 1 + i / 2 % 32;
      EXPECT_EQ(engine.exchange(part), i % 2 == 1);
    }
    return static_cast<double>(mallinfo2().uordblks);
  };
  const double early = bytes_after(512);
  EXPECT_LT(bytes_after(1024) - early, 200e3);
  engine.finish();
}

TEST_F(PreloadEngine, KeepsARelativeBound) {
  Settings settings;
  settings.relative_error = 1e-4;
  settings.planes = {{7, 7}, {16, 16}};
  const auto errors = errors_under(settings);
  EXPECT_GT(errors.rms, 1e-5);
  EXPECT_LE(errors.rms, 1e-4 * std::sqrt(0.5));
}

TEST_F(PreloadEngine, KeepsAnAbsoluteBound) {
  Settings settings;
  settings.absolute_error = 1e-4;
  const auto errors = errors_under(settings);
  EXPECT_GT(errors.largest, 1e-5);
  EXPECT_LE(errors.largest, 1e-4);
}

TEST_F(PreloadEngine, InfinityOnOneRankMakesTheCallExact) {
  Settings settings;
  settings.compress = Compress::always;
  settings.relative_error = 1e-2;
  Engine engine(MPI_COMM_WORLD, settings);
  if (comm_.rank() == 0) from_[count] = std::numeric_limits<double>::infinity();
  engine.exchange(call());
  EXPECT_TRUE(engine.exchange(call()));
  EXPECT_EQ(to_, exact());
}

TEST_F(PreloadEngine, WhatOneRankCannotReadGoesToMpiOnAll) {
  const Settings settings;
  Engine engine(MPI_COMM_WORLD, settings);
  MPI_Datatype indexed = MPI_DATATYPE_NULL;
  const int zero = 0;
  MPI_Type_create_indexed_block(1, 1, &zero, MPI_DOUBLE, &indexed);
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(engine.exchange(call(comm_.rank() == 1 ? indexed : MPI_DOUBLE)));
    EXPECT_FALSE(engine.exchange(call(MPI_INT64_T)));
  }
  MPI_Type_free(&indexed);
  engine.finish();
}

TEST_F(PreloadEngine, BytesAreTakenOnlyAsTheRealsThatTheyAreSaidToBe) {
  for (const int bytes_hold : {0, 8}) {
    Settings settings;
    settings.bytes_hold = bytes_hold;
    Engine engine(MPI_COMM_WORLD, settings);
    Call bytes = call(MPI_BYTE);
    bytes.send.count = bytes.receive.count = 8 * count;
    engine.exchange(bytes);
    EXPECT_EQ(engine.exchange(bytes), bytes_hold > 0);
    EXPECT_EQ(to_ == exact(), bytes_hold > 0);
    bytes.send.count = bytes.receive.count = 8 * count - 4;
    for (int i = 0; i < 2; ++i) EXPECT_FALSE(engine.exchange(bytes));
    engine.finish();
  }
}

TEST_F(PreloadEngine, AStridedEndAndAFlatEndShareAShape) {
  const Settings settings;
  Engine engine(MPI_COMM_WORLD, settings);
  MPI_Datatype rows = MPI_DATATYPE_NULL;
  MPI_Type_vector(count / 16, 8, 16, MPI_DOUBLE, &rows);
  MPI_Type_commit(&rows);
  Call mixed = call();
  mixed.send = {.buffer = from_.data(), .count = 1, .type = rows};
  mixed.receive.count = count / 2;
  std::vector<double> expected(to_.size());
  MPI_Alltoall(from_.data(), 1, rows, expected.data(), count / 2, MPI_DOUBLE, comm_.get());
  engine.exchange(mixed);
  EXPECT_TRUE(engine.exchange(mixed));
  EXPECT_EQ(to_, expected);
  MPI_Type_free(&rows);
  engine.finish();
}

TEST_F(PreloadEngine, ArgumentsThatChangeOnTwoRanksGetAnotherPlanOnAll) {
  const Settings settings;
  Engine engine(MPI_COMM_WORLD, settings);
  for (int i = 0; i < 3 * 40; ++i) {
    std::vector<int> counts(comm_.size(), count);
    std::vector<int> offsets(comm_.size());
    for (int peer = 0; peer < comm_.size(); ++peer) offsets[peer] = count * peer;
    if (comm_.rank() < 2) counts[1 - comm_.rank()] = i / 3;
    fill(0, i);
    auto expected = to_;
    MPI_Alltoallv(from_.data(), counts.data(), offsets.data(), MPI_DOUBLE, expected.data(),
                  counts.data(), offsets.data(), MPI_DOUBLE, comm_.get());
    const bool taken =
        engine.exchange({{from_.data(), 0, counts.data(), offsets.data(), MPI_DOUBLE},
                         {to_.data(), 0, counts.data(), offsets.data(), MPI_DOUBLE},
                         MPI_COMM_WORLD});
    EXPECT_EQ(taken, i % 3 != 0);
    EXPECT_TRUE(!taken || to_ == expected) << i;
  }
  engine.finish();
}

}  // namespace
}  // namespace sbx::preload
