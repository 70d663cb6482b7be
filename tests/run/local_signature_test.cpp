// Saves and resumes compare the solver by local steps, and miss no edit that a real step shows.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <string>
#include <tuple>

#include "dice.hpp"
#include "job_starts.hpp"
#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kSteps = 400;
constexpr std::int64_t kSide = 48;

/// Waves with a weak pull from their own potential, which solves Poisson's equation along x.
class Plasma : public Pond<float> {
 public:
  /// The potential crosses the network in this `unit`.
  explicit Plasma(const Options& options, float unit = 1)
      : Pond(options, kSide), pull(1e-4F, u.size()), keep(1.0F, u.size()), unit_(unit) {
    for (std::int64_t x = 0; x < kSide; ++x) {
      const double share = static_cast<double>(x) / kSide;
      green_.taps.push_back(unit * kSide * (1.0 / 12 - share * (1 - share) / 2));
    }
    u = swell();
    solver.sources = [this](std::int64_t n) { return std::vector{ricker(n, onset, 8)}; };
    solver.advance = [this](auto amplitudes) { advance(amplitudes[0]); };
    solver.before_steps = [this](std::int64_t done) {
      first_step = done;
      real_calls_at_start = real_calls;
    };
  }

  void give_as_step() {
    solver.sources = nullptr;
    solver.advance = nullptr;
    solver.step = [this](std::int64_t n) { advance(ricker(n, onset, 8)); };
  }

  /// Ends the run for now, or by an exception. Returns the message of any error.
  std::string run_to(std::int64_t last, const std::function<void(std::int64_t)>& body = {}) {
    solver.after_step = [=, this](std::int64_t done) {
      if (body) body(done);
      if (done == last && last < kSteps) run.end_here(Ending::for_now);
    };
    try {
      solve();
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  }

  Values pull;
  Values keep;
  double onset = 40;
  double source_x = 20;
  float yield = HUGE_VALF;  ///< No speed passes it.
  /// An edit that no local step can show: it acts only where the exchanges were real.
  float hidden_factor = 1;
  /// The first call scales the pull for good, by a factor that only a real exchange makes 1.
  bool is_lazy = false;
  bool skips_rest = false;  ///< That call is the first whose state is not at rest.
  std::int64_t first_step = -1;
  std::int64_t real_calls = 0;  ///< Whose exchanges carried values other than 0.
  std::int64_t real_calls_at_start = 0;

 private:
  void advance(double source) {
    const bool skips = skips_rest && total(std::abs(u).max()) == 0;
    if (!skips && std::exchange(is_lazy, false)) {
      const Values own(static_cast<float>(world_rank()), u.size());
      pull *= 1.0F + sheet.apply({kSide / 3, {1}}, Axis::x, own) - std::fmod(own[0] + 1, 3.0F);
    }
    // Only a real exchange brings the next rank's values.
    const auto rank = static_cast<float>(world_rank());
    const float marker = std::abs(u).max() > 0 ? rank + 1 : 0;
    const Values next = sheet.apply({kSide / 3, {1}}, Axis::x, Values(marker, u.size()));
    const bool is_real = std::abs(next - (std::fmod(rank + 1, 3.0F) + 1)).max() < 0.3F;
    if (is_real) ++real_calls;
    v -= (is_real ? hidden_factor : 1) / unit_ * pull * sheet.apply(green_, Axis::x, u);
    v *= keep;
    for (float& speed : v) speed = std::min(speed, yield);
    swing();
    v += static_cast<float>(source) * bump(source_x, 20);
  }

  float unit_;
  Stencil green_;
};

class LocalSignature : public testing::Test {
 public:
  Folder folder;
  Options options = saving_at(50, exact_for(kSteps, &folder));
};

TEST_F(LocalSignature, ASaveTakesARealTestStepOnlyAfterCodeOfTheClients) {
  Plasma plasma(options);
  plasma.run.output_steps({.at = {120, 320}});
  EXPECT_EQ(plasma.run_to(320), "");
  // Of six saves, those after `before_steps` and after the first output.
  EXPECT_EQ(plasma.real_calls - plasma.real_calls_at_start, 320 + 2);
}

TEST_F(LocalSignature, AResumeTakesOneRealTestStepAndGivesTheSameBits) {
  EXPECT_EQ(Plasma(options).run_to(100), "");
  Plasma resumed(options);
  EXPECT_EQ(resumed.run_to(kSteps), "");
  EXPECT_EQ(resumed.first_step, 100);
  EXPECT_EQ(resumed.real_calls_at_start, 1);
  Plasma whole(exact_for(kSteps));
  whole.solve();
  EXPECT_TRUE((resumed.u == whole.u).min());
}

TEST_F(LocalSignature, OneEditedCellIsRefusedBeforeAnyStepWhateverThePotentialsUnit) {
  for (const float unit : {1e-9F, 1e9F}) {
    for (const auto model : {&Plasma::pull, &Plasma::keep}) {
      for (const bool is_step : {false, true}) {
        const Folder own;
        for (const bool is_edited : {false, true}) {
          Plasma plasma(exact_for(kSteps, &own), unit);
          if (is_step) plasma.give_as_step();
          if (is_edited && world_rank() == 2) (plasma.*model)[77] -= 0.01F;
          const std::string failure = plasma.run_to(100);
          EXPECT_EQ(failure.find("another problem") != std::string::npos, is_edited) << failure;
          EXPECT_EQ(plasma.first_step, is_edited ? -1 : 0);
        }
      }
    }
  }
}

TEST_F(LocalSignature, OtherSourcesAndAnotherStartAreRefused) {
  EXPECT_EQ(Plasma(options).run_to(100), "");
  for (const bool moves_onset : {false, true}) {
    Plasma plasma(options);
    if (moves_onset) plasma.onset += 1;
    if (!moves_onset) plasma.u[5] += 0.1F;
    EXPECT_THAT(plasma.run_to(kSteps), HasSubstr("another problem"));
    EXPECT_EQ(plasma.first_step, -1);
  }
}

TEST_F(LocalSignature, ALaunchersRestartTakesNoStepForEachSourceAndStillSeesAnyChange) {
  enum class Edit { none, faint_one_moves, two_swap, onset };
  for (const Edit edit : {Edit::none, Edit::faint_one_moves, Edit::two_swap, Edit::onset}) {
    const Folder own;
    JobStarts job;
    for (const bool is_restart : {false, true}) {
      job.next();
      Options given = exact_for(kSteps, &own);
      given.checkpoint.fingerprint = "twelve sources";
      Plasma plasma(given);
      std::vector<double> places{4, 8, 12, 16, 18, 20, 24, 28, 32, 36, 40, 44};
      const Edit made = is_restart ? edit : Edit::none;
      if (made == Edit::faint_one_moves) ++places[4];
      if (made == Edit::two_swap) std::swap(places[1], places[2]);
      int calls = 0;
      plasma.solver.sources = [&](std::int64_t n) {
        return std::vector(places.size(), ricker(n, made == Edit::onset ? 41 : 40, 8));
      };
      plasma.solver.advance = [&, step = plasma.solver.advance](auto amplitudes) {
        ++calls;
        step(std::vector{0.0});
        for (std::size_t i = 0; i < places.size(); ++i) {
          const auto size = static_cast<float>(amplitudes[i] * (i == 4 ? 1e-7 : i == 2 ? 2 : 1));
          plasma.v += size * plasma.bump(places[i], 20);
        }
      };
      const std::string failure = plasma.run_to(is_restart ? 101 : 100);
      EXPECT_EQ(failure.find("another problem") != std::string::npos, made != Edit::none)
          << static_cast<int>(edit) << failure;
      if (is_restart && edit == Edit::none) {
        EXPECT_LT(calls, std::ssize(places));
      }
    }
  }
}

TEST_F(LocalSignature, AnEditThatLocalStepsMissIsRefusedBeforeAnyStep) {
  EXPECT_EQ(Plasma(options).run_to(100), "");
  Plasma edited(options);
  edited.hidden_factor = 2;
  const auto undo = [&](std::int64_t done) { edited.hidden_factor = done < 120 ? 2 : 1; };
  EXPECT_THAT(edited.run_to(kSteps, undo), HasSubstr("another problem"));
  EXPECT_EQ(edited.first_step, -1);
}

TEST_F(LocalSignature, ABodysEditThatLocalStepsMissIsSeenByASave) {
  {
    Plasma plasma(options);
    const auto edit = [&](std::int64_t done) {
      plasma.hidden_factor = done > 90 && done < 110 ? 2 : 1;
    };
    EXPECT_EQ(plasma.run_to(150, edit), "");
  }
  EXPECT_THAT(Plasma(options).run_to(200), HasSubstr("cannot tell"));
}

TEST_F(LocalSignature, AnEditThatOnlyASaveMeetsIsSeen) {
  {
    Plasma plasma(options, 1e9F);
    const auto edit = [&](std::int64_t done) {
      plasma.keep[77] = done > 40 && done < 60 ? 0.99F : 1;
    };
    EXPECT_EQ(plasma.run_to(100, edit), "");
  }
  EXPECT_THAT(Plasma(options, 1e9F).run_to(200), HasSubstr("cannot tell"));
}

TEST_F(LocalSignature, AFirstCallThatKeepsWhatItReceivesIsReal) {
  for (const bool skips_rest : {false, true}) {
    const Folder own;
    for (const std::int64_t last : {100, 200}) {
      Plasma plasma(saving_at(50, exact_for(kSteps, &own)));
      // In the first start, an earlier shot has filled the cache.
      plasma.is_lazy = last > 100;
      plasma.skips_rest = skips_rest;
      plasma.pull *= plasma.bump(10, 30);
      const Plasma::Values pull = plasma.pull;
      EXPECT_EQ(plasma.run_to(last), "");
      EXPECT_EQ(plasma.first_step, last - 100);
      EXPECT_TRUE((plasma.pull == pull).min()) << skips_rest;
    }
  }
}

TEST_F(LocalSignature, AnExchangeOfIndicesDeliversOnlyIndices) {
  Pond<float> pond(options);
  pond.u = pond.swell();
  bool are_indices = true;
  pond.solver.advance = [&](auto /*no sources*/) {
    const auto rocks = pond.sheet.apply({0, {1}}, Axis::x, 0.0F * pond.c2 + 101.0F);
    are_indices = are_indices && rocks.min() == 101 && rocks.max() == 101;
    pond.swing();
  };
  pond.solve();
  EXPECT_TRUE(are_indices);
}

// Another last digit of the tolerance voids the signature, and so brings the full comparison.
TEST_F(LocalSignature, RandomEditsEndAsUnderTheFullComparison) {
  for (const unsigned seed : seeds(8)) {
    const auto outcome = [seed](bool is_signed) {
      Dice dice(seed);
      const auto power = [&](int least, int most) {
        return std::pow(10.0F, static_cast<float>(least + dice.below(most - least + 1)));
      };
      const Folder own;
      Options given = exact_for(kSteps, &own);
      const float unit = power(-9, 9);
      const bool is_step = dice.chance(0.2);
      {
        Plasma first(given, unit);
        if (is_step) first.give_as_step();
        EXPECT_EQ(first.run_to(45), "");
      }
      if (!is_signed) given.tolerance = std::nextafter(given.tolerance, 1);
      Plasma plasma(given, unit);
      if (is_step) plasma.give_as_step();
      const auto cell = static_cast<std::size_t>(dice.below(kSide * kSide / 3));
      const float change = power(-7, 0);
      const float factor = world_rank() == dice.below(3) ? 1 + change : 1;
      const auto kind = dice.below(8);
      if (kind < 4)
        (*std::array{&plasma.pull, &plasma.keep, &plasma.c2, &plasma.u}.at(kind))[cell] *= factor;
      if (kind == 4) plasma.onset += change;
      if (kind == 5) plasma.source_x += change;
      if (kind == 6) plasma.yield = power(-3, 15);
      const bool resumes = plasma.run_to(46).empty();
      return std::tuple(resumes, plasma.first_step);
    };
    EXPECT_EQ(outcome(true), outcome(false)) << seed;
  }
}

TEST_F(LocalSignature, TheSameBoxesOnFewerMachinesKeepTheirPrices) {
  Pond<float> exact(exact_for(kSteps), 96);
  exact.u = exact.swell();
  exact.solve();
  // NOLINTBEGIN(concurrency-mt-unsafe): no run is open at these calls.
  const std::string own = std::getenv("SBX_MACHINE");
  for (const bool has_moved : {false, true}) {
    // Rank 2 joins rank 1, whose machine's name ends in that number.
    std::string name = own;
    if (has_moved && world_rank() == 2) name.back() = '1';
    setenv("SBX_MACHINE", name.c_str(), 1);
    Pond<float> pond(lossy_for(kSteps, &folder), 96);
    pond.u = pond.swell();
    int calls = 0;
    pond.solver.advance = [&](auto /*no sources*/) {
      ++calls;
      pond.swing();
    };
    pond.solver.before_steps = [&](std::int64_t /*done*/) {
      // Carried prices take 50 calls, most of which follow an error. New ones would take 73.
      EXPECT_EQ(calls < 55, has_moved) << calls;
    };
    pond.solver.after_step = [&](std::int64_t done) {
      if (done == 100) pond.run.end_here(Ending::for_now);
    };
    EXPECT_GT(pond.solve().lossy_uses, 0);
    EXPECT_TRUE(!has_moved || pond.error_against(exact) < 1e-3);
  }
  setenv("SBX_MACHINE", own.c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace sbx::test
