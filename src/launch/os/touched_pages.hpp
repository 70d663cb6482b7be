#pragma once

#include <sys/types.h>

#include <cstdint>

namespace sbx::launch {

/// At least how many pages of its own memory a process has read or written since the last call for
/// it, also within system calls. 0 if the kernel does not tell. It takes seconds for 100 GB.
std::int64_t take_touched_pages(pid_t pid);

}  // namespace sbx::launch
