// Runs in turn resume from their archives alone, although one archive has fallen behind.
#include <gtest/gtest.h>

#include <fstream>

#include "turn_job.hpp"

namespace sbx::test {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kEvery = 10;

void on_first_rank(const std::function<void()>& action) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 0) action();
  MPI_Barrier(MPI_COMM_WORLD);
}

/// Returns the image, or 0 if it is dropped after step `last`.
double run_until(const Folder& folder, std::int64_t last, std::int64_t* resumed_at = nullptr) {
  Job job{.folder = folder.path, .first = resumed_at, .has_archives = true};
  Counter& a = job.make("a", kEvery).begin();
  Counter& b = job.make("b", kEvery).begin();
  while (job.next(a, b) && step_both(job, a, b)) {
    b.image += a.u[0] * b.u[0];
    if (a.run.steps_done() == last) return 0;
  }
  job.drain({&a, &b});
  return b.image;
}

class TurnArchives : public testing::TestWithParam<const char*> {};

TEST_P(TurnArchives, HaveACutInCommonAfterOneHasFailed) {
  const double right = run_until(Folder(), -1);
  const Folder folder;
  const fs::path gates = folder.path / "archives" / GetParam() / "drafts";
  run_until(folder, kEvery + 5);
  on_first_rank([&] {
    fs::remove_all(gates);
    std::ofstream(gates).put('\n');  // Nothing can be written there, even by root.
  });
  run_until(folder, 9 * kEvery + 5);
  on_first_rank([&] {
    fs::remove(gates);
    for (const char* name : {"a", "b"}) fs::remove_all(folder.path / name);
    int manifests = 0;
    for (const auto& file : fs::recursive_directory_iterator(folder.path / "archives")) {
      manifests += file.path().extension() == ".manifest" ? 1 : 0;
    }
    EXPECT_LE(manifests, 6);
  });
  std::int64_t resumed_at = 0;
  EXPECT_EQ(run_until(folder, -1, &resumed_at), right);
  EXPECT_EQ(resumed_at, kEvery);
}

TEST(EldestsArchive, GetsNoSaveAloneAfterItsPartnerFailed) {
  const Folder folder;
  const fs::path gates = folder.path / "archives/b/drafts";
  run_until(folder, kEvery + 5);
  on_first_rank([&] {
    fs::remove_all(gates);
    std::ofstream(gates).put('\n');
  });
  double right = 0;
  {
    Job job{.folder = folder.path, .has_archives = true};
    Counter& a = job.make("a", kEvery).begin();
    Counter& b = job.make("b", kEvery).begin();
    while (job.next(a, b) && step_both(job, a, b)) b.image += a.u[0] * b.u[0];
    job.drain({&b, &a});
    right = b.image;
  }
  on_first_rank([&] {
    fs::remove(gates);
    for (const char* name : {"a", "b"}) fs::remove_all(folder.path / name);
  });
  EXPECT_EQ(run_until(folder, -1), right);
}

TEST(EldestsArchive, FitsThatOfAWindowThatEndedAfterItsLastSave) {
  constexpr std::int64_t kWindow = 25;
  const Folder folder;
  for (const std::int64_t first : {std::int64_t{0}, 2 * kEvery}) {
    {
      Job job{.folder = folder.path, .has_archives = true};
      Counter& a = job.make("a", kEvery).begin();
      Counter& b = job.make("b", kEvery, kWindow).begin();
      EXPECT_EQ(b.first, first);
      while (b.run.steps_done() < kWindow && job.next(a, b)) step_both(job, a, b);
      b.end();
    }
    on_first_rank([&] {
      for (const char* name : {"a", "b"}) fs::remove_all(folder.path / name);
    });
  }
}

TEST(EldestsArchive, HasACutFromBeforeItsLastTurn) {
  constexpr std::int64_t kLast = 15;
  const Program program = [](Job& job) {
    job.has_archives = true;
    Counter& a = job.make("a", kEvery, kLast).begin();
    Counter& b = job.make("b", kEvery, kLast + 2).begin();
    for (; b.run.steps_done() < kLast + 2; b.image += 1) {
      job.next(a, b);
      if (a.run.steps_done() < kLast) a.run.step();
      job.pass();
      b.run.step();
    }
    b.end();
    a.end();
    return b.image;
  };
  for (const bool is_wiped : {false, true}) {
    const Folder folder;
    drop(program, folder, kLast);
    on_first_rank([&] {
      for (const char* name : {"a", "b"}) {
        if (is_wiped) fs::remove_all(folder.path / name);
      }
    });
    EXPECT_EQ(resumed(program, folder)(), kLast + 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Run, TurnArchives, testing::Values("a", "b"));

}  // namespace
}  // namespace sbx::test
