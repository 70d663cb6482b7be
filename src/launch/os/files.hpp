#pragma once

#include <unistd.h>

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace sbx::launch {

/// Passes on the result of a system call, or throws "cannot ACTION: REASON".
int check(int result, std::string_view action);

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
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

struct Pipe {
  Pipe();
  Descriptor read_end;
  Descriptor write_end;
};

/// Returns false if the descriptor did not take everything.
bool write_all(int descriptor, std::span<const std::byte> bytes);

/// Writes a line to standard error. A full disk there must not end the job, so it never throws.
void tell_user(std::string_view news);

/// Everything in and below a folder, as far as it can be read.
std::vector<std::filesystem::path> list_tree(const std::filesystem::path& folder);

/// Reads a file of up to 16 MiB that the user named. Throws `Exit::bad_input`.
std::string read_file(const std::filesystem::path& path);

}  // namespace sbx::launch
