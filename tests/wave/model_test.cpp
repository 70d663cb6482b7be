#include "model/model.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <numeric>
#include <random>

#include "file.hpp"
#include "model/readers.hpp"

#include "model/long_reads.hpp"
#include "sbx/decomposition.hpp"

namespace wave {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Problem kProblem{.grid = {40, 21, 33}, .spacing_m = {20, 20, 20}};
const Box kWhole{{}, kProblem.grid};

std::vector<Model> built_in() {
  return {LayeredModel{{1500, 2500, 4500}, {100, 410}}, RandomModel{1500, 4500}, BasinModel{}};
}

TEST(BuiltInModel, RepeatsAlikeInBoxesThatMeetPartsOfItsPeriod) {
  const Index3 period{9, 21, 8};
  Problem once = kProblem;
  once.grid = period;
  std::mt19937 random(1);
  for (const auto& model : built_in()) {
    const auto whole = read_speeds(model, once, {{}, period});
    for (int draw = 0; draw < 100; ++draw) {
      Box box;
      for (std::size_t axis = 0; axis < 3; ++axis) {
        box.origin[axis] = static_cast<std::int64_t>(random() % kProblem.grid[axis]);
        box.extent[axis] =
            static_cast<std::int64_t>(random() % (kProblem.grid[axis] - box.origin[axis] + 1));
      }
      const auto speeds = read_repeated(model, period, kProblem, box);
      for_each_node(box, [&](Index3 node, std::int64_t at) {
        for (std::size_t axis = 0; axis < 3; ++axis) node[axis] %= period[axis];
        ASSERT_EQ(speeds.at(at), whole[offset_in({{}, period}, node)]) << draw;
      });
    }
  }
}

TEST(BuiltInModel, IsTheSameInAnyBox) {
  const Box part{{7, 3, 0}, {11, 16, 33}};
  for (const auto& model : built_in()) {
    const auto whole = read_speeds(model, kProblem, kWhole);
    const auto speeds = read_speeds(model, kProblem, part);
    for_each_node(
        part, [&](auto node, auto at) { ASSERT_EQ(speeds[at], whole[offset_in(kWhole, node)]); });
    EXPECT_THAT(std::ranges::min(whole), testing::AllOf(testing::Ge(1500), testing::Lt(1800)));
    EXPECT_THAT(std::ranges::max(whole), testing::AllOf(testing::Gt(4200), testing::Le(4700)));
  }
}

// Stores that users hold are matched against these digests.
TEST(BuiltInModel, NeverChanges) {
  std::vector<std::uint64_t> digests;
  for (const auto& model : built_in()) {
    digests.push_back(digest_speeds(read_speeds(model, kProblem, kWhole), kProblem.grid, kWhole));
  }
  EXPECT_THAT(digests, testing::ElementsAre(3763386343817931817U, 10185303770682906037U,
                                            10208904390343722185U));
}

TEST(BuiltInModel, StartsALayerAtItsDepth) {
  const auto column = read_speeds(built_in().front(), kProblem, {{0, 0, 4}, {1, 1, 2}});
  EXPECT_THAT(column, testing::ElementsAre(1500, 2500));
}

class SharedSegy : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(SHARED_DATA)) GTEST_SKIP() << "no shared data";
  }
  static FileModel file(const char* name) {
    // They are seismic traces in time.
    return {.path = std::filesystem::path(SHARED_DATA) / "segy" / name,
            .format = FileFormat::segy,
            .check_spacing = false};
  }
};

TEST_F(SharedSegy, FourEncodingsOfF3ReadAlike) {
  const Index3 grid{23, 18, 75};
  const auto f3 = read_segy(file("f3.sgy"), {grid}, {{}, grid});
  EXPECT_EQ(std::accumulate(f3.begin(), f3.end(), 0.0), 780251);
  EXPECT_EQ(std::ranges::min(f3), -10239);
  EXPECT_EQ(std::ranges::max(f3), 10827);
  for (const auto* name : {"f3-lsb.sgy", "Format1msb.sgy", "Format5lsb.sgy"}) {
    EXPECT_EQ(read_segy(file(name), {grid}, {{}, grid}), f3) << name;
  }
  EXPECT_THAT(
      [&] {
        read_speeds(file("f3.sgy"), {.grid = grid}, {{}, grid});
      },
      ThrowsMessage<sbx::Error>(HasSubstr("speeds must be positive")));
}

// Its values spell out inline.crossline, and then the sample.
TEST_F(SharedSegy, InlinesRunAlongX) {
  const auto values = read_segy(file("small.sgy"), {{5, 5, 50}}, {{3, 1, 7}, {1, 1, 1}});
  EXPECT_THAT(values, testing::ElementsAre(testing::DoubleNear(4.21007, 2e-6)));
}

TEST(LayeredModel, ALayerStartsAtTheNodeOfItsDepthDespiteRoundOff) {
  for (const int tenths : {3, 7, 121, 167}) {
    const Problem problem{.grid = {1, 1, 200}, .spacing_m = {1, 1, tenths / 10.0}};
    for (int node = 1; node < 200; ++node) {
      const LayeredModel model{{1, 2}, {node * tenths / 10.0}};
      ASSERT_EQ(evaluate(model, problem, {{0, 0, node - 1}, {1, 1, 2}}), (std::vector{1.0, 2.0}));
    }
  }
}

/// Of a file of zeros, but for one byte if `changed` is not negative.
std::uint64_t digest_of(std::int64_t size, std::int64_t changed, int parts) {
  const auto path = std::filesystem::temp_directory_path() / fmt::format("sbx-model-{}", getpid());
  File::create(path).write(std::max<std::int64_t>(changed, 0),
                           std::vector(changed < 0 ? 0 : 1, std::byte{1}));
  std::filesystem::resize_file(path, size);
  std::uint64_t digest = 0;
  for (int part = 0; part < parts; ++part) digest += digest_file(path, part, parts);
  std::filesystem::remove(path);
  return digest;
}

TEST(FileStamp, TellsACopyFromTheFileItself) {
  namespace fs = std::filesystem;
  const auto folder = fs::temp_directory_path() / fmt::format("sbx-stamp-{}", getpid());
  fs::create_directory(folder);
  File::create(folder / "model").write(0, std::vector(1, std::byte{1}));
  fs::create_symlink(folder / "model", folder / "link");
  fs::copy_file(folder / "model", folder / "copy");
  fs::last_write_time(folder / "copy", fs::last_write_time(folder / "model"));
  const auto stamp = [&](const char* name) { return File::open(folder / name).stamp(); };
  EXPECT_EQ(stamp("link"), stamp("model"));
  EXPECT_NE(stamp("copy"), stamp("model"));
  fs::remove_all(folder);
}

TEST(FileDigest, ShowsTheSizeAndAnyByteHoweverManyRanksShareIt) {
  for (const std::int64_t size : {1, 257, 20'000'001}) {
    const auto plain = digest_of(size, -1, 1);
    EXPECT_EQ(digest_of(size, -1, 7), plain);
    EXPECT_NE(digest_of(size + 1, -1, 1), plain);
    for (int ninth = 0; ninth <= 9; ++ninth) {
      EXPECT_NE(digest_of(size, (size - 1) * ninth / 9, 3), plain);
    }
  }
}

TEST(LongReads, FillTheGridWithWholeLines) {
  const Index3 grid{6400, 6400, 6200};
  std::vector<int> machines(4096);
  for (int rank = 0; rank < 4096; ++rank) machines[rank] = rank * 1000 / 4096;
  for (const bool coded : {false, true}) {
    const sbx::Decomposition decomposition(grid, machines, coded);
    const auto homes = decomposition.homes();
    EXPECT_TRUE(std::ranges::equal(boxes_to_read(grid, homes, kGridOrder), homes));
    std::int64_t nodes = 0;
    for (const Box& box : boxes_to_read(grid, homes, {2, 1, 0})) {
      EXPECT_EQ(box.extent[0], grid[0]);
      EXPECT_LT(box.extent[2], 200);
      EXPECT_LT(sbx::volume(box.extent), 1.5 * sbx::volume(grid) / 4096);
      nodes += sbx::volume(box.extent);
    }
    EXPECT_EQ(nodes, sbx::volume(grid));
  }
}

}  // namespace
}  // namespace wave
