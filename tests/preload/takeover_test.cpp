// The transposes of an FFT library, in each style, as uses of an exchanger. The preload library is
// linked in.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <stdexcept>

#ifdef WITH_FFTW
#include <fftw3-mpi.h>
#endif

#include "../exchange/slabs.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange::test {
namespace {

constexpr int kCount = 3000;
constexpr double kNoise = 1e-3;
using Values = std::vector<double>;
/// Moves `kCount` values to each rank.
using Style = std::function<void(const double* from, double* to, MPI_Comm comm)>;

void by_alltoall(const double* from, double* to, MPI_Comm comm) {
  MPI_Alltoall(from, kCount, MPI_DOUBLE, to, kCount, MPI_DOUBLE, comm);
}

void by_bytes(const double* from, double* to, MPI_Comm comm) {
  MPI_Alltoall(from, 8 * kCount, MPI_BYTE, to, 8 * kCount, MPI_BYTE, comm);
}

#ifdef WITH_FFTW
/// In place, FFTW swaps with one peer at a time.
void by_fftw(const double* from, double* to, MPI_Comm comm) {
  static std::map<std::pair<int, int>, fftw_plan> plans;
  static Values work(std::int64_t{kCount} * size_of());
  const int ranks = size_of(comm);
  fftw_plan& plan = plans[{ranks, rank_in(comm)}];
  if (plan == nullptr) {
    fftw_mpi_init();
    plan = fftw_mpi_plan_many_transpose(ranks, ranks, kCount, 1, 1, work.data(), work.data(), comm,
                                        FFTW_ESTIMATE);
  }
  std::copy_n(from, kCount * ranks, work.begin());
  fftw_execute(plan);
  std::copy_n(work.begin(), kCount * ranks, to);
}
#endif

/// As FFTW does, but by the program itself.
void by_sendrecv(const double* from, double* to, MPI_Comm comm) {
  for (int turn = 0; turn < size_of(comm); ++turn) {
    const std::int64_t peer = (turn - rank_in(comm) + size_of(comm)) % size_of(comm);
    MPI_Sendrecv(from + peer * kCount, kCount, MPI_DOUBLE, peer, 7, to + peer * kCount, kCount,
                 MPI_DOUBLE, peer, 7, comm, MPI_STATUS_IGNORE);
  }
}

/// As heFFTe does, with a collective of the program's between the sends and the waits.
void by_requests(const double* from, double* to, MPI_Comm comm) {
  const int ranks = size_of(comm);
  std::vector<MPI_Request> receives(ranks);
  std::vector<MPI_Request> sends(ranks);
  for (std::int64_t peer = 0; peer < ranks; ++peer) {
    MPI_Irecv(to + peer * kCount, kCount, MPI_DOUBLE, peer, 0, comm, &receives[peer]);
  }
  for (std::int64_t peer = 0; peer < ranks; ++peer) {
    MPI_Isend(from + peer * kCount, kCount, MPI_DOUBLE, peer, 0, comm, &sends[peer]);
  }
  MPI_Barrier(comm);
  for (int i = 0, which = 0; i < ranks; ++i) {
    MPI_Waitany(ranks, receives.data(), &which, MPI_STATUS_IGNORE);
  }
  MPI_Waitall(ranks, sends.data(), MPI_STATUSES_IGNORE);
}

double value_at(int sender, int receiver, int i, int phase) {
  return std::sin(0.05 * i + sender + 3 * receiver + 0.1 * phase) + 1.1;
}

/// The largest error, over all ranks, of one transpose.
double error_of(const Style& style, int phase, MPI_Comm comm = MPI_COMM_WORLD) {
  Values from(std::int64_t{kCount} * size_of(comm));
  Values to(from.size());
  for (int i = 0; i < std::ssize(from); ++i) {
    from[i] = value_at(rank_in(comm), i / kCount, i % kCount, phase);
  }
  style(from.data(), to.data(), comm);
  double error = 0;
  for (int i = 0; i < std::ssize(to); ++i) {
    error =
        std::max(error, std::abs(to[i] - value_at(i / kCount, rank_in(comm), i % kCount, phase)));
  }
  MPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return error;
}

class Takeover : public testing::Test {
 protected:
  void TearDown() override { exchanger.finish(); }

  /// Shows the exchanger a step, and allows noise in all of its uses.
  void learn(const std::function<void()>& step) {
    exchanger.begin_step();
    step();
    exchanger.end_step();
    for (const Use use : exchanger.uses()) allow(exchanger, use, kNoise);
  }

  Exchanger exchanger{MPI_COMM_WORLD, {.compress = Compress::always}};
};

class Styles : public Takeover, public testing::WithParamInterface<Style> {};
INSTANTIATE_TEST_SUITE_P(Collective, Styles, testing::Values(by_alltoall));
#ifdef WITH_FFTW
INSTANTIATE_TEST_SUITE_P(Pairwise, Styles, testing::Values(by_fftw));
#endif

TEST_P(Styles, EachPlaceInTheStepHasItsOwnNoiseAndAllElseIsExact) {
  learn([&] {
    for (int phase = 0; phase < 3; ++phase) EXPECT_EQ(error_of(GetParam(), phase), 0);
  });
  ASSERT_EQ(exchanger.uses().size(), 3);
  allow(exchanger, exchanger.uses()[0], 0);
  allow(exchanger, exchanger.uses()[2], kNoise / 100);
  for (int step = 0; step < 6; ++step) {
    EXPECT_EQ(error_of(GetParam(), step), 0);
    const Step in(exchanger);
    EXPECT_EQ(error_of(GetParam(), step), 0);
    EXPECT_NEAR(error_of(GetParam(), 20 + step), 4 * kNoise, 3 * kNoise);
    EXPECT_NEAR(error_of(GetParam(), 40 + step), 0.04 * kNoise, 0.03 * kNoise);
    if (step == 3) {
      EXPECT_EQ(error_of(GetParam(), 0), 0);
    }
  }
  const auto charges = exchanger.take_charges(exchanger.uses()[1]);
  EXPECT_NEAR(sum_over_ranks(std::reduce(charges.begin(), charges.end())) / (kNoise * kNoise),
              6 * 0.75, 2);
}

TEST_P(Styles, WorksInRowsOfTheRanks) {
  MPI_Comm row = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank_in() % 2, -rank_in(), &row);
  learn([&] { error_of(GetParam(), 0, row); });
  {
    const Step in(exchanger);
    EXPECT_NEAR(error_of(GetParam(), 1, row), 4 * kNoise, 3 * kNoise);
  }
  MPI_Comm_free(&row);
}

TEST_P(Styles, TakesEveryCallThoughARankSitsOneOut) {
  MPI_Comm some = MPI_COMM_NULL;
  MPI_Comm back = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank_in() > 0 ? 0 : MPI_UNDEFINED, 0, &some);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank_in(), &back);
  const auto step = [&] {
    Values from(std::int64_t{kCount} * size_of(), 1);
    Values to(from.size());
    if (some != MPI_COMM_NULL) GetParam()(from.data(), to.data(), some);
    const double out = error_of(GetParam(), 0);
    return std::min(out, error_of(GetParam(), 1, back));
  };
  learn(step);
  ASSERT_EQ(exchanger.uses().size(), 3);
  exchanger.step([&] { EXPECT_NEAR(step(), 4 * kNoise, 3 * kNoise); });
  MPI_Comm_free(&back);
  if (some != MPI_COMM_NULL) MPI_Comm_free(&some);
}

TEST_P(Styles, AStepWithMoreOrFewerCallsShowsInTheUses) {
  learn([&] { error_of(GetParam(), 0), error_of(GetParam(), 1); });
  for (const int calls : {2, 3, 2, 1, 2}) {
    exchanger.begin_step();
    for (int call = 0; call < calls; ++call) error_of(GetParam(), call);
    exchanger.end_step();
    EXPECT_EQ(exchanger.uses().size(), calls == 2 ? 2 : 3);
  }
}

TEST_P(Styles, CallsAfterAStepThatThrewAreExact) {
  learn([&] { error_of(GetParam(), 0); });
  EXPECT_THROW(exchanger.step([] { throw std::domain_error("a bad shot"); }), std::domain_error);
  EXPECT_EQ(error_of(GetParam(), 1), 0);
  exchanger.step([&] { EXPECT_GT(error_of(GetParam(), 2), 0); });
}

/// Takes steps under a bound on each block, with no test steps.
class UnderBlockBounds : public Styles {
 protected:
  UnderBlockBounds() { exchanger.scale_noise_by_blocks(); }

  /// One step, with a call for each of `phases`. Returns which of them had noise.
  std::vector<bool> step(const std::vector<int>& phases) {
    std::vector<bool> had_noise;
    learn([&] {
      for (const int phase : phases) had_noise.push_back(error_of(GetParam(), phase) > 0);
    });
    return had_noise;
  }
};
INSTANTIATE_TEST_SUITE_P(Collective, UnderBlockBounds, testing::Values(by_alltoall));
#ifdef WITH_FFTW
INSTANTIATE_TEST_SUITE_P(Pairwise, UnderBlockBounds, testing::Values(by_fftw));
#endif

TEST_P(UnderBlockBounds, ATableIsExactInAnyPlace) {
  constexpr int kTable = -1;
  constexpr int kFirstStepsTable = -2;
  step({0, kTable, kFirstStepsTable});
  int field = 0;
  while (field < 4) step({++field, kTable});
  EXPECT_EQ(step({++field, kTable}), (std::vector{true, false}));
  EXPECT_EQ(step({kTable}), std::vector{false});
  EXPECT_FALSE(step({kTable, ++field})[0]);
  EXPECT_EQ(step({kFirstStepsTable, kTable}), (std::vector{false, false}));
  EXPECT_EQ(step({++field, kTable}), (std::vector{true, false}));
}

TEST_P(UnderBlockBounds, ANewTableThatReplacesAFieldIsExact) {
  for (int n = 0; n < 6; ++n) step({n});
  EXPECT_EQ(step({-25}), std::vector{false});
  EXPECT_EQ(step({7}), std::vector{true});
  EXPECT_EQ(step({-15, 8}), (std::vector{false, false}));
  EXPECT_FALSE(exchanger.may_have_misplaced_noise());
}

TEST_P(UnderBlockBounds, FieldsThatAnExtraCallHasMovedKeepTheirNoise) {
  for (int n = 0; n < 6; ++n) step({n, n + 20, n + 40});
  EXPECT_EQ(step({-10, 6, 26, 46}), (std::vector{false, true, true, false}));
}

TEST_P(UnderBlockBounds, TablesThatTakeTurnsInOnePlaceAreExact) {
  for (int n = 0; n < 12; ++n) EXPECT_EQ(step({n, -1 - n % 3}), (std::vector{n > 2, false})) << n;
}

TEST_P(UnderBlockBounds, AFieldThatIsSentAgainInTheNextStepIsCompressedBothTimes) {
  for (int n = 0; n < 4; ++n) step({n, n + 1, n + 1});
  for (int n = 4; n < 8; ++n) EXPECT_EQ(step({n, n + 1, n + 1}), std::vector(3, true)) << n;
}

TEST_F(Takeover, AStepOfANewKindLendsNoPlanToItsLaterCalls) {
  exchanger.scale_noise_by_blocks();
  int phase = 0;
  while (phase < 4) learn([&] { error_of(by_alltoall, ++phase); });
  const auto odd_step = [&] {
    const Step in(exchanger);
    const Values from(size_of(), std::sqrt(++phase + 0.5));
    Values to(from.size());
    MPI_Alltoall(from.data(), 1, MPI_DOUBLE, to.data(), 1, MPI_DOUBLE, MPI_COMM_WORLD);
    return error_of(by_alltoall, phase);
  };
  EXPECT_EQ(odd_step(), 0);
  EXPECT_GT(odd_step(), 0);
}

TEST_F(Takeover, SeesATransposeBetweenStepsAndLeavesItExact) {
  learn([] { error_of(by_alltoall, 0); });
  EXPECT_TRUE(exchanger.sends_in([] { EXPECT_EQ(error_of(by_alltoall, 1), 0); }));
  EXPECT_FALSE(exchanger.sends_in([] { MPI_Barrier(MPI_COMM_WORLD); }));
}

TEST_F(Takeover, BytesAndTheProgramsOwnMessagesStayWithMpiAndItIsSaidOnce) {
  testing::internal::CaptureStderr();
  for (int step = 0; step < 6; ++step) {
    learn([&] {
      for (const auto style : {by_bytes, by_sendrecv, by_requests})
        EXPECT_EQ(error_of(style, step), 0);
    });
    EXPECT_TRUE(exchanger.uses().empty());
  }
  const std::string said = testing::internal::GetCapturedStderr();
  EXPECT_EQ(said.find("no exchange that sbx could take") != std::string::npos, rank_in() == 0);
  EXPECT_EQ(said.find("SBX_BYTES"), said.rfind("SBX_BYTES"));
}

TEST_F(Takeover, CountsThatChangeOnSomeRanksGiveAnExactCall) {
  const auto with_count = [](int count) {
    std::vector<int> counts(size_of(), kCount);
    std::vector<int> offsets(size_of());
    std::exclusive_scan(counts.begin(), counts.end(), offsets.begin(), 0);
    if (rank_in() < 2) counts[1 - rank_in()] = count;
    const Values from(std::int64_t{kCount} * size_of(), std::sqrt(2 + rank_in()));
    Values to(from.size());
    MPI_Alltoallv(from.data(), counts.data(), offsets.data(), MPI_DOUBLE, to.data(), counts.data(),
                  offsets.data(), MPI_DOUBLE, MPI_COMM_WORLD);
    double wrong = 0;
    for (int i = 0; i < std::ssize(to); ++i) {
      wrong += to[i] != (i % kCount < counts[i / kCount] ? std::sqrt(2 + i / kCount) : 0) ? 1 : 0;
    }
    return sum_over_ranks(wrong);
  };
  learn([&] { with_count(kCount); });
  for (const int count : {kCount, 5, kCount, 0, kCount}) {
    const Step in(exchanger);
    EXPECT_EQ(with_count(count) == 0, count != kCount);
  }
}

TEST_F(Takeover, IndicesBesideAFieldsValuesArriveWholeAndTheFieldLossily) {
  constexpr int kIndices = 10;
  int first_index = 0;
  const Style with_indices = [&](const double* from, double* to, MPI_Comm comm) {
    const auto index = [&](int sender, int i) { return first_index + i * (1 + sender); };
    Values sent(from, from + std::int64_t{kCount} * size_of());
    for (int i = 0; i < kIndices * size_of(); ++i)
      sent[i / kIndices * kCount + i % kIndices] = index(rank_in(), i);
    by_alltoall(sent.data(), to, comm);
    for (int i = 0; i < kIndices * size_of(); ++i) {
      double& value = to[i / kIndices * kCount + i % kIndices];
      EXPECT_EQ(value, index(i / kIndices, rank_in() * kIndices + i % kIndices));
      value = value_at(i / kIndices, rank_in(), i % kIndices, 0);
    }
  };
  exchanger.find_fixed_calls(
      [&](std::size_t state) { exchanger.step([&] { error_of(with_indices, state); }); });
  learn([&] { error_of(with_indices, 0); });
  for (const int first : {0, 0, 7, 7}) {
    first_index = first;
    exchanger.step([&] { EXPECT_NEAR(error_of(with_indices, 0), 4 * kNoise, 3 * kNoise); });
    exchanger.locally(1, 1, [&] { exchanger.step([&] { error_of(with_indices, 0); }); });
  }
}

/// Sends a field of that amplitude, in which `count` of each block's values are indices. Their
/// places and values follow the `state`. Returns how many arrived wrong, and the field's error.
template <class T>
std::pair<double, double> send_indices_beside_field(int count, int state, double amplitude) {
  const auto is_index = [&](int i) { return (i + 37 * state) % kCount * 7 % kCount < count; };
  const auto value = [&](int sender, int receiver, int i) {
    const int index = (i + sender + state) % 3 == 0 ? 0 : 1'000'003 * state - 11 * i;
    return static_cast<T>(is_index(i) ? index : amplitude * value_at(sender, receiver, i, state));
  };
  std::vector<T> from(std::int64_t{kCount} * size_of());
  std::vector<T> to(from.size());
  for (int i = 0; i < std::ssize(from); ++i) from[i] = value(rank_in(), i / kCount, i % kCount);
  MPI_Datatype type = sizeof(T) == sizeof(float) ? MPI_FLOAT : MPI_DOUBLE;
  MPI_Alltoall(from.data(), kCount, type, to.data(), kCount, type, MPI_COMM_WORLD);
  double wrong = 0;
  double error = 0;
  for (int i = 0; i < std::ssize(to); ++i) {
    const double miss = std::abs(to[i] - value(i / kCount, rank_in(), i % kCount));
    (is_index(i % kCount) ? wrong : error) += miss;
  }
  return {sum_over_ranks(wrong), sum_over_ranks(error)};
}

TEST_F(Takeover, IndicesThatFollowTheStateArriveWholeBesideALossyField) {
  learn([] {
    send_indices_beside_field<float>(0, 0, 1);
    send_indices_beside_field<double>(0, 0, 1);
  });
  for (const Use use : exchanger.uses()) allow(exchanger, use, 0.1);
  int state = 0;
  for (const int count : {1, 12, 300, 0, 12}) {
    const Step in(exchanger);
    ++state;
    for (const auto& [wrong, error] : {send_indices_beside_field<float>(count, state, 100),
                                       send_indices_beside_field<double>(count, state, 100)}) {
      EXPECT_EQ(wrong, 0) << count;
      EXPECT_GT(error, 0) << count;
    }
  }
}

/// Every 40th value is an index, and the one before it may be the centre of that cell.
template <class T>
double wrong_indices_beside(double amplitude, bool has_centres, int state) {
  const auto value = [&](int sender, int receiver, int i) {
    const int index = state == 5 ? 0 : 1 + (i / 40 * 131 + sender + state) % 6300;
    if (i % 40 == 0 && has_centres) return static_cast<T>(index + 0.5);
    return static_cast<T>(i % 40 == 1 ? index : amplitude * value_at(sender, receiver, i, state));
  };
  std::vector<T> from(std::int64_t{kCount} * size_of());
  std::vector<T> to(from.size());
  for (int i = 0; i < std::ssize(from); ++i) from[i] = value(rank_in(), i / kCount, i % kCount);
  MPI_Datatype type = sizeof(T) == sizeof(float) ? MPI_FLOAT : MPI_DOUBLE;
  MPI_Alltoall(from.data(), kCount, type, to.data(), kCount, type, MPI_COMM_WORLD);
  double wrong = 0;
  for (int i = 0; i < std::ssize(to); ++i)
    wrong += i % kCount % 40 == 1 && to[i] != value(i / kCount, rank_in(), i % kCount);
  return sum_over_ranks(wrong);
}

TEST_F(Takeover, SmallIndicesArriveWholeWhateverTheFieldBesideThem) {
  for (const double amplitude : {1.0, 4e3, 0x1p17, 0x1p23, 0x1p30}) {
    Exchanger fresh(MPI_COMM_WORLD, {.compress = Compress::always});
    for (int state = 0; state < 6; ++state) {
      fresh.step([&] {
        EXPECT_EQ(wrong_indices_beside<float>(amplitude, state % 2 == 0, state), 0) << amplitude;
        EXPECT_EQ(wrong_indices_beside<double>(amplitude, state % 2 == 0, state), 0) << amplitude;
      });
      for (const Use use : fresh.uses()) allow(fresh, use, kNoise * amplitude);
    }
    fresh.finish();
    const auto traffic = fresh.take_traffic();
    EXPECT_LT(traffic.bytes_sent, 0.8 * traffic.bytes_raw + 1) << amplitude;
  }
}

TEST_F(Takeover, AFieldSoLargeThatItsValuesAreWholeShrinksAsASmallOneDoes) {
  const auto bytes_at = [](double amplitude) {
    Exchanger fresh(MPI_COMM_WORLD, {.compress = Compress::always});
    for (int state = 0; state < 5; ++state) {
      fresh.take_traffic();
      fresh.step([&] { send_indices_beside_field<float>(0, state, amplitude); });
      allow(fresh, fresh.uses()[0], kNoise * amplitude);
    }
    fresh.finish();
    return sum_over_ranks(static_cast<double>(fresh.take_traffic().bytes_sent));
  };
  const double small = bytes_at(1);
  for (const double amplitude : {0x1p10, 0x1p17, 0x1p20, 0x1p23, 0x1p30})
    EXPECT_LT(bytes_at(amplitude), 1.05 * small) << amplitude;
}

TEST_F(Takeover, IndicesThatComeToAFieldsPlaceGetNoNoise) {
  learn([] { error_of(by_alltoall, 0); });
  Values indices(std::int64_t{kCount} * size_of());
  for (int i = 0; i < std::ssize(indices); ++i) indices[i] = 3 * (i % kCount);
  Values received(indices.size());
  exchanger.step([&] { by_alltoall(indices.data(), received.data(), MPI_COMM_WORLD); });
  EXPECT_EQ(received, indices);
  exchanger.step([] { EXPECT_GT(error_of(by_alltoall, 1), 0); });
}

TEST_F(Takeover, CallsThatFindNoLaneStayWithMpi) {
  const Values from(size_of(), rank_in());
  Values ranks(from.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  const auto step = [&] {
    for (int call = 0; call <= kLanes; ++call) {
      Values to(from.size());
      MPI_Alltoall(from.data(), 1, MPI_DOUBLE, to.data(), 1, MPI_DOUBLE, MPI_COMM_WORLD);
      ASSERT_EQ(to, ranks);
    }
  };
  exchanger.step(step);
  exchanger.step(step);
  EXPECT_GT(exchanger.uses().size(), kLanes / 2);
}

TEST_F(Takeover, AScriptThatNoLongerFitsIsReplaced) {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  learn([&] { error_of(by_alltoall, 0, other); });
  MPI_Comm_free(&other);
  for (int step = 0; step < 4; ++step) learn([] { EXPECT_EQ(error_of(by_alltoall, 0), 0); });
  const Step in(exchanger);
  EXPECT_GT(error_of(by_alltoall, 0), 0);
}

}  // namespace
}  // namespace sbx::exchange::test
