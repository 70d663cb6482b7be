#pragma once

#include <chrono>
#include <string>

namespace sbx::pulse {

/// Open MPI polls shared memory in user mode, which a launcher cannot tell from computing. While
/// this file exists, it yields in its waits, and so shows them. A thread looks once in each period.
/// Other MPIs are left alone. See journal/where-a-rank-is.md.
void show_waits_on_request(std::string file, std::chrono::duration<double> period);

}  // namespace sbx::pulse
