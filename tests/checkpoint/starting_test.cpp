// Who may start, and from what.
#include "checkpointer_fixture.hpp"

namespace sbx::checkpoint {
namespace {

TEST_F(CheckpointerTest, RefusesAnotherProblemAndLeavesTheStoreUntouched) {
  first_run(5);
  const auto before = listing();
  options_.checkpoint.fingerprint = "another";
  const Error error = failure_to_start(MPI_COMM_WORLD).value();
  EXPECT_EQ(error.exit(), Exit::bad_input);
  EXPECT_THAT(error.what(), HasSubstr("another problem"));
  EXPECT_EQ(listing(), before);
}

TEST_F(CheckpointerTest, RefusesAChangedModelUnderTheSameFingerprint) {
  first_run(5);
  Client client(MPI_COMM_WORLD, options_);
  std::ranges::fill(client.c2_dt2, 0.0501);
  EXPECT_THAT([&] { client.restore(); }, testing::ThrowsMessage<Error>(HasSubstr("kinetic")));
}

TEST_F(CheckpointerTest, RefusesBoxesThatOverlap) {
  std::vector<double> values(2);
  Client client(MPI_COMM_WORLD, options_);
  client.checkpointer.protect(Field<double>{"no origin", values, {1, 1, 8}, {{}, {1, 1, 2}}});
  EXPECT_THAT([&] { client.restore(); }, ThrowsMessage<Error>(HasSubstr("ranks 0 and 1 overlap")));
}

TEST_F(CheckpointerTest, RefusesBoxesThatOverlapThoughEachPlaneHasItsShareOfNodes) {
  std::vector<double> values(2);
  Client client(MPI_COMM_WORLD, options_);
  const Box box{{client.rank % 2, client.rank % 2, 0}, {1, 1, 2}};
  client.checkpointer.protect(Field<double>{"diagonal", values, {2, 2, 2}, box});
  EXPECT_THAT([&] { client.restore(); }, ThrowsMessage<Error>(HasSubstr("ranks 0 and 2 overlap")));
}

TEST_F(CheckpointerTest, ShotsWithAFolderEachHaveAStoreEachUnderALauncher) {
  const fs::path stores = folder_ / "stores";
  const ScopedStore store(stores / std::to_string(world_.rank()));
  const auto shoot = [&](int shot, std::int64_t last) {
    options_.checkpoint.folder = folder_ / std::to_string(shot) / "shot";
    Client client(MPI_COMM_WORLD, options_);
    const std::int64_t first = client.restore().moment.step;
    client.run_to(last);
    return first;
  };
  for (int shot = 1; shot <= 3; ++shot) EXPECT_EQ(shoot(shot, shot), 0);
  for (int shot = 3; shot >= 1; --shot) {
    EXPECT_EQ(shoot(shot, shot), shot);
    EXPECT_EQ(Catalog({stores}, options_.checkpoint.folder).checkpoints().at(0).id.step, shot);
  }
}

TEST_F(CheckpointerTest, ASecondRunThatCannotBeToldFromTheFirstDoesNotResumeIt) {
  const ScopedStore store(folder_ / ("reused-" + std::to_string(world_.rank())));
  options_.checkpoint.archive = folder_ / "one archive";
  first_run(5);
  EXPECT_FALSE(failure_to_start(MPI_COMM_WORLD));
  options_.checkpoint.folder = folder_ / "second shot";
  EXPECT_THAT([&] { first_run(5); }, ThrowsMessage<Error>(HasSubstr("an archive of its own")));
  options_.checkpoint.folder.clear();
  options_.checkpoint.archive.clear();
  first_run(5);
  EXPECT_THAT([&] { first_run(5); }, ThrowsMessage<Error>(HasSubstr("a checkpoint folder of its")));
}

TEST_F(CheckpointerTest, MachinesThatShareAStoreDoNotCountAsCopies) {
  const ScopedStore store(folder_ / "shared");
  EXPECT_THAT([&] { first_run(5); }, ThrowsMessage<Error>(HasSubstr("only 1 of 4 machines")));
}

TEST_F(CheckpointerTest, RefusesOneMachineUnlessOneCopyIsAskedFor) {
  on_ranks(0, 1, [&](MPI_Comm one) {
    EXPECT_THAT(failure_to_start(one).value().what(), HasSubstr("checkpoint_copies = 1"));
    EXPECT_FALSE(fs::exists(folder_));
    options_.checkpoint.copies = 1;
    EXPECT_FALSE(failure_to_start(one));
  });
}

TEST_F(CheckpointerTest, HalfOfTheMachinesStartOnlyOnTheOperatorsWord) {
  first_run(5);
  const auto before = listing();
  on_ranks(0, 2, [&](MPI_Comm half) {
    EXPECT_THAT(failure_to_start(half).value().what(), HasSubstr("SBX_FORCE_START"));
  });
  EXPECT_EQ(listing(), before);

  setenv("SBX_FORCE_START", "1", 1);
  on_ranks(0, 2,
           [&](MPI_Comm half) { EXPECT_EQ(Client(half, options_).restore().moment.step, 5); });
  unsetenv("SBX_FORCE_START");
}

TEST_F(CheckpointerTest, WipedStoresDoNotStartAfreshButResumeFromTheArchive) {
  options_.checkpoint.archive = folder_ / "archive";
  first_run(25);
  on_root([&] {
    for (int machine = 0; machine < 4; ++machine) fs::remove_all(store(machine));
  });
  const auto archive = std::exchange(options_.checkpoint.archive, {});
  EXPECT_THAT(failure_to_start(MPI_COMM_WORLD).value().what(), HasSubstr("step 25 was saved"));

  options_.checkpoint.archive = archive;
  Client client(MPI_COMM_WORLD, options_, 1);
  EXPECT_EQ(client.restore().moment.step, 25);
  EXPECT_EQ(client.u, client.exact(25));
}

TEST_F(CheckpointerTest, TheSecondJobOnAStoreFencesTheFirst) {
  Client first(MPI_COMM_WORLD, options_);
  first.restore();
  Client second(MPI_COMM_WORLD, options_);
  second.restore();
  EXPECT_EQ(first.run_to_halt().exit(), Exit::fenced);
  EXPECT_THAT(events(), Not(Contains("checkpoint_saved")));
  second.run_to(15);
  EXPECT_THAT(events(), Contains("checkpoint_saved"));
}

}  // namespace
}  // namespace sbx::checkpoint
