#include "run/exit_complaints.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <map>
#include <mutex>
#include <utility>

#include "sbx/run.hpp"

namespace sbx::run {
namespace {

struct Complaints {
  std::mutex mutex;
  std::map<std::pair<std::string, Exit>, std::string> by_run;
  pid_t process = 0;  ///< A forked child has none.
};

void fail_success(int status, void* context) {
  const auto& complaints = *static_cast<const Complaints*>(context);
  if (status != 0 || complaints.by_run.empty() || getpid() != complaints.process) return;
  const auto& [key, complaint] = *complaints.by_run.begin();
  fmt::print(stderr, "sbx: {}\n", complaint);
  std::fflush(nullptr);
  note_exit(key.second);
  _exit(static_cast<int>(key.second));
}

}  // namespace

void complain_at_exit(const std::string& run, Exit exit, const std::string& complaint) {
  static Complaints complaints;
  const std::scoped_lock lock(complaints.mutex);
  complaints.by_run.erase({run, exit});
  if (complaint.empty()) return;
  complaints.by_run[{run, exit}] = complaint;
  if (std::exchange(complaints.process, getpid()) == 0) on_exit(fail_success, &complaints);
}

}  // namespace sbx::run
