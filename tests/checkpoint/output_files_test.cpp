#include "store/output_files.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace sbx::checkpoint {
namespace {

/// An output folder with `folders` of `files` each, where a lookup is a round trip. One file is a
/// stream's.
class SharedDisk final : public FileSystem {
 public:
  SharedDisk(int folders, int files) : folders_(folders), files_(files) {}

  std::vector<std::string> list(const Path& folder) override {
    count_trip();
    const bool is_top = folder == "/out/";
    if (!is_top && !is_folder(folder)) return {};
    std::vector<std::string> names(is_top ? folders_ : files_);
    for (int i = 0; std::string & name : names)
      name = fmt::format("{}{}", is_top ? "folder" : "file", i++);
    if (folder == "/out/folder0") names.push_back(stream_note_of("file0"));
    return names;
  }
  std::optional<Status> status_of(const Path& path) override {
    count_trip();
    if (is_folder(path)) return Status{true};
    const bool exists = path.filename().native().starts_with("file") ||
                        path == stream_note_of("/out/folder0/file0");
    return exists ? std::optional(Status{}) : std::nullopt;
  }
  std::int64_t birth_of(const Path& /*path*/) override {
    count_trip();
    return 0;
  }
  void side_by_side(const std::vector<std::function<void()>>& calls) override {
    const double outer = std::exchange(width_, width_ * static_cast<double>(calls.size()));
    for (const auto& call : calls) call();
    width_ = outer;
  }
  void write_and_sync(const Path& /*file*/, std::int64_t /*offset*/,
                      std::span<const std::byte> bytes) override {
    written.assign(bytes.begin(), bytes.end());
  }
  Buffer read(const Path& /*file*/, std::int64_t /*offset*/, std::int64_t /*count*/) override {
    return {};
  }
  void append(const Path& /*file*/, std::span<const std::byte> /*bytes*/, bool /*sync*/) override {}
  void make_folder(const Path& /*folder*/) override {}
  void sync_folder(const Path& /*folder*/) override {}
  void rename(const Path& /*from*/, const Path& /*to*/) override {}
  void link(const Path& /*file*/, const Path& /*name*/) override {}
  void remove(const Path& /*path*/) override {}

  double trips_in_a_row = 0;
  Buffer written;

 private:
  static bool is_folder(const Path& path) { return path.filename().native().starts_with("folder"); }
  void count_trip() { trips_in_a_row += 1 / width_; }

  int folders_;
  int files_;
  double width_ = 1;
};

TEST(OutputFiles, ASaveLooksThemUpSideBySide) {
  constexpr int kFiles = 20'000;
  for (const int folders : {1, 5, kFiles / 2}) {
    SharedDisk disk(folders, kFiles / folders);
    EXPECT_TRUE(list_output_files(Store(disk, "/out/.sbx", Incarnation{1, 1}), {}, 0));
    std::set<std::string> names;
    for (const Reached::File& file : unseal<Reached>(disk.written).files) names.insert(file.name);
    EXPECT_EQ(names.size(), kFiles - 1);
    EXPECT_FALSE(names.contains("folder0/file0"));
    EXPECT_LT(disk.trips_in_a_row, kFiles / 16) << folders << " folders";
  }
}

}  // namespace
}  // namespace sbx::checkpoint
