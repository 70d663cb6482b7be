// A launcher's restart lists few amplitudes however long the run is. Yet no step is taken with
// amplitudes that a whole list would refuse, and no run ends before all have been compared.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <optional>
#include <string>

#include "job_starts.hpp"
#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kSteps = 2400;

/// Its sources fire early and late, and sum over the ranks, which must so call them together.
class Spring : public Pond<float> {
 public:
  explicit Spring(const Options& options, std::int64_t shift = 0)
      : Pond(options, 12, MPI_COMM_WORLD, Norm::lossless, true, shift) {
    u = swell();
    solver.sources = [this](std::int64_t n) {
      ++lists;
      EXPECT_EQ(total(static_cast<double>(n)), static_cast<double>(3 * n));
      const double wavelet = ricker(n, 40, 8) + ricker(n, 2000, 8);
      std::vector amplitudes{wavelet, -wavelet, 1e-3 * ricker(n, 700, 2), 0.0};
      if (edit) edit(n, amplitudes);
      return amplitudes;
    };
    solver.advance = [this](auto amplitudes) {
      swing();
      v += static_cast<float>(amplitudes[0]) * bump(3, 3);
      v += static_cast<float>(amplitudes[1]) * bump(8, 7);
      v += static_cast<float>(faint_gain * amplitudes[2]) * bump(faint_x, 9);
      v += static_cast<float>(amplitudes[3]) * bump(1, 10);
    };
    solver.before_steps = [this](std::int64_t done) {
      first_step = last_output = done;
      lists_at_start = lists;
    };
  }

  /// Returns the message of any error. A signal ends it after the step `last`, unless it finishes.
  std::string run_to(std::int64_t last) {
    solver.after_step = [=, this](std::int64_t done) {
      last_output = done;
      if (done == last && last < kSteps) std::raise(SIGUSR1);
    };
    try {
      solve();
    } catch (const Error& error) {
      return error.exit() == Exit::run_again ? "stopped" : error.what();
    }
    return "";
  }

  std::function<void(std::int64_t, std::vector<double>&)> edit;
  double faint_x = 5;
  double faint_gain = 1;
  std::int64_t lists = 0;
  std::int64_t lists_at_start = 0;
  std::int64_t first_step = -1;
  std::int64_t last_output = -1;
};

class SourceList : public testing::Test {
 public:
  Options next_start() {
    job_.next();
    Options options = exact_for(kSteps, &folder_);
    options.checkpoint.fingerprint = "spring";
    return options;
  }
  void SetUp() override {
    Spring spring(next_start());
    EXPECT_EQ(spring.run_to(1200), "stopped");
    stored_steps = spring.last_output;
  }

  std::int64_t stored_steps = 0;

 private:
  Folder folder_;
  JobStarts job_;
};

TEST_F(SourceList, ARestartListsASampleAndGivesTheSameBits) {
  for (const std::int64_t last : {1500L, 2300L, kSteps}) {
    // The second has other boxes, and the third those again.
    Spring spring(next_start(), last == 1500 ? 0 : 1);
    EXPECT_EQ(spring.run_to(last), last < kSteps ? "stopped" : "");
    EXPECT_LT(spring.lists_at_start, 300);
    if (last < kSteps) continue;
    Spring whole(exact_for(kSteps), 1);
    whole.solve();
    EXPECT_TRUE((spring.u == whole.u).min());
  }
}

TEST_F(SourceList, AnotherWaveletIsRefusedBeforeAnyStepOnAllRanksOrOnOne) {
  for (const bool is_on_all : {true, false}) {
    Spring spring(next_start());
    spring.edit = [=](std::int64_t /*n*/, auto& amplitudes) {
      if (is_on_all || world_rank() == 2) amplitudes[1] *= 1.001;
    };
    EXPECT_THAT(spring.run_to(kSteps), HasSubstr(is_on_all ? "another problem" : "on rank"));
    EXPECT_EQ(spring.first_step, -1);
  }
}

TEST_F(SourceList, AMovedSourceIsRefusedBeforeAnyStepOnAnyBoxes) {
  for (const std::int64_t shift : {0, 1}) {
    Spring spring(next_start(), shift);
    ++spring.faint_x;
    EXPECT_THAT(spring.run_to(kSteps), HasSubstr("as when one has moved"));
    EXPECT_EQ(spring.first_step, -1);
  }
}

TEST_F(SourceList, NoStepIsTakenWhoseAmplitudesARankHasWrong) {
  using Edit = std::function<void(std::vector<double>&)>;
  const Edit edits[] = {[](auto& amplitudes) { amplitudes[0] += 0.01; },
                        [](auto& amplitudes) { amplitudes[0] = NAN; },
                        [](auto& amplitudes) { amplitudes.push_back(0); }};
  for (std::int64_t wrong = 1400; const Edit& edit : edits) {
    // At each place in a batch in turn.
    wrong += 37;
    Spring spring(next_start());
    spring.edit = [&](std::int64_t n, auto& amplitudes) {
      if (n == wrong && world_rank() == 1) edit(amplitudes);
    };
    EXPECT_THAT(spring.run_to(kSteps), HasSubstr("for step " + std::to_string(wrong)));
    EXPECT_LE(spring.last_output, wrong);
  }
}

// Nor does a body hide the edit by turning a spent source off.
TEST_F(SourceList, ARunDoesNotEndWithOneEditedStoredStepAndKeepsItsStore) {
  for (const char* words : {"The next start will tell", "not these at step 777"}) {
    Spring spring(next_start());
    spring.edit = [&](std::int64_t n, auto& amplitudes) {
      if (n == 777) amplitudes[0] += 0.01;
      if (spring.last_output > 2350 && n < 300) amplitudes[1] = 0;
    };
    EXPECT_THAT(spring.run_to(kSteps), HasSubstr(words));
  }
  Spring spring(next_start());
  EXPECT_EQ(spring.run_to(kSteps), "");
  Spring whole(exact_for(kSteps));
  whole.solve();
  EXPECT_TRUE((spring.u == whole.u).min());
}

TEST_F(SourceList, ALaterStepTakesNewAmplitudesOnlyIfAllStoredOnesAreTheSame) {
  for (const bool edits_stored_step : {true, false}) {
    const auto edit = [=](std::int64_t n, auto& amplitudes) {
      if (n == 1700 || (edits_stored_step && n == 777)) amplitudes[0] += 0.01;
    };
    if (edits_stored_step) {
      Spring first(next_start());
      first.edit = edit;
      EXPECT_THAT(first.run_to(kSteps), HasSubstr("The next start will tell"));
      EXPECT_LE(first.last_output, 1700);
    }
    Spring spring(next_start());
    spring.edit = edit;
    const std::string failure = spring.run_to(kSteps);
    if (edits_stored_step) {
      EXPECT_THAT(failure, HasSubstr("not these at step 777"));
      EXPECT_EQ(spring.first_step, -1);
      continue;
    }
    EXPECT_EQ(failure, "");
    Spring whole(exact_for(kSteps));
    whole.edit = edit;
    whole.solve();
    EXPECT_TRUE((spring.u == whole.u).min());
  }
}

/// The body changes step 777 once it is past. No sample has that, so only a new start can tell it
/// from an edit. Step 1803 has been edited, or else the body changes that too.
std::string finish_with_changed_past(Spring& spring, bool is_later_step_edited) {
  spring.edit = [&spring, is_later_step_edited](std::int64_t n, auto& amplitudes) {
    const bool has_changed = spring.first_step < 1300 && spring.last_output > 1300;
    if (n == 777 && has_changed) amplitudes[0] += 0.01;
    if (n == 1803 && (has_changed || is_later_step_edited)) amplitudes[0] += 0.01;
  };
  return spring.run_to(kSteps);
}

TEST_F(SourceList, ALaterStepTakesNewAmplitudesThoughTheBodyHasChangedAPastOne) {
  {
    Spring spring(next_start());
    EXPECT_THAT(finish_with_changed_past(spring, true), HasSubstr("The next start will tell"));
  }
  Spring spring(next_start());
  EXPECT_EQ(finish_with_changed_past(spring, true), "");
  EXPECT_GT(spring.first_step, 1780);
  Spring whole(exact_for(kSteps));
  EXPECT_EQ(finish_with_changed_past(whole, true), "");
  EXPECT_TRUE((spring.u == whole.u).min());
}

TEST_F(SourceList, TheStartThatJudgesDoesNotDropTheBodysChangeOfALaterStep) {
  for (const char* words : {"The next start will tell", "other amplitudes for the steps to come"}) {
    Spring spring(next_start());
    EXPECT_THAT(finish_with_changed_past(spring, false), HasSubstr(words));
  }
}

// The first edit shows at the restart, and the second only among its steps. That one fires a
// source which the store knows as silent.
TEST_F(SourceList, TheStoreLearnsOfAmplitudesThatARestartHasTakenUp) {
  const auto start = [this](int edits, std::int64_t last) {
    Spring spring(next_start());
    spring.edit = [=, this](std::int64_t n, auto& amplitudes) {
      if (edits > 0 && n > stored_steps && n < stored_steps + 20) amplitudes[0] += 0.01;
      if (edits > 1 && n > 1800 && n < 2100) amplitudes[3] += 0.01 * edits;
    };
    return spring.run_to(last);
  };
  for (const int edits : {1, 2}) {
    const std::int64_t last = edits == 1 ? 1400 : 2200;
    EXPECT_EQ(start(edits, last), "stopped");
    EXPECT_EQ(start(edits, last + 50), "stopped");
    EXPECT_THAT(start(edits - 1, kSteps), HasSubstr("its sources were not these"));
  }
  EXPECT_THAT(start(3, kSteps), HasSubstr("its sources were not these"));
  // A user's resume.
  unsetenv("SBX_JOB");  // NOLINT(concurrency-mt-unsafe): no run is open.
  EXPECT_EQ(start(2, kSteps), "");
}

TEST_F(SourceList, NoOtherTableGetsTheResultOfAnEditThatARestartHasTakenUp) {
  enum class Company : std::uint8_t { fewer_steps, more_steps, mute };
  for (const Company company : {Company::fewer_steps, Company::more_steps, Company::mute}) {
    const Folder own;
    const auto start = [&](bool is_edited, std::int64_t last) {
      Options options = next_start();
      options.checkpoint = {.folder = own.path};
      // NOLINTNEXTLINE(concurrency-mt-unsafe): no run is open.
      if (last == kSteps) setenv("SBX_JOB", is_edited ? "second job" : "third job", 1);
      Spring spring(options);
      if (is_edited && company != Company::mute)
        spring.solver.last_step = kSteps + (company == Company::fewer_steps ? -100 : 100);
      spring.edit = [&](std::int64_t n, auto& amplitudes) {
        if (is_edited && n == 1803) amplitudes[0] += 0.01;
        if (company == Company::mute && spring.last_output > 1300 && n < 300) amplitudes[1] = 0;
      };
      return spring.run_to(last);
    };
    EXPECT_EQ(start(false, 1200), "stopped");
    EXPECT_EQ(start(true, 2100), "stopped");
    EXPECT_THAT(start(false, kSteps), HasSubstr(company == Company::mute ? "cannot tell" : "1803"));
    if (company != Company::mute) {
      EXPECT_EQ(start(true, kSteps), "");
    }
  }
}

TEST_F(SourceList, SourcesThatTheBodyTurnsOffAreNoEditAndNoStepIsTakenAgain) {
  const auto with_mute = [](Spring& spring) {
    spring.edit = [&spring](std::int64_t /*n*/, auto& amplitudes) {
      if (spring.last_output > 1900) amplitudes = {0, 0, 0, 0};
    };
    return spring.run_to(kSteps);
  };
  {
    Spring spring(next_start());
    EXPECT_THAT(with_mute(spring), HasSubstr("The next start will tell"));
  }
  Spring spring(next_start());
  EXPECT_EQ(with_mute(spring), "");
  EXPECT_EQ(spring.first_step, kSteps);
  Spring whole(exact_for(kSteps));
  EXPECT_EQ(with_mute(whole), "");
  EXPECT_TRUE((spring.u == whole.u).min());
}

TEST_F(SourceList, AStopInTheLastListIsHeardAndLosesNoStep) {
  {
    Spring spring(next_start());
    std::optional<std::int64_t> lists_at_signal;
    spring.edit = [&](std::int64_t n, auto& /*amplitudes*/) {
      if (spring.last_output < kSteps || n != 100 || lists_at_signal) return;
      lists_at_signal = spring.lists;
      std::raise(SIGUSR1);
    };
    EXPECT_EQ(spring.run_to(kSteps), "stopped");
    EXPECT_LT(spring.lists - lists_at_signal.value_or(0), 2000);
  }
  Spring spring(next_start());
  EXPECT_EQ(spring.run_to(kSteps), "");
  EXPECT_EQ(spring.first_step, kSteps);
}

TEST(SourceListOnOtherBoxes, ASourceThatHadNoEffectIsRefusedIfItHasOneNow) {
  const Folder folder;
  JobStarts job;
  for (const bool is_restart : {false, true}) {
    job.next();
    Spring spring(exact_for(kSteps, &folder), is_restart ? 1 : 0);
    spring.faint_gain = is_restart ? 1 : 0;
    // At either end of the list, the first start would see that it does nothing.
    spring.edit = [](std::int64_t /*n*/, auto& amplitudes) {
      amplitudes.insert(amplitudes.begin(), 8, 0.0);
      amplitudes.resize(20);
    };
    spring.solver.advance = [own = spring.solver.advance](auto all) { own(all.subspan(8)); };
    EXPECT_THAT(spring.run_to(1200), HasSubstr(is_restart ? "another problem" : "stopped"));
  }
}

TEST(UntestedSourceList, AResumeHearsAStopWhileItLists) {
  const Folder folder;
  for (const bool is_resume : {false, true}) {
    Spring spring(exact_for(kSteps, &folder));
    spring.run.no_test_steps();
    spring.edit = [=](std::int64_t n, auto& /*amplitudes*/) {
      if (is_resume && n == 10) std::raise(SIGUSR1);
    };
    EXPECT_EQ(spring.run_to(2300), "stopped");
    EXPECT_EQ(spring.first_step, is_resume ? -1 : 0);
  }
}

}  // namespace
}  // namespace sbx::test
