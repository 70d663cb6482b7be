#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <complex>
#include <vector>

#include "sbx/sbx.h"

namespace {

using testing::HasSubstr;

class CApi : public testing::Test {
 protected:
  static constexpr int side = 16;

  void SetUp() override {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks_);
    sbx_options options = sbx_default_options();
    options.steps = 100;
    options.compress = SBX_COMPRESS_ALWAYS;
    ASSERT_EQ(sbx_run_create(MPI_COMM_WORLD, &options, &run_), SBX_OK) << sbx_error_message();
  }
  void TearDown() override { sbx_run_destroy(run_); }

  /// Uneven blocks with gaps between them, some of them empty.
  template <class T>
  void expect_what_mpi_gives(sbx_type type, MPI_Datatype mpi_type, T unit) {
    std::vector<int> counts(ranks_);
    std::vector<int> offsets(ranks_);
    for (int peer = 0; peer < ranks_; ++peer) {
      counts[peer] = (rank_ + peer) % 3 * 40;
      offsets[peer] = 100 * (ranks_ - 1 - peer);
    }
    std::vector<T> from(100 * ranks_);
    for (std::size_t i = 0; i < from.size(); ++i) from[i] = unit * T(i + 1000 * rank_);
    std::vector<T> got(from.size());
    std::vector<T> expected(from.size());
    MPI_Alltoallv(from.data(), counts.data(), offsets.data(), mpi_type, expected.data(),
                  counts.data(), offsets.data(), mpi_type, MPI_COMM_WORLD);
    sbx_plan* plan = nullptr;
    sbx_check(sbx_plan_alltoallv(run_, type, MPI_COMM_WORLD, counts.data(), offsets.data(),
                                 counts.data(), offsets.data(), 0, &plan));
    sbx_check(sbx_exchange_start(plan, from.data(), got.data()));
    sbx_check(sbx_exchange_finish(plan));
    EXPECT_EQ(got, expected);
  }

  int rank_ = 0;
  int ranks_ = 0;
  sbx_run* run_ = nullptr;
};

TEST_F(CApi, AlltoallvMatchesMpiInEveryType) {
  expect_what_mpi_gives(SBX_FLOAT32, MPI_FLOAT, 1.0F);
  expect_what_mpi_gives(SBX_FLOAT64, MPI_DOUBLE, 1.0);
  expect_what_mpi_gives(SBX_COMPLEX64, MPI_C_FLOAT_COMPLEX, std::complex(1.0F, -2.0F));
  expect_what_mpi_gives(SBX_COMPLEX128, MPI_C_DOUBLE_COMPLEX, std::complex(1.0, -2.0));
}

/// A complex field that goes out and back in each step.
struct RoundTrip {
  sbx_plan* out = nullptr;
  sbx_plan* back = nullptr;
  std::vector<std::complex<double>> field;
  std::vector<std::complex<double>> there;
  int outputs = 0;

  static sbx_status advance(void* context, const double* /*amplitudes*/) {
    auto& trip = *static_cast<RoundTrip*>(context);
    sbx_check(sbx_exchange(trip.out, trip.field.data(), trip.there.data()));
    return sbx_exchange(trip.back, trip.there.data(), trip.field.data());
  }
  static sbx_status energy(void* context, double* share) {
    *share = 0;
    for (const auto value : static_cast<RoundTrip*>(context)->field) *share += std::norm(value);
    return SBX_OK;
  }
};

TEST_F(CApi, TheChecksMakeAComplexRoundTripLossyButClose) {
  const int whole = side * ranks_;
  const sbx_box rows{{side * rank_, 0, 0}, {side, side, whole}};
  const sbx_box columns{{0, 0, side * rank_}, {whole, side, side}};
  std::vector<std::complex<double>> first(side * side * whole);
  for (std::size_t i = 0; i < first.size(); ++i) first[i] = std::polar(1.0, 0.01 * i + rank_);
  RoundTrip trip{.field = first, .there = first};
  sbx_check(sbx_plan_transpose(run_, SBX_COMPLEX128, columns, rows, 0, &trip.out));
  sbx_check(sbx_plan_reverse(run_, trip.out, 0, &trip.back));
  const sbx_field field{"field",
                        SBX_COMPLEX128,
                        trip.field.data(),
                        {whole, side, whole},
                        columns,
                        SBX_NORM_LOSSLESS,
                        0,
                        0,
                        nullptr,
                        0,
                        nullptr};
  sbx_check(sbx_protect_field(run_, &field));
  sbx_solver solver{};
  solver.advance = RoundTrip::advance;
  solver.energy = RoundTrip::energy;
  solver.context = &trip;
  solver.last_step = 20;
  solver.after_step = [](void* context, std::int64_t /*steps_done*/) {
    ++static_cast<RoundTrip*>(context)->outputs;
    return SBX_OK;
  };
  sbx_check(sbx_no_inputs(run_));
  sbx_check(sbx_solve(run_, &solver));
  EXPECT_EQ(trip.outputs, 20);
  EXPECT_EQ(sbx_steps_done(run_), 20);
  EXPECT_EQ(sbx_get_statistics(run_).steps_given_up, 0);
  EXPECT_EQ(sbx_get_statistics(run_).verdict, SBX_TIER_BALANCED);
  EXPECT_STREQ(sbx_verdict_advice(run_), "");
  EXPECT_STREQ(sbx_why_exact(run_), "");
  EXPECT_EQ(sbx_get_statistics(run_).lossy_uses, 2);
  double worst = 0;
  for (std::size_t i = 0; i < first.size(); ++i) {
    worst = std::max(worst, abs(trip.field[i] - first[i]));
  }
  EXPECT_GT(worst, 0);
  EXPECT_LT(worst, 1e-2);
}

TEST_F(CApi, BadArgumentsGiveAStatusAndACause) {
  sbx_plan* plan = nullptr;
  EXPECT_EQ(sbx_exchange(plan, nullptr, nullptr), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("the plan"));

  const std::int64_t shape[3] = {2, 2, 2};
  const std::vector<sbx_box> parts(ranks_, {{1, 0, 0}, {2, 2, 2}});
  EXPECT_EQ(sbx_plan_subarrays(run_, SBX_FLOAT32, MPI_COMM_WORLD, shape, parts.data(), shape,
                               parts.data(), 0, &plan),
            SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("outside its array"));
}

TEST_F(CApi, WithoutAStoreNothingKeptCanBeRecalled) {
  double value = 1;
  const sbx_field field{"value",
                        SBX_FLOAT64,
                        &value,
                        {ranks_, 1, 1},
                        {{rank_, 0, 0}, {1, 1, 1}},
                        SBX_NORM_LOSSLESS,
                        0,
                        0,
                        nullptr,
                        0,
                        nullptr};
  EXPECT_EQ(sbx_keep(run_, &field), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("cannot be kept"));
  EXPECT_EQ(sbx_still_working(run_), SBX_OK);
  EXPECT_EQ(sbx_recall(run_, &field), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("never kept"));
}

TEST_F(CApi, ACallbacksFailureComesOutOfTheChecks) {
  double value = 1;
  sbx_field field{};
  field.name = "value";
  field.type = SBX_FLOAT64;
  field.values = &value;
  field.grid[0] = ranks_;
  field.grid[1] = field.grid[2] = 1;
  field.box = {{rank_, 0, 0}, {1, 1, 1}};
  sbx_plan* plan = nullptr;
  sbx_check(sbx_plan_transpose(run_, SBX_FLOAT64, field.box, field.box, 0, &plan));
  sbx_check(sbx_protect_field(run_, &field));
  sbx_solver failing{};
  failing.advance = [](void*, const double*) { return sbx_exchange_finish(nullptr); };
  failing.energy = [](void*, double*) { return sbx_exchange_finish(nullptr); };
  EXPECT_EQ(sbx_solve(run_, &failing), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("the plan"));
}

/// Two numbers on each rank that change places in every step, by their pointers.
struct Swapping {
  explicit Swapping(int rank, int ranks) : receiver(rank), place{{rank, 0, 0}, {1, 1, 1}} {
    for (auto [name, pointer] : {std::pair{"a", &a}, std::pair{"b", &b}}) {
      fields.push_back({name,
                        SBX_FLOAT64,
                        *pointer,
                        {ranks, 1, 1},
                        place,
                        SBX_NORM_LOSSLESS,
                        0,
                        0,
                        nullptr,
                        0,
                        static_cast<const void*>(pointer)});
    }
    solver.context = this;
    solver.last_step = 5;
    solver.step = [](void* context, std::int64_t) {
      std::swap(of(context).a, of(context).b);
      return SBX_OK;
    };
    solver.energy = [](void* context, double* share) {
      *share = std::norm(std::complex(*of(context).a, *of(context).b));
      return SBX_OK;
    };
    solver.traces = {&receiver, 1, [](void* context, double* samples) {
                       samples[0] = *of(context).a;
                       return SBX_OK;
                     }};
  }
  static Swapping& of(void* context) { return *static_cast<Swapping*>(context); }

  std::int64_t receiver;
  sbx_box place;
  double first = 1;
  double second = 10.0 + static_cast<double>(receiver);
  double* a = &first;
  double* b = &second;
  std::vector<sbx_field> fields;
  sbx_solver solver{};
};

TEST_F(CApi, SolveFollowsSwappedPointersAndKeepsTheTraces) {
  Swapping swapping(rank_, ranks_);
  for (const auto& field : swapping.fields) sbx_check(sbx_protect_field(run_, &field));
  ASSERT_EQ(sbx_solve(run_, &swapping.solver), SBX_OK) << sbx_error_message();
  EXPECT_EQ(*swapping.a, 10 + rank_);
  sbx_trace_table table{};
  sbx_check(sbx_get_traces(run_, 1, -1, 0, &table));
  ASSERT_EQ(table.samples != nullptr, rank_ == 0);
  if (rank_ == 0) {
    EXPECT_THAT(std::vector(table.samples, table.samples + table.steps * table.receivers),
                testing::ElementsAre(11, 12, 1, 1, 11, 12, 1, 1, 11, 12));
  }
  EXPECT_EQ(sbx_get_traces(run_, 2, 2, 0, &table), SBX_BAD_INPUT);
}

TEST_F(CApi, ARunWithNoNoiseHasABearableError) {
  Swapping swapping(rank_, ranks_);
  for (const auto& field : swapping.fields) sbx_check(sbx_protect_field(run_, &field));
  swapping.solver.bearable = [](void*, double* most) { return *most = 0, SBX_OK; };
  ASSERT_EQ(sbx_solve(run_, &swapping.solver), SBX_OK) << sbx_error_message();
  EXPECT_EQ(sbx_get_statistics(run_).steps_given_up, 0);
}

TEST_F(CApi, NoBearableErrorIsNegative) {
  Swapping swapping(rank_, ranks_);
  for (const auto& field : swapping.fields) sbx_check(sbx_protect_field(run_, &field));
  swapping.solver.bearable = [](void*, double* most) { return *most = -1, SBX_OK; };
  EXPECT_EQ(sbx_solve(run_, &swapping.solver), SBX_BAD_INPUT);
}

TEST_F(CApi, AdvanceIsGivenEachStepsAmplitudes) {
  Swapping swapping(rank_, ranks_);
  for (const auto& field : swapping.fields) sbx_check(sbx_protect_field(run_, &field));
  auto& solver = swapping.solver;
  solver.step = nullptr;
  solver.advance = [](void* context, const double* amplitudes) {
    *Swapping::of(context).a += amplitudes[0];
    *Swapping::of(context).b += amplitudes[1];
    return SBX_OK;
  };
  solver.sources = [](void*, std::int64_t steps_done, double* amplitudes) {
    amplitudes[0] = static_cast<double>(steps_done);
    amplitudes[1] = -1;
    return SBX_OK;
  };
  EXPECT_EQ(sbx_solve(run_, &solver), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("source_count"));
  solver.source_count = 2;
  ASSERT_EQ(sbx_solve(run_, &solver), SBX_OK) << sbx_error_message();
  EXPECT_EQ(*swapping.a, 1 + (0 + 1 + 2 + 3 + 4));
  EXPECT_EQ(*swapping.b, 10 + rank_ - 5);
}

TEST_F(CApi, OnlyAProtectedItemOfItsKindIsMarked) {
  Swapping swapping(rank_, ranks_);
  const char* field = swapping.fields[0].name;
  int clock = 0;
  EXPECT_EQ(sbx_set_note(run_, "clock"), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("call sbx_set_note after"));
  sbx_check(sbx_protect_memory(run_, "clock", &clock, sizeof clock));
  sbx_check(sbx_protect_field(run_, swapping.fields.data()));
  EXPECT_EQ(sbx_set_note(run_, field), SBX_BAD_INPUT);
  EXPECT_EQ(sbx_set_in_space(run_, "clock"), SBX_BAD_INPUT);
  EXPECT_EQ(sbx_set_note(run_, "clock"), SBX_OK);
  EXPECT_EQ(sbx_set_in_space(run_, field), SBX_OK);
  sbx_check(sbx_protect_field(run_, &swapping.fields[1]));
  sbx_check(sbx_solve(run_, &swapping.solver));
  EXPECT_EQ(sbx_set_in_space(run_, field), SBX_BAD_INPUT);
}

TEST_F(CApi, MistakesInTheLinesOfABodyAreNamed) {
  const float c = 1;
  EXPECT_EQ(sbx_input(run_, "c", nullptr, 4), SBX_BAD_INPUT);
  EXPECT_EQ(sbx_input(run_, "c", &c, SIZE_MAX), SBX_BAD_INPUT);
  EXPECT_EQ(sbx_follow_input(run_, "c", nullptr, 4), SBX_BAD_INPUT);
  EXPECT_EQ(sbx_input(run_, "empty", nullptr, 0), SBX_OK);
  EXPECT_EQ(sbx_no_inputs(nullptr), SBX_BAD_INPUT);
}

TEST_F(CApi, MistakesInASolverAreNamed) {
  Swapping swapping(rank_, ranks_);
  auto field = swapping.fields[0];
  field.follow = field.values;
  EXPECT_EQ(sbx_protect_field(run_, &field), SBX_BAD_INPUT);
  EXPECT_THAT(sbx_error_message(), HasSubstr("address of a pointer"));

  for (const auto& right : swapping.fields) sbx_check(sbx_protect_field(run_, &right));
  swapping.solver.step = [](void*, std::int64_t) { return SBX_HALTED; };
  EXPECT_EQ(sbx_solve(run_, &swapping.solver), SBX_HALTED);
  EXPECT_THAT(sbx_error_message(), HasSubstr("the solver's step returned 70"));
}

}  // namespace
