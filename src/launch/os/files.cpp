#include "launch/os/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "sbx/error.hpp"

namespace sbx::launch {

int check(int result, std::string_view action) {
  if (result >= 0) return result;
  throw Error(Exit::halted, fmt::format("cannot {}: {}", action, std::strerror(errno)));
}

Pipe::Pipe() {
  std::array<int, 2> ends{};
  check(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  read_end = Descriptor(ends[0]);
  write_end = Descriptor(ends[1]);
}

bool write_all(int descriptor, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (written <= 0) return false;
    bytes = bytes.subspan(written);
  }
  return true;
}

void tell_user(std::string_view news) {
  const std::string line = fmt::format("sbx: {}\n", news);
  write_all(STDERR_FILENO, std::as_bytes(std::span(line)));
}

std::vector<std::filesystem::path> list_tree(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(folder, error), end;
       !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::string read_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxBytes = std::size_t{16} << 20;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 16384> buffer{};
  ssize_t size = file.get() < 0 ? -1 : 1;
  while (size > 0 && text.size() <= kMaxBytes) {
    size = read(file.get(), buffer.data(), buffer.size());
    text.append(buffer.data(), std::max<ssize_t>(size, 0));
  }
  if (size == 0) return text;
  throw Error(Exit::bad_input, fmt::format("cannot read {}: {}", path.string(),
                                           size < 0 ? std::strerror(errno) : "it is over 16 MiB"));
}

}  // namespace sbx::launch
