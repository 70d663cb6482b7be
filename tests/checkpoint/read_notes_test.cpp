// A job's last test of an archive goes on after a restart, and trusts nothing that has changed.
#include "store/read_notes.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/checksum.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {
namespace {

class ReadNotesTest : public testing::Test {
 protected:
  struct Killed {};

  ReadNotesTest() {
    std::filesystem::create_directories(folder_);
    std::filesystem::create_directories(own_.root());
    files_->write_and_sync(file(), 0, bytes_);
    entry_.size = std::ssize(bytes_);
    for (std::int64_t at = 0; at < entry_.size; at += kSegmentBytes) {
      entry_.checksum =
          base::checksum(std::span(bytes_).subspan(at, std::min(kSegmentBytes, entry_.size - at)),
                         entry_.checksum);
    }
  }
  ~ReadNotesTest() override { std::filesystem::remove_all(root_); }

  Path file() const { return folder_ / piece_name(id_); }

  /// A start of the job, which is slow enough to take notes. Returns how many bytes it has read.
  std::int64_t start(const std::string& job, bool is_sound, bool is_killed = false) {
    std::int64_t read_bytes = 0;
    try {
      ReadNotes notes(own_, job, [=] { is_killed ? throw Killed() : void(); });
      std::this_thread::sleep_for(std::chrono::milliseconds(101));
      EXPECT_EQ(notes.is_sound(archive_, folder_, id_, entry_, read_bytes), is_sound);
    } catch (const Killed&) {
      EXPECT_TRUE(is_killed);
    }
    return read_bytes;
  }

  std::unique_ptr<FileSystem> files_ = posix_file_system();
  Path root_ = Path(testing::TempDir()) / ("read-notes-" + std::to_string(getpid()));
  Store own_{*files_, root_ / "store"};
  Store archive_{*files_, root_ / "archive"};
  Path folder_ = archive_.root() / kCheckpointsFolder / folder_name({1, 1});
  Buffer bytes_ = Buffer(2 * kSegmentBytes + 5, std::byte{7});
  PieceId id_;
  PieceEntry entry_;
};

TEST_F(ReadNotesTest, ARestartGoesOnWithinAPiece) {
  EXPECT_EQ(start("job", true, true), kSegmentBytes);
  EXPECT_EQ(start("job", true), kSegmentBytes + 5);
  EXPECT_EQ(start("job", true), 0);
}

TEST_F(ReadNotesTest, AnotherJobReadsAll) {
  start("job", true);
  EXPECT_EQ(start("job2", true), entry_.size);
  EXPECT_EQ(start("job", true), entry_.size);
}

TEST_F(ReadNotesTest, AFileThatWasWrittenSinceIsReadAgain) {
  start("job", true);
  files_->write_and_sync(file(), 1, Buffer(1, std::byte{8}));
  EXPECT_EQ(start("job", false), entry_.size);
  EXPECT_EQ(start("job", false), entry_.size);
  files_->remove(file());
  start("job", false);
}

}  // namespace
}  // namespace sbx::checkpoint
