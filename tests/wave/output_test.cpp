#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <thread>

#include "base/npy_header.hpp"
#include "file.hpp"
#include "output/folder.hpp"
#include "output/segy_traces.hpp"
#include "output/traces.hpp"
#include "physics/near_field.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

class Folder : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(out_); }
  [[nodiscard]] std::string result() const { return File::open(out_ / "result").head(100); }

  fs::path out_ = fs::temp_directory_path() / fmt::format("sbx-wave-test-{}", getpid());
};

TEST_F(Folder, ARenewedReceiptOf05OutlastsANewStamp) {
  OutputFolder(out_).write("result", "old");
  std::ofstream(out_ / ".receipts")
      << fmt::format("result origin {:016x}\n", File::open(out_ / "result").stamp());
  Receipts(out_).renew();
  fs::last_write_time(out_ / "result", fs::last_write_time(out_) - std::chrono::hours(1));
  fs::permissions(out_ / "result", fs::perms::all);
  EXPECT_TRUE(Receipts(out_).has("result", "origin"));
}

// Release 0.5 gave no delay, and 0.6 a whole one. Neither had a sample at time 0.
TEST_F(Folder, AGatherOfAnEarlierReleaseIsWrittenAgain) {
  const std::vector<double> samples{1, 2, 3, 4, 5, 6};
  OutputFolder(out_).write(
      "traces.npy", sbx::base::npy_header(sizeof(double), std::array<std::int64_t, 2>{3, 2}) +
                        std::string(reinterpret_cast<const char*>(samples.data()), 48));
  Settings settings;
  settings.steps = 3;
  settings.problem.receivers.resize(2);
  const auto gather = [&](double dt_s) {
    settings.problem.dt_s = dt_s;
    SegyTraces traces(out_ / "gather", settings.problem, 3);
    traces.append({3, 2, samples});
    traces.finish();
    return File::open(out_ / "gather").head(5000);
  };
  std::string of_0_5 = gather(0.002);
  for (const int at : {3600 + 109, 3600 + 252 + 109}) ASSERT_EQ(std::exchange(of_0_5[at], 0), 2);
  const std::string of_0_6 = gather(0.001);
  for (const auto& [old, dt_s] :
       {std::pair{of_0_5, 0.002}, {of_0_6, 0.0013}, {of_0_6, 0.0012345}}) {
    const std::string wanted = gather(dt_s);
    OutputFolder(out_).write("traces.sgy", old, "origin");
    renew_gather(out_, settings);
    EXPECT_EQ(File::open(out_ / "traces.sgy").head(5000), wanted) << dt_s;
    EXPECT_TRUE(Receipts(out_).has("traces.sgy", "origin"));
  }
}

TEST_F(Folder, AStartThatWakesMidWriteCannotPublish) {
  const OutputFolder old_start(out_);
  const auto half_written = File::create(old_start.staged("result"));
  OutputFolder new_start(out_);
  new_start.fence_earlier_starts();
  new_start.write("result", "new");

  half_written.write(0, std::as_bytes(std::span("old")));
  EXPECT_TRUE(old_start.taken_over());
  EXPECT_FALSE(new_start.taken_over());
  EXPECT_ANY_THROW(old_start.publish("result"));
  EXPECT_ANY_THROW(old_start.write("result", "old"));
  EXPECT_EQ(result(), "new");
}

/// A descriptor follows a renamed folder, as the cached handle of an NFS client does.
TEST_F(Folder, AStartThatGoesOnWritingThroughAHandleIsFenced) {
  for (int trial = 0; trial < 20; ++trial) {
    const OutputFolder old_start(out_);
    const int handle = open(old_start.staged("").c_str(), O_DIRECTORY);
    const auto create = [handle](int number) {
      return mknodat(handle, std::to_string(number).c_str(), S_IFREG | 0600, 0) == 0;
    };
    for (int number = 0; number < 50; ++number) ASSERT_TRUE(create(number));
    OutputFolder new_start(out_);
    std::thread writer([&] {
      for (int number = 50; number < 100 && create(number);) ++number;
    });
    new_start.fence_earlier_starts();
    writer.join();
    EXPECT_FALSE(create(100));
    close(handle);
  }
}

TEST_F(Folder, AStartThatWasOvertakenCannotFenceItsSuccessor) {
  {
    OutputFolder old_start(out_);
    OutputFolder new_start(out_);
    new_start.fence_earlier_starts();
    old_start.fence_earlier_starts();
    new_start.write("result", "new");
  }
  EXPECT_EQ(result(), "new");
  EXPECT_EQ(std::distance(fs::directory_iterator(out_), {}), 1);
}

bool is_result(const std::string& name) { return name == "result"; }

TEST_F(Folder, AStartThatWasFencedCannotSetItsSuccessorsResultAside) {
  const OutputFolder old_start(out_);
  OutputFolder new_start(out_);
  new_start.fence_earlier_starts();
  new_start.write("result", "new");
  EXPECT_ANY_THROW(old_start.set_aside(is_result));
  EXPECT_EQ(result(), "new");
}

TEST_F(Folder, AFileThatWasHalfWayAsideIsNotLost) {
  const OutputFolder old_start(out_);
  old_start.write("result", "old");
  fs::create_directories(out_ / "superseded/result");  // It stops the move after its first half.
  EXPECT_ANY_THROW(old_start.set_aside(is_result));
  fs::remove(out_ / "superseded/result");

  OutputFolder(out_).fence_earlier_starts();
  EXPECT_TRUE(old_start.taken_over());
  EXPECT_EQ(File::open(out_ / "superseded/result").head(100), "old");
}

TEST(NearField, AddsToALongGather) {
  const Problem problem{.grid = {16, 16, 16},
                        .spacing_m = {20, 20, 20},
                        .dt_s = 0.002,
                        .sources = {{{.node = {4, 4, 4}}, 8, 0.16, 1}},
                        .receivers = {{.node = {6, 4, 4}}},
                        .between_nodes = true};
  const std::array speeds{1500.0};
  NearField near_field(problem, speeds, speeds);
  EXPECT_FALSE(near_field.prepare_for(-1));
  sbx::TraceTable table;
  table.receivers = 1;
  table.samples.resize(table.steps = 10'000);
  near_field.add_to(table, {});
  EXPECT_NE(table.samples[79], 0);
}

TEST(NearField, PreparesNothingForStepsAfterItsLastTerm) {
  Problem problem{.grid = {16, 16, 16},
                  .spacing_m = {20, 20, 20},
                  .dt_s = 0.0002,
                  .sources = {{{.node = {4, 4, 4}}, 8, 0.16, 1}},
                  .receivers = {{.node = {6, 4, 4}}},
                  .between_nodes = true};
  problem.wavelet = {.interval_s = 0.002, .samples = std::vector(50, 1.0)};
  NearField near_field(problem, std::array{4000.0}, std::array{300.0});
  std::int64_t end = 0;
  while (!near_field.has_ended(end)) ++end;
  sbx::TraceTable table{2 * end, 1, std::vector<double>(2 * end)};
  near_field.add_to(table, {.first_step = end});
  EXPECT_FALSE(near_field.prepare_for(-1));
  near_field.add_to(table, {});
  const auto silent_from = [&](auto step) {
    return std::all_of(table.samples.begin() + static_cast<std::int64_t>(step), table.samples.end(),
                       [](double term) { return term == 0; });
  };
  EXPECT_FALSE(silent_from(problem.last_firing_step()));
  EXPECT_TRUE(silent_from(end));
}

TEST(SegySampling, LeavesStepsThatFitAlone) {
  // The second begins with a sample at time 0.
  for (const auto& [interval_us, steps] : {std::pair{3000, 32767}, {2700, 32766}}) {
    const SegySampling sampling(1e-6 * interval_us, steps);
    EXPECT_EQ(sampling.interval_us, interval_us);
    EXPECT_EQ(sampling.samples, 32767);
    EXPECT_EQ(sampling.remark(), "");
  }
}

TEST(SegySampling, ResamplesStepsThatDoNot) {
  for (const auto& [dt_s, steps] :
       {std::pair{0.00123456, 2000}, {0.001329, 50000}, {0.05, 900}, {2e-7, 9000}}) {
    const SegySampling sampling(dt_s, steps);
    EXPECT_NE(sampling.remark(), "");
    EXPECT_TRUE(sampling.whole);
    EXPECT_LE(std::max(sampling.samples, sampling.interval_us), 32767);
    std::vector<double> trace(steps);
    for (int n = 0; n < steps; ++n)
      trace[n] = std::sin(0.1 * (n + (sampling.starts_at_rest ? 1 : 0)));
    const auto samples = sampling.resample(trace);
    for (std::size_t n = 0; n < samples.size(); ++n) {
      const double bound = n < 20 || n + 20 >= samples.size() ? 4e-3 : 2e-3;
      ASSERT_NEAR(samples[n], std::sin(0.1 * n * sampling.interval_us * 1e-6 / dt_s), bound)
          << dt_s;
    }
  }
  EXPECT_FALSE(SegySampling(0.05, 50000).whole);
}

TEST(SegySampling, ResamplesEachColumnAsItWouldAlone) {
  const SegySampling sampling(0.00123456, 300);
  std::array<std::vector<double>, 2> traces;
  std::vector<double> rows(600);
  for (int n = 0; n < 600; ++n) rows[n] = traces[n % 2].emplace_back(std::sin(n * n));
  const auto together = sampling.resample(rows, 2);
  for (std::size_t i = 0; i < 2; ++i) {
    const auto alone = sampling.resample(traces[i]);
    for (std::size_t n = 0; n < alone.size(); ++n) ASSERT_DOUBLE_EQ(together[2 * n + i], alone[n]);
  }
}

}  // namespace
}  // namespace wave
