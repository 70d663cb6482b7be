#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace sbx::launch {

/// The files through which Open MPI's ranks on one host send each other messages, by name.
using Segments = std::map<std::string, std::filesystem::path>;

/// Those that the process has mapped, and that this one can read.
Segments segments_of(pid_t pid);

/// Changes with the messages that pass through them, which are numbered. A wait only reads them.
std::uint64_t digest_of(const Segments& segments);

}  // namespace sbx::launch
