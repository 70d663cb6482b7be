#pragma once

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <span>
#include <utility>

namespace sbx::base {

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

/// An open file or folder. Failures throw `std::system_error`, and name it.
class File {
 public:
  /// `flags` are those of open(2).
  File(std::filesystem::path path, int flags);

  [[nodiscard]] int get() const { return descriptor_.get(); }
  [[nodiscard]] std::int64_t size() const;
  /// Returns how many it has read, which is less than all only at the end of the file.
  [[nodiscard]] std::size_t read(std::int64_t offset, std::span<std::byte> bytes) const;
  void write(std::int64_t offset, std::span<const std::byte> bytes) const;
  /// Never call it again after a failure: Linux has marked the pages clean, so it would lie.
  void sync() const;
  [[noreturn]] void fail(const char* verb, int code = errno) const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
};

/// Makes the names in `folder` survive a power loss. Throws `std::system_error`.
void sync_folder(const std::filesystem::path& folder);

}  // namespace sbx::base
