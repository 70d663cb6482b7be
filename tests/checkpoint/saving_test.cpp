// When a run saves, and when it stops.
#include <random>

#include "checkpoint/host/agreement.hpp"
#include "checkpoint/host/transport.hpp"
#include "checkpointer_fixture.hpp"

namespace sbx::checkpoint {
namespace {

TEST_F(CheckpointerTest, NaNNeverReplacesAGoodCheckpointAndHaltsTheRun) {
  first_run(5);
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    client.poisoned = true;
    const Error error = client.run_to_halt();
    EXPECT_EQ(error.exit(), Exit::halted);
    EXPECT_THAT(error.what(), HasSubstr("NaN"));
    EXPECT_THAT(events(), Contains("checkpoint_failed").Times(testing::Ge(3)));
    EXPECT_THAT(events(), Contains("run_halted").Times(1));
  }
  EXPECT_EQ(Client(MPI_COMM_WORLD, options_).restore().moment.step, 5);
}

TEST_F(CheckpointerTest, ASaveThatTheClientSpoiltDoesNotStopTheNext) {
  bool spoils = true;
  Client client(MPI_COMM_WORLD, options_);
  const auto save = [&] {
    if (std::exchange(spoils, false)) throw std::logic_error("once");
    return std::vector<std::byte>();
  };
  client.checkpointer.protect(Bytes{"fickle", save, [](auto) {}});
  client.restore();
  EXPECT_THROW(client.run_to(15), std::logic_error);
  client.run_to(15);
  EXPECT_EQ(client.checkpointer.saved_count(), 1);
}

TEST_F(CheckpointerTest, ASignalToOneRankSavesAndStopsAll) {
  options_.checkpoint.every_steps = 0;
  for (const int signal : {SIGTERM, SIGUSR1}) {
    std::int64_t stopped_at = 0;
    {
      Client client(MPI_COMM_WORLD, options_);
      client.restore();
      if (world_.rank() == 2) std::raise(signal);
      EXPECT_EQ(client.run_to_halt().exit(), Exit::run_again);
      stopped_at = client.step;
    }
    EXPECT_EQ(Client(MPI_COMM_WORLD, options_).restore().moment.step, stopped_at);
  }
}

TEST_F(CheckpointerTest, AStopAfterQuickStepsTakesFewMore) {
  options_.checkpoint.every_steps = 0;
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  while (client.step < 10) client.take_step();
  std::raise(SIGUSR1);
  EXPECT_EQ(client.run_to_halt().exit(), Exit::run_again);
  EXPECT_LE(client.step, 10 + 17);
  std::ignore = Client(MPI_COMM_WORLD, options_);  // It takes the stop back.
}

TEST_F(CheckpointerTest, AStopOutlastsTheRunThatItCameIn) {
  Options later = options_;
  later.checkpoint.folder /= "later";
  for (const bool is_between_runs : {false, true}) {
    std::optional<Client> earlier(std::in_place, MPI_COMM_WORLD, options_);
    if (is_between_runs) earlier.reset();
    if (world_.rank() == 1) std::raise(SIGTERM);
    earlier.reset();
    EXPECT_THROW(Client(MPI_COMM_WORLD, later).restore(), Error);
    EXPECT_THROW(Client(MPI_COMM_WORLD, options_).restore(), Error);
    EXPECT_NO_THROW(Client(MPI_COMM_WORLD, later).restore());
  }
}

// MPICH has a handler of its own for this one.
TEST_F(CheckpointerTest, SoDoesSigusr1BetweenTwoRuns) {
  std::ignore = Client(MPI_COMM_WORLD, options_);
  if (world_.rank() == 1) std::raise(SIGUSR1);
  EXPECT_THROW(Client(MPI_COMM_WORLD, options_).restore(), Error);
  EXPECT_NO_THROW(Client(MPI_COMM_WORLD, options_).restore());
}

TEST_F(CheckpointerTest, ARunThatReplacesAnotherStillHearsAStop) {
  auto client = std::make_unique<Client>(MPI_COMM_WORLD, options_);
  client = std::make_unique<Client>(MPI_COMM_WORLD, options_);
  client->restore();
  std::raise(SIGUSR1);
  EXPECT_EQ(client->run_to_halt().exit(), Exit::run_again);
  EXPECT_GT(client->step, 0);
  client.reset();
  EXPECT_NO_THROW(Client(MPI_COMM_WORLD, options_).restore());
}

TEST_F(CheckpointerTest, TheWallTimeLimitStopsOnceTheArchiveHasTheLastStep) {
  options_.checkpoint.archive = folder_ / "archive";
  double& limit_s = options_.checkpoint.wall_time_limit_s;
  std::int64_t stopped_at = 0;
  // The start and the room kept for two saves may rightly use a limit up, on a busy host.
  for (limit_s = 1; stopped_at == 0; limit_s *= 2) {
    ASSERT_LE(limit_s, 32);
    std::ignore = Client(MPI_COMM_WORLD, options_);  // It takes the last turn's stop.
    // The clock belongs to the process, which is older than the limit until a stopped run resumes.
    std::this_thread::sleep_for(std::chrono::duration<double>(limit_s));
    EXPECT_THROW(Client(MPI_COMM_WORLD, options_).restore(), Error);
    Client client(MPI_COMM_WORLD, options_);
    try {
      client.restore();
      while (true) client.take_step();
    } catch (const Error& error) {
      EXPECT_EQ(error.exit(), Exit::run_again);
    }
    stopped_at = client.step;
  }
  limit_s = 0;
  on_root([&] { fs::remove_all(folder_ / "out"); });
  EXPECT_EQ(Client(MPI_COMM_WORLD, options_).restore().moment.step, stopped_at);
}

TEST_F(CheckpointerTest, SavesByTheClockAndKeepsOnlyTwo) {
  options_.checkpoint.every_steps = 0;
  options_.checkpoint.every_s = 0.01;
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  while (client.checkpointer.saved_count() < 4) client.take_step();
  client.run_to(0);
  std::map<std::string, int> kinds;
  for (const auto& entry : fs::recursive_directory_iterator(store(world_.rank()))) {
    ++kinds[entry.path().extension()];
  }
  EXPECT_EQ(kinds[".manifest"], 2);
  EXPECT_EQ(kinds[".piece"], 4);
  EXPECT_EQ(kinds[".draft"], 0);
}

TEST_F(CheckpointerTest, AllRanksHurryTheirCopiesIfTheFirstSaysSo) {
  Agreement agreement(world_, 1);
  for (const bool is_behind : {true, false}) {
    agreement.propose({.hurry = is_behind && world_.rank() == 0}, 0);
    EXPECT_EQ(agreement.step().value().hurry, is_behind);
  }
}

/// As during a long snapshot: the ranks stay within reach, but no step ends. Paced, the copies
/// would take 32 s.
TEST_F(CheckpointerTest, PacingDoesNotMakeASaveMissItsDeadline) {
  options_.compress = Compress::off;
  options_.checkpoint.every_steps = 128;
  setenv("SBX_SAVE_DEADLINE_S", "20", 1);
  Client client(MPI_COMM_WORLD, options_);
  unsetenv("SBX_SAVE_DEADLINE_S");
  const auto noise = [] {
    std::vector<std::byte> bytes(64 * Transport::kPacketBytes);
    std::ranges::generate(
        bytes, [random = std::mt19937(1)]() mutable { return static_cast<std::byte>(random()); });
    return bytes;
  };
  client.checkpointer.protect(Bytes{"ballast", noise, [](std::span<const std::byte>) {}});
  client.restore();
  while (client.step < 128) client.take_step();
  comm::wait_until([&] {
    std::ifstream file(store(world_.rank()) / "events.jsonl");
    const std::string log(std::istreambuf_iterator<char>(file), {});
    return log.find("checkpoint_saved") != log.npos || log.find("checkpoint_failed") != log.npos;
  });
  client.run_to(129);
  EXPECT_EQ(client.checkpointer.saved_count(), 2);
}

TEST_F(CheckpointerTest, EndingOnACheckpointsStepLeavesAnEarlierOneToo) {
  first_run(5);
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    client.run_to(10);
  }
  const Catalog catalog({folder_ / "out"});
  ASSERT_EQ(catalog.checkpoints().size(), 2);
  EXPECT_EQ(catalog.checkpoints()[0].id.step, 10);
  EXPECT_EQ(catalog.checkpoints()[1].id.step, 5);
}

TEST_F(CheckpointerTest, ARunThatIsDroppedCompletesItsSave) {
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    while (client.step < 10) client.take_step();
  }
  EXPECT_EQ(Client(MPI_COMM_WORLD, options_).restore().moment.step, 10);
}

TEST_F(CheckpointerTest, WithCheckpointsOffItResumesButSavesNothing) {
  first_run(5);
  options_.checkpoint.every_s = 0;
  options_.checkpoint.every_steps = 0;
  for (int run = 0; run < 2; ++run) {
    Client client(MPI_COMM_WORLD, options_);
    EXPECT_EQ(client.restore().moment.step, 5);
    client.run_to(30);
  }
}

TEST_F(CheckpointerTest, ASolverThatIsSeldomInsideSbxIsSavedWithinThreeSteps) {
  options_.checkpoint.every_steps = 4;
  Client client(MPI_COMM_WORLD, options_);
  client.allowed_error = 1e-3;
  client.restore();
  while (client.step < 4 + 3) {
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    client.take_step();
  }
  EXPECT_THAT(events(), Contains("checkpoint_saved"));
}

TEST_F(CheckpointerTest, AStartThatSavedNothingMakesTheNextSaveEarly) {
  options_.checkpoint.every_steps = 0;
  for (int start = 0; start < 4; ++start) Client(MPI_COMM_WORLD, options_).restore();
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  while (client.checkpointer.saved_count() < 2 && client.step < 100'000) client.take_step();
  EXPECT_EQ(client.checkpointer.saved_count(), 2);
}

/// A launcher's numbers have gaps. An early save would be due within the last start's two seconds.
TEST_F(CheckpointerTest, ResumingAfterGoodEndsSavesNoEarlierThanAsked) {
  options_.checkpoint.every_steps = 0;
  for (int start = 1; start <= 4; ++start) {
    setenv("SBX_INCARNATION", std::to_string(10 * start).c_str(), 1);
    Client client(MPI_COMM_WORLD, options_);
    unsetenv("SBX_INCARNATION");
    client.restore();
    if (start == 2) {
      client.checkpointer.request_restart();
      EXPECT_EQ(client.run_to_halt().exit(), Exit::run_again);
      continue;
    }
    for (int step = 0; start == 4 && step < 100; ++step) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      client.take_step();
    }
    client.run_to(client.step + 5);
    EXPECT_EQ(client.checkpointer.saved_count(), 1);
  }
}

TEST_F(CheckpointerTest, OneRanksRequestSavesAndStopsAll) {
  options_.checkpoint.every_steps = 0;
  std::int64_t stopped_at = 0;
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    if (world_.rank() == 2) client.checkpointer.request_restart();
    EXPECT_EQ(client.run_to_halt().exit(), Exit::run_again);
    stopped_at = client.step;
  }
  EXPECT_EQ(Client(MPI_COMM_WORLD, options_).restore().moment.step, stopped_at);
}

}  // namespace
}  // namespace sbx::checkpoint
