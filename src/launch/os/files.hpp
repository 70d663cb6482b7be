#pragma once

#include <unistd.h>

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>
#include "base/file.hpp"

namespace sbx::launch {

/// Passes on the result of a system call, or throws "cannot ACTION: REASON".
int check(int result, std::string_view action);

using base::Descriptor;

struct Pipe {
  Pipe();
  Descriptor read_end;
  Descriptor write_end;
};

/// Returns false if the descriptor did not take everything.
bool write_all(int descriptor, std::span<const std::byte> bytes);

/// Everything in and below a folder, as far as it can be read.
std::vector<std::filesystem::path> list_tree(const std::filesystem::path& folder);

/// Reads a file of up to 16 MiB that the user named. Throws `Exit::bad_input`.
std::string read_file(const std::filesystem::path& path);

}  // namespace sbx::launch
