#include "input/run_file.hpp"

#include <fmt/ranges.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <new>

#include "base/environment.hpp"
#include "pulse/page.hpp"
#include "sbx/run.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;
using sbx::base::environment_text;

/// The run file's text as this job read it, which the launcher keeps on this machine until the job
/// ends. Its first line is the start that last used it.
class JobsCopy {
 public:
  explicit JobsCopy(const std::string& command)
      : start_(environment_text(sbx::pulse::kStartVariable)) {
    const auto roll = environment_text(sbx::pulse::kRollVariable);
    const auto key = environment_text(sbx::pulse::kJobVariable) + '\n' + command;
    if (!roll.empty()) path_ = fmt::format("{}-{:016x}", roll, XXH3_64bits(key.data(), key.size()));
  }

  /// Within one start, the command comes again only if a script gives it, which may edit the file.
  [[nodiscard]] bool is_of_an_earlier_start() const {
    std::ifstream file(path_);
    std::string start;
    return std::getline(file, start) && start != start_;
  }

  [[nodiscard]] std::string text() const {
    std::ifstream file(path_);
    std::string start;
    std::getline(file, start);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  /// A host that no launcher of sbx runs on has no place for it.
  void keep(const std::string& text) const {
    if (path_.empty()) return;
    const auto staged = fmt::format("{}.{}", path_, getpid());
    std::error_code ignored;
    if (std::ofstream(staged) << start_ << '\n' << text << std::flush)
      fs::rename(staged, path_, ignored);
  }

 private:
  std::string start_;
  std::string path_;
};

void require_same_overrides(const Team& team, const std::string& overrides) {
  const auto roots = team.broadcast(overrides);
  team.agree([&] {
    if (overrides == roots) return;
    throw bad_input(R"(--set gives "{}" on rank 0 but "{}" on rank {}; it must be the same on all)",
                    roots, overrides, team.rank());
  });
}

/// Only the root needs the file. But after a failure any machine may be the root, so a copy that
/// another rank can read must say the same.
std::string read_alike(const Team& team, const fs::path& path) {
  std::string text;
  team.agree([&] {
    if (team.is_root()) text = read_run_file(path);
  });
  text = team.broadcast(std::move(text));
  team.agree([&] {
    if (team.is_root() || access(path.c_str(), R_OK) != 0) return;
    if (say_the_same(text, read_run_file(path), path)) return;
    throw bad_input("{} differs between the machines of ranks 0 and {}; copy one file to all",
                    path.string(), team.rank());
  });
  return text;
}

/// Parsing takes some 35 times a list's size in memory, so only the root parses the receivers.
Settings parse_once(const Team& team, const std::string& text, const fs::path& path,
                    const std::vector<std::string>& overrides) {
  Settings settings;
  std::string rest;
  team.agree([&] {
    try {
      if (team.is_root()) settings = parse_settings(text, path, overrides, &rest);
    } catch (const std::bad_alloc&) {
      throw bad_input("{} is too large to parse in the memory of rank 0; give it fewer receivers",
                      path.string());
    }
  });
  rest = team.broadcast(std::move(rest));
  if (!team.is_root()) settings = parse_settings(rest, path, {});
  settings.dt_label = team.broadcast(settings.dt_label);
  settings.problem.receivers = team.broadcast(std::move(settings.problem.receivers));
  return settings;
}

}  // namespace

Settings load_settings(const Team& team, const fs::path& run_file, const fs::path& out,
                       const std::vector<std::string>& overrides) {
  const auto assignments = fmt::format("{}", fmt::join(overrides, " "));
  require_same_overrides(team, assignments);
  const JobsCopy copy(fmt::format("{}\n{}\n{}\n{}", fs::current_path().string(), run_file.string(),
                                  out.string(), assignments));
  const auto holder = static_cast<int>(team.max(copy.is_of_an_earlier_start() ? team.rank() : -1));
  const auto text = holder < 0 ? read_alike(team, run_file)
                               : team.broadcast(team.rank() == holder ? copy.text() : "", holder);
  auto settings = parse_once(team, text, run_file, overrides);
  const auto machines = sbx::machine_of_each_rank(team.comm());
  if (std::ranges::find(machines, machines[team.rank()]) == machines.begin() + team.rank()) {
    copy.keep(text);
  }
  return settings;
}

}  // namespace wave
