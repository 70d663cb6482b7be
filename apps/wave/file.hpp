#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "base/disk_work.hpp"
#include "sbx/error.hpp"

namespace wave {

/// An open file, read and written at given offsets. Errors name the file. Its work shows the
/// launcher that the rank is alive, however slow the disk is.
class File {
 public:
  /// An input. Its errors are `Exit::bad_input`, unless they are the disk's fault.
  static File open(const std::filesystem::path& path);
  /// An output, emptied. Its errors are `Exit::halted`.
  static File create(const std::filesystem::path& path);
  /// An output with what it has so far. It is made if there is none.
  static File go_on(const std::filesystem::path& path);
  /// An output file or folder, to be synced.
  static File reopen(const std::filesystem::path& path);

  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] std::int64_t size() const;
  /// Alike on machines that share the file. It differs for a copy, and after any change.
  [[nodiscard]] std::uint64_t stamp() const;
  [[nodiscard]] std::uint64_t inode() const;
  /// Of its content.
  [[nodiscard]] std::uint64_t digest() const { return digest(0, size(), 0); }
  /// Of its first `end` bytes, given the digest of a whole number of windows up to `first`.
  [[nodiscard]] std::uint64_t digest(std::int64_t first, std::int64_t end, std::uint64_t sum) const;
  static constexpr std::int64_t kWindowBytes = 1 << 20;
  void read(std::int64_t offset, std::span<std::byte> bytes) const;
  /// The first `count` bytes, or all of a shorter file.
  [[nodiscard]] std::string head(std::int64_t count) const;
  void write(std::int64_t offset, std::span<const std::byte> bytes) const;
  /// Makes a file's content durable, or a folder's entries.
  void sync() const;

 private:
  File(std::filesystem::path path, int flags, sbx::Exit on_error);
  [[noreturn]] void fail(const char* action) const;

  std::filesystem::path path_;
  sbx::Exit on_error_;
  int descriptor_;
  mutable sbx::PacedWriter writer_;
};

}  // namespace wave
