// Noise and bias must cost what the ledger books, whatever the order of uses, the start or the
// field.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <numbers>

#include "membrane.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr double kTolerance = 1e-3;

/// Two fields under leapfrog: u_tt = C (A u0, B u1), with symbols A and B and a symmetric matrix C.
struct Medium {
  Index3 grid{24, 24, 12};
  std::int64_t steps = 300;
  double tolerance = kTolerance;
  std::vector<std::vector<FftTerm>> symbols{
      sbx::symbols::laplacian()};                     ///< A, and B if that differs.
  std::array<double, 3> stiffness{0.05, 0.02, 0.04};  ///< C00, C01 and C11.
  int waves = 3;                                      ///< Along x, at the start.
  int waves_across = 1;
  double unit =
      1;  ///< Of the first field on its way through the FFT. A power of two changes no bit.
  /// Such a step first takes one more FFT, which changes no state.
  std::int64_t snapshot_every = 0;
  /// From the first of these steps to before the second, that `unit` is 1.
  std::array<std::int64_t, 2> unscaled{};
  bool takes_turns = false;  ///< In odd steps, the second field goes first.
  double damping = 0;
  bool elliptic_node = false;  ///< One node has a singular C, and no damping.
  bool derivatives = false;    ///< Both symbols are Laplacians, by edge modes.
  bool swept = true;
};

template <class T>
class Waves {
 public:
  Waves(const Options& options, Medium medium)
      : run(MPI_COMM_WORLD, options), medium_(std::move(medium)) {
    int ranks = 0;
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const auto [nx, ny, nz] = medium_.grid;
    const Box box{{nx / ranks * world_rank(), 0, 0}, {nx / ranks, ny, nz}};
    const Domain domain{medium_.grid, {1, 1, 1}, box};
    if (medium_.derivatives) {
      laplacian_.emplace(run, domain, laplacian(), Method::edges);
    } else {
      fft_.emplace(run, domain);
      for (const auto& terms : medium_.symbols) operators_.push_back(fft_->plan(terms));
    }
    for (auto& array : state_) array.resize(volume(box.extent));
    for (auto& array : force_) array.resize(volume(box.extent));
    for (std::int64_t i = 0; i < volume(box.extent); ++i) {
      const auto turns = [](std::int64_t at, std::int64_t n) {
        return static_cast<double>(at) / static_cast<double>(n);
      };
      const double phase = medium_.waves * turns(box.origin[0] + i / (ny * nz), nx) +
                           medium_.waves_across * turns(i % nz, nz);
      const double wave = std::cos(2 * std::numbers::pi * phase + 0.3);
      state_[0][i] = static_cast<T>(wave * medium_.stiffness[0] * 20);
      state_[1][i] = static_cast<T>(wave * medium_.stiffness[1] * 20);
    }
    for (std::size_t i = 0; i < state_.size(); ++i) {
      run.protect(Field<T>{.name = std::array{"p", "q", "dp", "dq"}.at(i),
                           .values = state_.at(i),
                           .grid = domain.grid,
                           .box = box});
    }
  }

  void run_to(std::int64_t last) {
    run.solve({.step = [this](std::int64_t n) { step(n); },
               .energy = [this] { return energy(); },
               .last_step = last});
  }

  /// The energy is conserved, so the last is the peak.
  double error_against(Waves& exact) {
    std::array sums{exact.energy(), 0.0};
    for (std::size_t i = 0; i < state_.size(); ++i)
      std::ranges::transform(state_.at(i), exact.state_.at(i), exact.state_.at(i).begin(),
                             std::minus{});
    sums[1] = exact.energy();
    MPI_Allreduce(MPI_IN_PLACE, sums.data(), 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return std::sqrt(std::abs(sums[1] / sums[0]));
  }

  Run run;

 private:
  [[nodiscard]] bool is_elliptic(std::size_t node) const {
    return medium_.elliptic_node && node == 100 && world_rank() == 0;
  }

  [[nodiscard]] std::array<double, 3> stiffness(std::size_t node) const {
    const auto [a, b, c] = medium_.stiffness;
    return {a, is_elliptic(node) ? std::sqrt(a * c) : b, c};
  }

  /// The first field goes through the operator in `unit`, and then the second in units of 1.
  void find_forces(double unit, bool is_reversed = false) {
    if (is_reversed) apply(1, state_[1]);
    auto scaled = state_[0];
    for (T& value : scaled) value *= static_cast<T>(unit);
    apply(0, scaled);
    for (T& value : force_[0]) value /= static_cast<T>(unit);
    if (!is_reversed) apply(1, state_[1]);
  }

  void apply(std::size_t field, std::span<const T> values) {
    const std::span<T> force = force_.at(field);
    if (laplacian_) return laplacian_->apply(std::array{values}, std::array{force});
    operators_.at(field % operators_.size()).apply(values, force);
  }

  void step(std::int64_t n) {
    if (medium_.snapshot_every > 0 && n % medium_.snapshot_every == 0) apply(0, state_[0]);
    const bool is_scaled = n < medium_.unscaled[0] || n >= medium_.unscaled[1];
    find_forces(is_scaled ? medium_.unit : 1, medium_.takes_turns && n % 2 == 1);
    auto& [p, q, dp, dq] = state_;
    for (std::size_t i = 0; i < p.size(); ++i) {
      const auto [a, b, c] = stiffness(i);
      const auto kept = static_cast<T>(is_elliptic(i) ? 1 : 1 - medium_.damping);
      dp[i] *= kept;
      dq[i] *= kept;
      dp[i] += static_cast<T>(a * force_[0][i] + b * force_[1][i]);
      dq[i] += static_cast<T>(b * force_[0][i] + c * force_[1][i]);
      p[i] += dp[i];
      q[i] += dq[i];
    }
  }

  /// The kinetic part has the inverse of C, or its pseudo-inverse.
  double energy() {
    find_forces(1);
    const auto& [p, q, dp, dq] = state_;
    double sum = 0;
    for (std::size_t i = 0; i < p.size(); ++i) {
      const auto [a, b, c] = stiffness(i);
      const double determinant = a * c - b * b;
      const double x = dp[i];
      const double y = dq[i];
      sum += determinant > 1e-9 ? (c * x * x - 2 * b * x * y + a * y * y) / determinant
                                : (a * x * x + 2 * b * x * y + c * y * y) / (a + c) / (a + c);
      sum -= (p[i] - x) * force_[0][i] + (q[i] - y) * force_[1][i];
    }
    return sum;
  }

  Medium medium_;
  std::optional<Fft<T>> fft_;
  std::vector<Operator<T>> operators_;
  std::optional<Derivatives<T>> laplacian_;
  std::array<std::vector<T>, 4> state_;
  std::array<std::vector<T>, 2> force_;
};

struct Outcome {
  double error = 0;
  Statistics statistics;
};

/// If there is an `earlier` medium, that runs first, up to step 100.
template <class T = double>
Outcome outcome_of(const Medium& medium, const std::optional<Medium>& earlier = {}) {
  const Folder folder;
  Options options{.tolerance = medium.tolerance,
                  .steps = medium.steps,
                  .compress = Compress::always,
                  .progress = nullptr};
  options.validated = !medium.swept;
  if (earlier) {
    options.checkpoint.folder = folder.path;
    options.checkpoint.fingerprint = "waves";
    Waves<T>(saving_at(100, options), *earlier).run_to(101);
    folder.lose_the_result();
  }
  Waves<T> lossy(options, medium);
  lossy.run_to(medium.steps);
  Waves<T> exact({.compress = Compress::off, .progress = nullptr}, medium);
  exact.run_to(medium.steps);
  return {lossy.error_against(exact), lossy.run.statistics()};
}

void expect_right(const Outcome& outcome) {
  EXPECT_LT(outcome.error, kTolerance);
  EXPECT_LE(outcome.error, 1.05 * outcome.statistics.error_estimate);
}

void expect_lossy_and_right(const Outcome& outcome) {
  expect_right(outcome);
  EXPECT_EQ(outcome.statistics.why_exact, "");
  EXPECT_EQ(outcome.statistics.steps_given_up, 0);
}

TEST(Pricing, ChargesANewOrderOfUsesInTheFirstStepAfterAStart) {
  for (const std::int64_t steps : {300, 1200}) {
    const Medium harmless{.steps = steps, .snapshot_every = 100, .swept = false};
    expect_lossy_and_right(outcome_of(harmless, harmless));
    const Medium ruinous{.steps = steps, .unit = 0x1p-20, .snapshot_every = 100, .swept = false};
    const auto outcome = outcome_of(ruinous, ruinous);
    expect_right(outcome);
    EXPECT_GT(outcome.statistics.steps_given_up, 100);
  }
}

TEST(Pricing, PricesAnOrderAheadIfATestStepHasIt) {
  for (const std::int64_t every : {50, 140})
    expect_lossy_and_right(outcome_of({.unit = 0x1p-20, .snapshot_every = every}));
  for (const double unit : {1.0, 0x1p-20}) {
    const Medium resumed{.unit = unit, .snapshot_every = 100};
    expect_lossy_and_right(outcome_of(resumed, resumed));
  }
}

TEST(Pricing, CoversStepsThatSendOtherDataByTheSameUses) {
  expect_lossy_and_right(outcome_of({.unit = 32, .unscaled = {70, 140}}));
  expect_lossy_and_right(outcome_of({.unit = 8, .takes_turns = true}));
}

TEST(Pricing, CoversThemInAValidatedRunToo) {
  expect_lossy_and_right(outcome_of({.unit = 32, .unscaled = {70, 140}, .swept = false}));
  expect_lossy_and_right(outcome_of({.unit = 8, .takes_turns = true, .swept = false}));
}

TEST(Pricing, ChecksTheStoredPricesAtEachStart) {
  // On thinner blocks the cap, and not the price, sets the noise.
  constexpr Index3 kGrid{48, 24, 12};
  const double unbroken = outcome_of({.grid = kGrid}).error;
  EXPECT_GT(unbroken, 0.3 * kTolerance);
  for (const double unit : {1.0, 2.0, 8.0, 0x1p-10, 0x1p40}) {
    const auto outcome = outcome_of({.grid = kGrid}, Medium{.grid = kGrid, .unit = unit});
    expect_lossy_and_right(outcome);
    EXPECT_GT(outcome.error, 0.8 * unbroken);
  }
}

Medium plate(int power, int waves) {
  const double stiffness = 2 / std::pow(3 * std::numbers::pi * std::numbers::pi, power / 2);
  const auto radial = [=](double k) { return std::pow(k, power); };
  return {.grid = {384, 12, 4},
          .steps = 1000,
          .symbols = {{{.symbol = {.scale = -1, .radial = radial}}}},
          .stiffness = {stiffness, 0, stiffness},
          .waves = waves,
          .waves_across = 0};
}

TEST(Pricing, PricesTheCutOfTheEdgeModesOnTheRealField) {
  expect_lossy_and_right(outcome_of(plate(2, 1)));
  expect_lossy_and_right(outcome_of<float>(plate(2, 4)));
  expect_lossy_and_right(outcome_of(plate(4, 16)));
  expect_right(outcome_of<float>(plate(4, 32)));
  for (const int power : {4, 6}) {
    const auto smoothest = outcome_of(plate(power, 1));
    expect_right(smoothest);
    EXPECT_THAT(smoothest.statistics.why_exact, HasSubstr("too smooth"));
  }
}

TEST(Pricing, PricesTheCutOfADerivativeOnTheRealField) {
  Medium medium = plate(2, 1);
  medium.derivatives = true;
  expect_lossy_and_right(outcome_of(medium));
  medium.waves = 32;
  expect_lossy_and_right(outcome_of<float>(medium));
}

Medium anisotropic(double a, double b, double c) {
  return {
      .steps = 1500,
      .symbols = {{{.symbol = {.derivative = {2, 0, 0}}}, {.symbol = {.derivative = {0, 2, 0}}}},
                  {{.symbol = {.derivative = {0, 0, 2}}}}},
      .stiffness = {a, b, c}};
}

TEST(Pricing, FollowsRoundOffIntoAModeWithNoEnergy) {
  const Medium elliptic = anisotropic(0.05, std::sqrt(0.05 * 0.04), 0.04);
  const auto in_float = outcome_of<float>(elliptic);
  expect_right(in_float);
  EXPECT_THAT(in_float.statistics.why_exact, HasSubstr("round-off"));
  EXPECT_EQ(in_float.statistics.steps_given_up, 0);
  expect_lossy_and_right(outcome_of(elliptic));
}

// The losses hide that growth from the test at the start. A spring at each node keeps the whole
// field from giving way.
TEST(Pricing, FindsRoundOffThatGrowsAtOneNode) {
  auto pinned = symbols::laplacian();
  pinned.push_back({.symbol = {.scale = -1}});
  Medium medium{.steps = 3000, .tolerance = 1e-4, .symbols = {pinned}, .damping = 1e-3};
  EXPECT_EQ(outcome_of<float>(medium).statistics.why_exact, "");
  medium.elliptic_node = true;
  EXPECT_EQ(outcome_of<float>(medium).error, 0);
}

// Both fields get the same bits, so none of their round-off is in the mode with no energy.
TEST(Pricing, LeavesWaterLossy) {
  expect_lossy_and_right(outcome_of<float>(anisotropic(0.05, 0.05, 0.05)));
}

}  // namespace
}  // namespace sbx::test
