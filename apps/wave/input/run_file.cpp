#include "input/run_file.hpp"

#include <fmt/ranges.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <new>

#include "sbx/run.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

/// Stands in place of the text, for the rest of the job.
constexpr std::string_view kFinished = "finished";

/// The launcher keeps it on this machine until the job ends. Empty under any other launcher.
std::string path_of_copy(const std::string& command) {
  const auto roll = variable("SBX_JOB_ROLL");
  const auto key = variable("SBX_JOB") + '\n' + command;
  return roll.empty() ? "" : fmt::format("{}-{:016x}", roll, XXH3_64bits(key.data(), key.size()));
}

std::string read_copy(const std::string& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

/// A host that no launcher of sbx runs on has no place for it.
void write_copy(const std::string& path, std::string_view text) {
  if (path.empty()) return;
  const auto staged = fmt::format("{}.{}", path, getpid());
  std::error_code ignored;
  if (std::ofstream(staged) << text << std::flush) fs::rename(staged, path, ignored);
}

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

RunFile::RunFile(const Team& team, const fs::path& path, const fs::path& out,
                 const std::vector<std::string>& overrides) {
  const auto assignments = fmt::format("{}", fmt::join(overrides, " "));
  require_same_overrides(team, assignments);
  if (team.is_first_on_machine()) {
    copy_ = path_of_copy(fmt::format("{}\n{}\n{}\n{}", fs::current_path().string(), path.string(),
                                     out.string(), assignments));
  }
  // Its first line is the start that read it. Within one start, only a script gives it again.
  const auto start = variable("SBX_JOB_START") + '\n';
  const auto copy = read_copy(copy_);
  const bool is_scripts = team.max(copy == kFinished || copy.starts_with(start) ? 1 : 0) > 0;
  const auto holder = static_cast<int>(team.max(copy.empty() || is_scripts ? -1 : team.rank()));
  const auto text = holder < 0 ? read_alike(team, path)
                               : team.broadcast(copy.substr(copy.find('\n') + 1), holder);
  settings_ = parse_once(team, text, path, overrides);
  write_copy(copy_, is_scripts ? std::string(kFinished) : start + text);
}

void RunFile::note_finished() const { write_copy(copy_, kFinished); }

}  // namespace wave
