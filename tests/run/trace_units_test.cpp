// A trace keeps its own limit in whatever units it is read.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <csignal>
#include <vector>

#include "pond.hpp"

namespace sbx::test {
namespace {

constexpr std::int64_t kSide = 96;
constexpr std::int64_t kSteps = 90;
constexpr std::int64_t kReceivers = 16;

/// The first receiver is at the source. The wave has only begun to reach the last, which read `v`
/// or `u` in `unit`.
class Spread : public Pond<double> {
 public:
  Spread(const Options& options, double unit, bool reads_speed)
      : Pond(options, kSide), pulse_(bump(20, 12) - bump(20, 8)) {
    solver.sources = [](std::int64_t n) { return std::vector{ricker(n, 25, 6)}; };
    solver.advance = [this](auto amplitudes) {
      v += amplitudes[0] * pulse_;
      swing();
    };
    if (world_rank() != 0) return;
    for (std::int64_t i = 0; i < kReceivers; ++i) solver.traces.receivers.push_back(i);
    solver.traces.sample = [=, this](std::span<double> row) {
      row[0] = u[20 * kSide + 12];
      for (std::size_t i = 1; i < row.size(); ++i)
        row[i] = unit * (reads_speed ? v : u)[20 * kSide + 36 + i];
    };
  }

 private:
  Values pulse_;
};

/// Of the traces that would be over 1e-3 of the first in its units. It is 0 but on rank 0.
double worst_error(Spread& lossy, Spread& exact, double unit) {
  const auto ours = lossy.run.traces().samples;
  const auto theirs = exact.run.traces().samples;
  std::array<double, kReceivers> errors{};
  std::array<double, kReceivers> squares{};
  for (std::size_t i = 0; i < ours.size(); ++i) {
    errors.at(i % kReceivers) += std::pow(ours[i] - theirs[i], 2);
    squares.at(i % kReceivers) += std::pow(theirs[i], 2);
  }
  double worst = 0;
  for (std::size_t i = 1; i < kReceivers; ++i) {
    if (squares.at(i) > 1e-6 * unit * unit * squares[0])
      worst = std::max(worst, std::sqrt(errors.at(i) / squares.at(i)));
  }
  return worst;
}

TEST(TraceUnits, DoNotMakeATraceFaint) {
  for (const bool reads_speed : {false, true}) {
    for (const double unit : {1.0, 1 / 1.5e6, 1e-30}) {
      Spread exact(exact_for(kSteps), unit, reads_speed);
      exact.solve();
      Spread lossy(lossy_for(kSteps), unit, reads_speed);
      const Statistics statistics = lossy.solve();
      EXPECT_GT(statistics.lossy_uses, 0) << statistics.why_exact;
      EXPECT_EQ(statistics.steps_given_up, kSteps) << unit;
      EXPECT_LT(worst_error(lossy, exact, unit), 1e-2) << unit;
    }
  }
}

// The units take 122 steps. The first start is stopped in the audit that follows them.
TEST(TraceUnits, AreNotMeasuredAgainByARestartInTheAudit) {
  constexpr double kUnit = 1e-6;
  const Folder folder;
  // Returns the steps from the last real one to the second pass, or to a stop.
  const auto steps_of_audit = [](Spread& spread, std::int64_t stop) {
    bool is_at_end = false;
    bool has_ended = false;
    std::int64_t steps = 0;
    spread.solver.before_steps = spread.solver.after_step = [&](std::int64_t done) {
      has_ended |= is_at_end;
      is_at_end = done == kSteps && !has_ended;
    };
    spread.solver.advance = [&, own = spread.solver.advance](auto amplitudes) {
      own(amplitudes);
      if (is_at_end && ++steps == stop) std::raise(SIGUSR1);
    };
    try {
      EXPECT_EQ(spread.solve().steps_given_up, kSteps);
    } catch (const Error& error) {
      EXPECT_EQ(error.exit(), Exit::run_again) << error.what();
    }
    return steps;
  };
  {
    Spread first(lossy_for(kSteps, &folder), kUnit, true);
    EXPECT_GT(steps_of_audit(first, 135), 135);
  }
  Spread next(lossy_for(kSteps, &folder), kUnit, true);
  EXPECT_LT(steps_of_audit(next, -1), 122);
  Spread exact(exact_for(kSteps), kUnit, true);
  exact.solve();
  EXPECT_LT(worst_error(next, exact, kUnit), 1e-2);
}

// The step works that array out, so it has no energy to say how large it is.
TEST(TraceUnits, OfAnotherReceiversArrayTakeNoLimitAway) {
  for (const double unit : {1e3, 1e9}) {
    const auto add_hydrophone = [=](Spread& spread, Spread::Values& pressure) {
      pressure.resize(spread.u.size());
      spread.protect("pressure", pressure);
      spread.solver.advance = [&, unit, own = spread.solver.advance](auto amplitudes) {
        own(amplitudes);
        pressure = unit * spread.u;
      };
      if (world_rank() != 0) return;
      spread.solver.traces.sample = [&, own = spread.solver.traces.sample](std::span<double> row) {
        own(row);
        row[0] = pressure[20 * kSide + 12];
      };
    };
    std::array<Spread::Values, 2> pressures;
    Spread exact(exact_for(kSteps), 1, false);
    add_hydrophone(exact, pressures[0]);
    exact.solve();
    Spread lossy(lossy_for(kSteps), 1, false);
    add_hydrophone(lossy, pressures[1]);
    EXPECT_GT(lossy.solve().lossy_uses, 0);
    EXPECT_LT(worst_error(lossy, exact, 1 / unit), 1e-2) << unit;
  }
}

TEST(TraceUnits, DifferWithinOneArrayOfOutputAndMayBeThoseOfASource) {
  for (const double of_source : {0.0, 1e12}) {
    const auto write_outputs = [=](Spread& spread, Spread::Values& outputs) {
      outputs.resize(spread.u.size());
      spread.protect("outputs", outputs);
      const std::span row(&outputs[0], kReceivers);
      spread.solver.advance = [=, own = spread.solver.advance,
                               sample = spread.solver.traces.sample](auto amplitudes) {
        own(amplitudes);
        if (!sample) return;
        sample(row);
        row[0] = 1e6 * row[0] + of_source * amplitudes[0];
      };
      if (world_rank() != 0) return;
      spread.solver.traces.sample = [=](std::span<double> to) {
        std::ranges::copy(row, to.begin());
      };
    };
    std::array<Spread::Values, 2> outputs;
    Spread exact(exact_for(kSteps), 1, false);
    write_outputs(exact, outputs[0]);
    exact.solve();
    Spread lossy(lossy_for(kSteps), 1, false);
    write_outputs(lossy, outputs[1]);
    EXPECT_GT(lossy.solve().lossy_uses, 0);
    EXPECT_LT(worst_error(lossy, exact, 1 / (1e6 + of_source)), 1e-2) << of_source;
  }
}

// A slow layer has nearly all of the speed's mean weight in the energy, as air has of a pressure's.
TEST(TraceUnits, DoNotComeFromALayerFarAway) {
  const auto add_layer = [](Spread& spread) {
    spread.c2 = spread.sheet.fill([](double /*x*/, double z) { return z >= 88 ? 2e-7 : 0.2; });
    if (world_rank() != 0) return;
    spread.solver.traces.sample = [&, own = spread.solver.traces.sample](std::span<double> row) {
      own(row);
      row[0] = 1e6 * spread.v[20 * kSide + 12];
    };
  };
  Spread exact(exact_for(kSteps), 1, false);
  add_layer(exact);
  exact.solve();
  Spread lossy(lossy_for(kSteps), 1, false);
  add_layer(lossy);
  EXPECT_GT(lossy.solve().lossy_uses, 0);
  constexpr double kRadiansAStep = 1.0 / 3;
  EXPECT_LT(worst_error(lossy, exact, 1e-6 / kRadiansAStep), 1e-2);
}

}  // namespace
}  // namespace sbx::test
