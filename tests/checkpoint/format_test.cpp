#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/checksum.hpp"
#include "sbx/error.hpp"
#include "store/catalog.hpp"
#include "store/event.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {
namespace {

const Path kGolden = SBX_GOLDEN_FOLDER;

Buffer golden(const std::string& name) {
  return Store(*posix_file_system(), kGolden / "archive").read_record(name);
}

Manifest golden_manifest() { return Catalog({kGolden}).checkpoints().at(0).manifest.value(); }

TEST(BestFirst, GoesByStepAndThenByAge) {
  const auto saved = [](std::uint64_t run, std::int64_t start, std::int64_t step) {
    return SetId{{start, run << 32 | static_cast<std::uint64_t>(start)}, step, step};
  };
  const std::vector order{saved(1, 1, 90), saved(1, 2, 70), saved(2, 5, 60),
                          saved(1, 2, 40), saved(1, 1, 40), saved(2, 5, 20)};
  EXPECT_EQ(best_first({order.begin(), order.end()}), order);
}

/// The golden state on a mesh of pencils, four to a machine, with three kept arrays.
Manifest manifest_of_mesh(int side) {
  Manifest manifest = golden_manifest();
  const int machines = side * side / 4;
  manifest.machines.resize(machines, "10.200.100.100:7000");
  manifest.sets.resize(4, {{}, {manifest.state().items[0]}, {}});
  std::mt19937_64 random(side);
  for (PieceSet& set : manifest.sets) {
    for (Item& item : set.items) item.grid = {2048, 2048, 2048};
    set.pieces.clear();
    for (int rank = 0; rank < side * side; ++rank) {
      const std::int64_t width = 2048 / side;
      const Box box{{rank / side * width, rank % side * width, 0}, {width, width, 2048}};
      set.pieces.push_back({std::vector(set.items.size(), box),
                            static_cast<std::int64_t>(random() % 1'000'000),
                            random(),
                            {rank / 4, (rank / 4 + machines / 2) % machines}});
      if (rank % 1000 == 3) set.pieces.back().holders.push_back(1);
    }
  }
  return manifest;
}

TEST(Columns, KeepAllOfALargeManifestInLittleMoreThanItsChecksums) {
  const Manifest manifest = manifest_of_mesh(64);
  EXPECT_EQ(to_bytes(unseal<Manifest>(seal(manifest))), to_bytes(manifest));
  std::printf("%zu B in columns, %zu B in rows\n", seal(manifest).size(),
              to_bytes(manifest).size());
  EXPECT_LT(seal(manifest).size(), 14 * 4 * 4096);
}

TEST(Columns, WithAnyByteChangedAreReadOrRefused) {
  const Buffer sound = seal(manifest_of_mesh(4));
  for (std::size_t at = 12; at + 8 < sound.size(); ++at) {
    for (const std::byte flip : {std::byte{1}, std::byte{0x7f}, std::byte{0x80}}) {
      Buffer bytes(sound.begin(), sound.end() - 8);
      bytes[at] ^= flip;
      base::ByteWriter(bytes).put(base::checksum(bytes));
      EXPECT_NO_THROW(unseal_if_whole<Manifest>(bytes));
    }
  }
}

TEST(Golden, RecordsKeepTheirMeaning) {
  const Manifest manifest = golden_manifest();
  EXPECT_EQ(manifest.id().step, 60);
  EXPECT_EQ(manifest.id().incarnation.number, 1);
  EXPECT_THAT(manifest.machines, testing::ElementsAre("m0", "m1"));
  EXPECT_EQ(manifest.state().items[0], (Item{"wave", ItemKind::wave_pair, 4, {8, 7, 9}}));
  EXPECT_EQ(manifest.state().pieces[1].boxes[0], (Box{{4, 0, 0}, {4, 7, 9}}));
  EXPECT_THAT(manifest.state().pieces[1].holders, testing::ElementsAre(1, 0));
  EXPECT_EQ(unseal<Mark>(golden(kMarkName)).saved, manifest.id());
  EXPECT_EQ(unseal<Roster>(golden(kRosterName)).groups, std::vector(1, manifest.machines));
}

TEST(Golden, WritingGivesTheSameBytes) {
  const Manifest manifest = golden_manifest();
  EXPECT_EQ(seal(manifest), golden(manifest_name(manifest.id())));
  EXPECT_EQ(seal(unseal<Mark>(golden(kMarkName))), golden(kMarkName));
  EXPECT_EQ(seal(unseal<Roster>(golden(kRosterName))), golden(kRosterName));

  const PieceId id{manifest.id(), 1};
  const Buffer file = golden(piece_name(id));
  std::vector<Buffer> sections;
  for (const auto section : parse_piece(file, id))
    sections.emplace_back(section.begin(), section.end());
  const PieceImage image(id, sections);
  EXPECT_EQ(image.segment(0), file);
  EXPECT_EQ(image.checksum(), manifest.state().pieces[1].checksum);
}

TEST(Golden, AManifestOfFormat2ListsItsSeries) {
  const Buffer bytes = posix_file_system()->read(kGolden / "series.manifest", 0, kMostRecordBytes);
  const auto manifest = unseal<Manifest>(bytes);
  EXPECT_EQ(seal(manifest), bytes);
  const SeriesIndex& index = manifest.series.at(0);
  EXPECT_EQ(index.item, (Item{"field", ItemKind::series, 4, {7, 9, 12}}));
  EXPECT_THAT(index.parts.at(0).steps,
              testing::ElementsAre(10, std::nullopt, std::nullopt, 40, 50));
  EXPECT_EQ(index.frames().at(40).set, manifest.sets.at(1).id);
}

/// From `counting_series.py out 7 erase`, on two ranks.
TEST(Golden, AManifestOfFormat3LeavesThePiecesToLists) {
  const Buffer bytes = posix_file_system()->read(kGolden / "amended.manifest", 0, kMostRecordBytes);
  const auto manifest = unseal<Manifest>(bytes);
  EXPECT_EQ(seal(manifest), bytes);
  EXPECT_EQ(manifest.sets.size(), 1);
  EXPECT_GT(manifest.id(), manifest.state().id);
  EXPECT_THAT(manifest.discarded, testing::Contains(manifest.series.at(1).parts.at(0).set));

  const Buffer listed = posix_file_system()->read(kGolden / "part.list", 0, kMostRecordBytes);
  const auto list = unseal<PartList>(listed);
  EXPECT_EQ(seal(list), listed);
  EXPECT_EQ(list.set.id, manifest.parts().at(0).set);
  EXPECT_EQ(list.set.pieces.at(1).boxes.at(0), (Box{{3, 0, 0}, {3, 4, 5}}));
}

TEST(Records, EveryFlippedBitAndEveryCutIsDamage) {
  Buffer bytes = seal(golden_manifest());
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_FALSE(unseal_if_whole<Manifest>(std::span(bytes).first(at)));
    for (int bit = 0; bit < 8; ++bit) {
      bytes[at] ^= std::byte(1 << bit);
      EXPECT_FALSE(unseal_if_whole<Manifest>(bytes));
      bytes[at] ^= std::byte(1 << bit);
    }
  }
}

TEST(Records, ALaterFormatIsRefusedAndNotTakenForDamage) {
  Buffer bytes = golden(kMarkName);
  bytes[8] = std::byte{2};
  bytes.resize(bytes.size() - 8);
  base::ByteWriter(bytes).put(base::checksum(bytes));
  EXPECT_THAT([&] { unseal_if_whole<Mark>(bytes); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("use a newer sbx")));
}

TEST(Records, AManifestThatContradictsItselfIsDamage) {
  Manifest outside = golden_manifest();
  outside.sets[0].pieces[0].boxes[0].origin[2] = 1;
  EXPECT_FALSE(unseal_if_whole<Manifest>(seal(outside)));
  Manifest unheld = golden_manifest();
  unheld.machines.pop_back();
  EXPECT_FALSE(unseal_if_whole<Manifest>(seal(unheld)));
}

TEST(Records, WhatCouldNotBeReadBackIsNotSealed) {
  Manifest outside = golden_manifest();
  outside.sets[0].pieces[0].boxes[0].origin[2] = 1;
  EXPECT_THROW(seal_readable(outside), Error);
  // Untouched pages cost nothing, and the size is refused before any is read.
  const auto huge = std::make_unique_for_overwrite<std::byte[]>(kMostRecordBytes + 1);  // NOLINT
  EXPECT_THAT([&] { unseal<Manifest>(std::span(huge.get(), kMostRecordBytes + 1)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("limit of 1 GiB")));
}

TEST(Pieces, SegmentsSpanSectionsAndTheChecksumChainsOverThem) {
  std::vector<Buffer> sections{
      Buffer(kSegmentBytes + 5, std::byte{1}), {}, Buffer(kSegmentBytes, std::byte{2})};
  const PieceImage image({}, sections);
  Buffer file;
  std::uint64_t chained = 0;
  while (std::ssize(file) < image.size()) {
    const Buffer segment = image.segment(std::ssize(file));
    chained = base::checksum(segment, chained);
    file.insert(file.end(), segment.begin(), segment.end());
  }
  EXPECT_EQ(image.checksum(), chained);
  EXPECT_EQ(piece_checksum(file), chained);
  EXPECT_TRUE(std::ranges::equal(parse_piece(file, {}), sections, std::ranges::equal));
  EXPECT_THROW(parse_piece(file, {{}, 1}), Error);
}

TEST(Names, OnlyExactNamesParse) {
  const PieceId id{{{1'234'567, 0xab}, 4, 5'000'000'000}, 17};
  EXPECT_EQ(piece_name(id), "i1234567-00000000000000ab-n000004-step5000000000-rank17.piece");
  EXPECT_EQ(parse_piece_name(piece_name(id)), id);
  EXPECT_EQ(parse_manifest_name(manifest_name(id.set)), id.set);
  EXPECT_EQ(parse_set_prefix(piece_name(id) + ".1.draft"), id.set);
  EXPECT_FALSE(parse_piece_name(piece_name(id) + ".1.draft"));
  EXPECT_FALSE(parse_manifest_name(piece_name(id)));
  EXPECT_FALSE(parse_folder_name("i1-ab"));
}

TEST(Events, AreOneLineOfJsonWhateverTheText) {
  EXPECT_EQ(Event("restored", 7).with("reason", "a \"b\"\n\xff").line(1.5, 2),
            R"({"time": 1.500000, "event": "restored", "step": 7, "incarnation": 2, )"
            "\"reason\": \"a \\\"b\\\"\\n\xef\xbf\xbd\"}\n");
}

}  // namespace
}  // namespace sbx::checkpoint
