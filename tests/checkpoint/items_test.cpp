// What a checkpoint holds, and what comes back.
#include <numeric>
#include <random>

#include "checkpointer_fixture.hpp"

namespace sbx::checkpoint {
namespace {

TEST_F(CheckpointerTest, ResumesWithTheSameBitsLedgerAndBytes) {
  first_run(35);
  Client client(MPI_COMM_WORLD, options_);
  const Restored restored = client.restore();
  EXPECT_EQ(restored.moment.step, 35);
  EXPECT_EQ(restored.moment.ledger, std::vector(1, std::byte(35)));
  EXPECT_EQ(restored.moment.energy, 7.5);
  EXPECT_EQ(restored.moment.error_energy, 0);
  EXPECT_EQ(restored.restarts, 1);
  EXPECT_EQ(client.u, client.exact(35));
  EXPECT_EQ(client.u_previous, client.exact(34));
  EXPECT_EQ(client.notes, std::vector{world_.rank()});
  EXPECT_THAT(events(), testing::IsSupersetOf({"run_started", "checkpoint_begun", "pieces_durable",
                                               "checkpoint_saved", "run_finished", "restored"}));
}

TEST_F(CheckpointerTest, ALossyRestoreCostsNoMoreThanWasAllowed) {
  {
    Client client(MPI_COMM_WORLD, options_);
    client.allowed_error = 1e-3;
    client.restore();
    client.run_to(3);
  }
  Client client(MPI_COMM_WORLD, options_);
  EXPECT_LE(client.restore().moment.error_energy, 1e-3);
  EXPECT_THAT(client.u, testing::Pointwise(testing::DoubleNear(1e-2), client.exact(3)));
}

TEST_F(CheckpointerTest, AnEnergyInLargerUnitsDoesNotLoosenTheBound) {
  constexpr double kDensity = 2500;
  const auto error_after_restart = [&](const char* name, double unit) {
    options_.checkpoint.folder = folder_ / name;
    {
      Client client(MPI_COMM_WORLD, options_);
      client.restore();
      client.take_step();
      client.checkpointer.set_unit(unit);
      Moment moment = client.moment();
      moment.energy = 3e4 * unit;
      moment.error_energy = 1e-11 * moment.energy;
      client.checkpointer.finish(moment);
    }
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    const auto exact = client.exact(1);
    double squares = 0;
    for (std::size_t i = 0; i < exact.size(); ++i) squares += std::pow(client.u[i] - exact[i], 2);
    return world_.all_reduce(squares, MPI_SUM);
  };
  const double plain = error_after_restart("plain", 1);
  EXPECT_GT(plain, 0);
  EXPECT_LT(error_after_restart("dense", kDensity), 4 * plain);
}

TEST_F(CheckpointerTest, ResumesOnFewerMachinesInAnotherLayoutWithItsKeptArrays) {
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    auto snapshot = client.exact(-5);
    client.checkpointer.keep(Field<double>{"snapshot", snapshot, kGrid, client.box});
    client.run_to(25);
  }
  on_root([&] { fs::remove_all(store(0)); });
  on_ranks(1, 4, [&](MPI_Comm three) {
    Client client(three, options_, 2);
    EXPECT_EQ(client.restore().moment.step, 25);
    EXPECT_EQ(client.u, client.exact(25));
    EXPECT_EQ(client.notes, (client.rank == 0 ? std::vector{0, 3} : std::vector{client.rank}));
    std::vector<double> snapshot(client.u.size());
    client.checkpointer.recall(Field<double>{"snapshot", snapshot, kGrid, client.box});
    EXPECT_EQ(snapshot, client.exact(-5));
  });
}

TEST_F(CheckpointerTest, RecallsOneArrayAfterAnother) {
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  std::vector<double> values(client.u.size());
  const auto field = [&](int n) {
    return Field<double>{std::to_string(n), values, kGrid, client.box};
  };
  for (int n = 0; n < 3; ++n) {
    std::ranges::copy(client.exact(n), values.begin());
    client.checkpointer.keep(field(n));
  }
  for (int n = 0; n < 60; ++n) {
    client.checkpointer.recall(field(n % 3));
    EXPECT_EQ(values, client.exact(n % 3));
  }
  EXPECT_THROW(client.checkpointer.recall(field(3)), Error);
}

TEST_F(CheckpointerTest, AnArrayIsKeptWithCheckpointsOffAndAfterTheEndButNotBeforeTheStart) {
  const auto snapshot = [](Client& client) {
    return Field<double>{"snapshot", client.u, kGrid, client.box};
  };
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    client.checkpointer.keep(snapshot(client));
    client.run_to(5);
  }
  options_.checkpoint.every_s = 0;
  options_.checkpoint.every_steps = 0;
  const auto later = [](Client& client) {
    return Field<double>{"later", client.u, kGrid, client.box};
  };
  {
    Client client(MPI_COMM_WORLD, options_);
    client.restore();
    client.checkpointer.keep(snapshot(client));
    client.run_to(8);
    client.checkpointer.keep(later(client));
  }
  {
    Client client(MPI_COMM_WORLD, options_);
    EXPECT_EQ(client.restore().moment.step, 8);
    client.checkpointer.recall(snapshot(client));
    EXPECT_EQ(client.u, client.exact(5));
    client.checkpointer.recall(later(client));
    EXPECT_EQ(client.u, client.exact(8));
    client.run_to(9);
    EXPECT_THAT([&] { client.checkpointer.keep(later(client)); },
                ThrowsMessage<Error>(HasSubstr("Turn checkpoints on")));
  }
  Client client(MPI_COMM_WORLD, options_);
  EXPECT_THAT([&] { client.checkpointer.keep(later(client)); },
              ThrowsMessage<Error>(HasSubstr("before the run was restored")));
}

TEST_F(CheckpointerTest, ARunWhoseResultsCannotBeSavedDoesNotEndWell) {
  Client client(MPI_COMM_WORLD, options_);
  client.restore();
  client.checkpointer.keep(Field<double>{"image", client.u, kGrid, client.box});
  client.poisoned = true;
  EXPECT_THAT([&] { client.run_to(3); }, ThrowsMessage<Error>(HasSubstr("could not be saved")));
}

TEST_F(CheckpointerTest, AppendedRecordsAreWrittenOnceAndAllComeBack) {
  std::int64_t taken = 0;
  std::vector<int> loaded(256);
  const auto records = [&](const Client& client, std::size_t bytes) {
    const auto take = [&, bytes] {
      if (client.rank == 1) return Buffer();
      std::mt19937 random(client.step);
      Buffer record(bytes);
      std::ranges::generate(record, [&] { return std::byte(random()); });
      record[0] = std::byte(client.step);
      ++taken;
      return record;
    };
    return Appended{"records", take, [&](auto record) { ++loaded[int(record[0])]; }};
  };
  first_run(5);
  for (const auto& [last, bytes] : {std::pair(40, 100'000), std::pair(60, 10), std::pair(75, 10)}) {
    Client client(MPI_COMM_WORLD, options_);
    client.checkpointer.protect(records(client, bytes));
    client.restore();
    client.run_to(last);
  }
  const Catalog catalog({folder_ / "out"});
  const Manifest& manifest = catalog.checkpoints()[0].manifest.value();
  EXPECT_LT(raw_bytes(manifest.state()), 16 * volume(kGrid) + 1000);
  const std::int64_t all = world_.all_reduce(taken, MPI_SUM);

  std::ranges::fill(loaded, 0);
  on_ranks(0, 3, [&](MPI_Comm three) {
    Client client(three, options_);
    client.checkpointer.protect(records(client, 0));
    client.restore();
  });
  world_.start_all_reduce(std::span(loaded), MPI_SUM).wait();
  EXPECT_EQ(std::reduce(loaded.begin(), loaded.end()), all);
  EXPECT_EQ(loaded[10], 3);
  EXPECT_EQ(loaded[75], 3);
}

TEST_F(CheckpointerTest, BytesThatAreOnlyLoadedLeaveTheStore) {
  const auto loads = [&](const std::function<Buffer()>& save, std::int64_t last) {
    int count = 0;
    Client client(MPI_COMM_WORLD, options_);
    client.checkpointer.protect(Bytes{"old", save, [&](auto) { ++count; }});
    client.restore();
    client.run_to(last);
    return count;
  };
  loads([] { return Buffer(1); }, 1);
  EXPECT_THAT(failure_to_start(MPI_COMM_WORLD).value().what(), HasSubstr("notes, old]"));
  EXPECT_EQ(loads(nullptr, 2), 1);
  EXPECT_EQ(loads(nullptr, 3), 0);
}

TEST_F(CheckpointerTest, ARoundTripGivesWhatARestoreWould) {
  std::vector<double> expected;
  double charge = 0;
  {
    Client client(MPI_COMM_WORLD, options_);
    client.allowed_error = 1e-3;
    client.restore();
    client.run_to(3);
    charge = client.checkpointer.round_trip(world_, 1e-3);
    expected = client.u;
    EXPECT_NE(expected, client.exact(3));

    client.moment();
    client.checkpointer.make_exact("wave");
    EXPECT_EQ(client.checkpointer.round_trip(world_, 1e-3), 0);
    EXPECT_EQ(client.u, client.exact(3));
  }
  Client client(MPI_COMM_WORLD, options_);
  EXPECT_DOUBLE_EQ(client.restore().moment.error_energy, charge);
  EXPECT_EQ(client.u, expected);
}

TEST_F(CheckpointerTest, AParkedArrayComesBackWithOrWithoutADisk) {
  std::vector<double> values(400'000);
  std::iota(values.begin() + 150'000, values.end(), 0.5);
  Client client(MPI_COMM_WORLD, options_);
  const auto comes_back = [&] {
    const ScratchCopy parked = client.checkpointer.scratch_copy(std::as_bytes(std::span(values)));
    std::vector<double> back(values.size(), 1);
    parked.read(std::as_writable_bytes(std::span(back)));
    return back == values;
  };
  EXPECT_TRUE(comes_back());
  client.restore();
  EXPECT_TRUE(comes_back());
  fs::rename(store(world_.rank()) / "drafts", store(world_.rank()) / "gone");
  fs::create_symlink("/dev/full", store(world_.rank()) / "drafts");
  EXPECT_TRUE(comes_back());
}

TEST_F(CheckpointerTest, AFieldOfTheWrongSizeIsRefusedWithNoStoreToo) {
  std::vector<float> values(7);
  const Field<float> field{"short", values, {1, 1, 8}, {{}, {1, 1, 8}}};
  Checkpointer checkpointer(MPI_COMM_WORLD, {});
  EXPECT_THAT([&] { checkpointer.protect(field); }, ThrowsMessage<Error>(HasSubstr("8 nodes")));
  EXPECT_THAT([&] { checkpointer.keep(field); }, ThrowsMessage<Error>(HasSubstr("8 nodes")));
}

}  // namespace
}  // namespace sbx::checkpoint
