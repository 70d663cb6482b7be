// Lossy steps in which the ranks of a machine act as one block.
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "checkpoint/test_steps.hpp"
#include "comm/threads.hpp"
#include "reference.hpp"
#include "run/access.hpp"
#include "settings.hpp"
#include "spectral/fft/star/balance.hpp"

// If set, the kernel attaches no window to this process. MPI asks for no place.
static bool is_refused = false;

extern "C" void* shmat(int id, const void* place, int flags) noexcept {
  // NOLINTNEXTLINE(*-vararg, performance-no-int-to-ptr)
  return reinterpret_cast<void*>(
      syscall(SYS_shmat, is_refused && place != nullptr ? -1 : id, place, flags));
}

namespace sbx::test {
namespace {

constexpr Index3 kGrid{60, 44, 80};
constexpr std::array kSpacing{2.0, 3.0, 1.5};
const Options lossy{.steps = 1'000'000, .compress = Compress::always};

/// Of the eight ranks.
using Machines = std::array<int, 8>;
constexpr Machines kPairsAlongX{0, 1, 0, 1, 2, 3, 2, 3};
constexpr Machines kSquares{0, 0, 0, 0, 1, 1, 1, 1};
constexpr Machines kUnequal{0, 0, 1, 1, 1, 1, 2, 2};
constexpr Machines kApart{0, 1, 2, 3, 4, 5, 6, 7};
constexpr Machines kNoMesh{0, 0, 0, 1, 1, 1, 2, 2};

Variable on(const Machines& machines) {
  return {"SBX_MACHINE", std::to_string(machines.at(world_rank()))};
}

/// An uneven mesh of 4 x 2.
Box own_box() {
  constexpr std::array kRows{0, 9, 24, 43, 60};
  constexpr std::array kColumns{0, 27, 44};
  const auto [x, y] = std::div(world_rank(), 2);
  return {{kRows.at(x), kColumns.at(y), 0},
          {kRows.at(x + 1) - kRows.at(x), kColumns.at(y + 1) - kColumns.at(y), kGrid[2]}};
}

/// An operator whose steps go by the star, with noise too faint to matter.
class Stepper {
 public:
  Stepper(Run& run, Fft<double>& fft, const Box& box, const std::vector<FftTerm>& terms)
      : exchanger_(run::exchanger_of(run)),
        box_(box),
        in_(random_inputs<double>(terms, kGrid)),
        expected_(reference(terms, in_, kGrid, kSpacing)),
        operator_(fft.plan(terms)) {
    step();
    for (const auto use : exchanger_.uses()) exchanger_.set_test_noise(use, std::array{1e-14});
  }

  void apply_and_compare() {
    std::vector<std::vector<double>> out(expected_.size());
    const auto collect = [&](std::int64_t first, std::span<const std::span<double>> results) {
      EXPECT_FALSE(comm::Threads::is_helper());
      EXPECT_EQ(first, std::ssize(out[0]));
      for (std::size_t i = 0; i < out.size(); ++i)
        out[i].insert(out[i].end(), results[i].begin(), results[i].end());
    };
    if (++uses_ % 2 == 0) {
      const auto field = part_of<double>(in_[0], kGrid, box_);
      operator_.apply({field}, collect);
    } else {
      out = apply<double>(operator_, in_, expected_.size(), kGrid, box_);
    }
    for (std::size_t i = 0; i < out.size(); ++i) {
      // With no sum over the ranks, which would keep them in step.
      const auto answer = part_of<double>(expected_[i], kGrid, box_);
      EXPECT_TRUE(std::ranges::equal(out[i], answer,
                                     [](double a, double b) { return std::abs(a - b) < 1e-8; }));
    }
  }
  void step() {
    exchanger_.step([this] { apply_and_compare(); });
  }
  /// In a local test step from rest.
  void apply_with_values_on(int rank) {
    std::vector<double> field(volume(box_.extent), world_rank() == rank ? 1 : 0);
    exchanger_.expect_zeros(
        [&] { exchanger_.locally(100, 0, [&] { operator_.apply(field, field); }); });
  }
  double bytes_of_a_step() {
    exchanger_.take_traffic();
    step();
    return sum(static_cast<double>(exchanger_.take_traffic().bytes_sent));
  }

 private:
  exchange::Exchanger& exchanger_;
  Box box_;
  std::vector<Whole> in_;
  std::vector<Whole> expected_;
  Operator<double> operator_;
  int uses_ = 0;
};

double bytes_of_a_laplacian(const Box& box) {
  Run run(MPI_COMM_WORLD, lossy);
  Fft<double> fft(run, {kGrid, kSpacing, box});
  return Stepper(run, fft, box, symbols::laplacian()).bytes_of_a_step();
}

TEST(Blocks, ServeSeveralOperatorsAndExactUsesInTurn) {
  const Variable threads("OMP_NUM_THREADS", "3");  // Where there are more cores than ranks.
  for (const Machines& machines : {kPairsAlongX, kSquares, kUnequal, kNoMesh, kApart}) {
    for (const int count : {1, 2, 4}) {
      SCOPED_TRACE(fmt::format("machines {} with {} cores", machines, count));
      const auto machine = on(machines);
      const Cores cores(count);
      sbx::Run run(MPI_COMM_WORLD, lossy);
      Fft<double> fft(run, {kGrid, kSpacing, own_box()});
      Stepper laplacian(run, fft, own_box(), symbols::laplacian());
      laplacian.step();
      Stepper gradient(run, fft, own_box(), symbols::gradient(0.5, 0.8));
      laplacian.step();
      gradient.step();
      laplacian.apply_and_compare();
      gradient.step();
      laplacian.step();
    }
  }
}

TEST(Blocks, GoOnAfterOnlySomeOfTheirRanksHaveSkippedAnOperator) {
  const auto machine = on(kSquares);
  sbx::Run run(MPI_COMM_WORLD, lossy);
  Fft<double> fft(run, {kGrid, kSpacing, own_box()});
  Stepper laplacian(run, fft, own_box(), symbols::laplacian());
  for (const int rank : {0, 3, 6}) {
    laplacian.step();
    laplacian.apply_with_values_on(rank);
    laplacian.step();
  }
}

/// The row of the mesh whose blocks say that they are slow.
int slow_row = 0;

TEST(Blocks, PassTheirHubsWorkOnIfTheyAreSlowButNotInTestSteps) {
  constexpr Index3 kDeep{48, 24, 288};
  const int x = world_rank() / 2;
  const Box box{{12 * x, 12 * (world_rank() % 2), 0}, {12, 12, kDeep[2]}};
  const Variable direct("SBX_COMBINE", "0");
  spectral::star::change_timing_in_test = [](spectral::star::Timing& timing) {
    timing = {world_rank() / 2 == slow_row ? 2.0 : 1.0, 2};
  };
  for (const auto& job : {std::pair(kApart, symbols::laplacian()),
                          {{0, 0, 1, 1, 2, 2, 3, 3}, symbols::gradient(0.5, 0.8)}}) {
    const auto machine = on(job.first);
    const auto& terms = job.second;
    const auto in = random_inputs<double>(terms, kDeep);
    const auto expected = reference(terms, in, kDeep, kSpacing);
    sbx::Run run(MPI_COMM_WORLD,
                 {.steps = 1'000'000, .compress = Compress::always, .time_budget_s = HUGE_VAL});
    auto op = Fft<double>(run, {kDeep, kSpacing, box}).plan(terms);
    auto& exchanger = run::exchanger_of(run);
    std::vector<std::vector<double>> out;
    const auto step = [&] {
      exchanger.step([&] { out = apply<double>(op, in, expected.size(), kDeep, box); });
    };
    const auto test_step = [&] {
      const checkpoint::TestSteps testing(run::checkpointer_of(run).kept());
      exchanger.take_traffic();
      exchanger.aside([&] { exchanger.by_lossy_routes(step); });
      return std::pair(out, exchanger.take_traffic().bytes_sent);
    };
    // A hub that has shed its work sends no answers.
    const auto bytes_of_the_rest = [&] {
      for (int n = 0; n < 14; ++n) {
        exchanger.take_traffic();
        step();
        EXPECT_LT(error_of(out.back(), part_of<Exact>(expected.back(), kDeep, box)), 1e-5);
      }
      return sum(x == slow_row ? static_cast<double>(exchanger.take_traffic().bytes_sent) : 0);
    };
    step();
    const auto even = test_step();
    step();
    // The first leg back stays lossless, so its answers are most of the bytes.
    const auto first_leg = std::ranges::min(exchanger.uses()).plan;
    for (const auto use : exchanger.uses()) {
      if (use.plan != first_leg + 1) exchanger.set_noise(use, std::array{codec::Noise{1e-7}});
    }
    exchanger.cap_bounds(2e-4);
    slow_row = 1;
    for (int n = 0; n < 11; ++n) step();
    exchanger.take_traffic();
    step();
    const double at_first =
        sum(x == slow_row ? static_cast<double>(exchanger.take_traffic().bytes_sent) : 0);
    EXPECT_LT(bytes_of_the_rest(), 0.9 * at_first);
    EXPECT_EQ(test_step(), even);
    slow_row = 3;
    bytes_of_the_rest();
    EXPECT_LT(bytes_of_the_rest(), 0.9 * at_first);
    EXPECT_EQ(test_step(), even);
    // One of these comes straight after a move from one deal by speed to another.
    slow_row = 0;
    for (int n = 0; n < 26; ++n) {
      step();
      EXPECT_EQ(test_step(), even);
    }
  }
  spectral::star::change_timing_in_test = nullptr;
}

TEST(Blocks, SendWhatOneRankOnEachMachineWould) {
  const auto machine = on(kSquares);
  const Cores cores(1);
  const std::array<Box, 2> halves{{{{}, {24, 44, 80}}, {{24, 0, 0}, {36, 44, 80}}}};
  EXPECT_EQ(bytes_of_a_laplacian(own_box()),
            bytes_of_a_laplacian(world_rank() % 4 == 0 ? halves.at(world_rank() / 4) : Box{}));
}

TEST(Blocks, LetRanksWithNoBoxSleepToo) {
  const auto machine = on({0, 0, 0, 1, 1, 1, 1, 2});
  const Cores cores(1);
  constexpr std::array kSlabs{0, -1, 1, -1, 2, 3, -1, -1};
  const std::int64_t slab = kSlabs.at(world_rank());
  EXPECT_GT(bytes_of_a_laplacian(slab < 0 ? Box{} : Box{{15 * slab, 0, 0}, {15, 44, 80}}), 0);
}

TEST(Blocks, StayApartIfOneMachineHasNoSharedMemory) {
  const auto machine = on(kPairsAlongX);
  const double joined = bytes_of_a_laplacian(own_box());
  for (const int rank : {5, 7}) {
    sbx::Run run(MPI_COMM_WORLD, lossy);
    Fft<double> fft(run, {kGrid, kSpacing, own_box()});
    is_refused = world_rank() == rank;
    EXPECT_GT(Stepper(run, fft, own_box(), symbols::laplacian()).bytes_of_a_step(), 1.05 * joined);
    is_refused = false;
  }
}

TEST(Blocks, NeedNoRoomInAnyFile) {
  const auto machine = on(kSquares);
  const double joined = bytes_of_a_laplacian(own_box());
  sbx::Run run(MPI_COMM_WORLD, lossy);
  Fft<double> fft(run, {kGrid, kSpacing, own_box()});
  rlimit old{};
  getrlimit(RLIMIT_FSIZE, &old);
  const rlimit small{100'000, old.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  EXPECT_EQ(Stepper(run, fft, own_box(), symbols::laplacian()).bytes_of_a_step(), joined);
  setrlimit(RLIMIT_FSIZE, &old);
}

int mapped_segments() {
  int count = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);)
    count += line.find("/SYSV") != std::string::npos ? 1 : 0;
  return count;
}

TEST(Blocks, GiveTheirMemoryBack) {
  const auto machine = on(kSquares);
  bytes_of_a_laplacian(own_box());  // MPI may map segments of its own.
  const int before = mapped_segments();
  {
    sbx::Run run(MPI_COMM_WORLD, lossy);
    Fft<double> fft(run, {kGrid, kSpacing, own_box()});
    const Stepper stepper(run, fft, own_box(), symbols::laplacian());
    EXPECT_GT(mapped_segments(), before);
  }
  EXPECT_EQ(mapped_segments(), before);
}

}  // namespace
}  // namespace sbx::test
