#include "program.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "input/run_file.hpp"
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

}  // namespace

int run_program(int argc, char** argv) {
  const Stopwatch since_start;
  // Every result is written from the store, so an old copy of a folder lacks nothing.
  setenv("SBX_ACCEPT_GAP", "1", 0);  // NOLINT(concurrency-mt-unsafe)
  const Team team(argc, argv);
  try {
    if (const auto arguments = parse_arguments(team, argc, argv)) {
      const auto& [run_file, out, overrides] = *arguments;
      const RunFile file(team, run_file, out, overrides);
      run_job(team, file, out, since_start);
      file.note_finished();
    }
  } catch (const std::exception& exception) {
    team.fail(as_error(exception));
  }
  return 0;
}

}  // namespace wave
