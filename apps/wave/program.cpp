#include "program.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "job.hpp"

namespace wave {
namespace {

struct Arguments {
  std::string run_file;
  std::string out;
  std::vector<std::string> overrides;
};

/// Returns nothing if only help was asked for.
std::optional<Arguments> parse_arguments(const Team& team, int argc, char** argv) {
  Arguments arguments;
  CLI::App app(
      "Runs a 3D pseudo-spectral wave simulation through sbx. An MPI program; the same "
      "command, given again, resumes the run.",
      "sbx-wave");
  app.add_option("RUN.toml", arguments.run_file, "The run file")->required();
  app.add_option("--out", arguments.out, "The folder for the results")
      ->required()
      ->type_name("DIR");
  app.add_option("--set", arguments.overrides, "Overrides a key of the run file")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
  try {
    app.parse(argc, argv);
  } catch (const CLI::CallForHelp&) {
    if (team.is_root()) fmt::print("{}", app.help());
    return {};
  } catch (const CLI::ParseError& error) {
    throw bad_input("{}; usage: sbx-wave RUN.toml --out DIR [--set KEY=VALUE]...", error.what());
  }
  if (arguments.out.empty()) throw bad_input("--out must name a folder");
  return arguments;
}

/// Only the root needs the file. But after a failure any machine may be the root, so a copy that
/// another rank can read must say the same.
void check_own_copy(const Team& team, const std::string& path, const std::string& roots) {
  if (team.is_root() || access(path.c_str(), R_OK) != 0) return;
  if (say_the_same(roots, read_run_file(path), path)) return;
  throw bad_input("{} differs between the machines of ranks 0 and {}; copy one file to all", path,
                  team.rank());
}

Settings load_settings(const Team& team, const Arguments& arguments) {
  const auto overrides = fmt::format("{}", fmt::join(arguments.overrides, " "));
  const auto roots = team.broadcast(overrides);
  std::string text;
  team.agree([&] {
    if (overrides != roots) {
      throw bad_input(
          R"(--set gives "{}" on rank 0 but "{}" on rank {}; it must be the same on all)", roots,
          overrides, team.rank());
    }
    if (team.is_root()) text = read_run_file(arguments.run_file);
  });
  text = team.broadcast(std::move(text));
  team.agree([&] { check_own_copy(team, arguments.run_file, text); });
  return parse_settings(text, arguments.run_file, arguments.overrides);
}

}  // namespace

int run_program(int argc, char** argv) {
  const Stopwatch since_start;
  const Team team(argc, argv);
  try {
    if (const auto arguments = parse_arguments(team, argc, argv)) {
      run_job(team, load_settings(team, *arguments), arguments->out, since_start);
    }
  } catch (const std::exception& exception) {
    team.fail(as_error(exception));
  }
  return 0;
}

}  // namespace wave
