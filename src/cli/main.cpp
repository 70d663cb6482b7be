#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string_view>

#include "cli/command.hpp"
#include "sbx/error.hpp"

namespace sbx::cli {
namespace {

std::map<std::string_view, const Command*>& commands() {
  static std::map<std::string_view, const Command*> by_name;
  return by_name;
}

std::vector<std::string> after_dashes;

int dispatch(int argc, char** argv) {
  // CLI11 would take an argument such as [1,2] for a list, so it never sees the program's.
  char** const dashes = std::find(argv, argv + argc, std::string_view("--"));
  if (dashes != argv + argc) after_dashes.assign(dashes + 1, argv + argc);

  CLI::App app("Start, watch and inspect simulations that use sbx.", "sbx");
  app.set_version_flag("--version", "sbx " SBX_VERSION);
  app.require_subcommand(1);
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, command] : commands()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary);
    actions[subcommand] = command->define(*subcommand);
  }
  try {
    app.parse(static_cast<int>(dashes - argv), argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(Exit::bad_input);
  }
  return actions.at(app.get_subcommands().front())();
}

}  // namespace

const std::vector<std::string>& program_to_run() {
  if (after_dashes.empty()) throw Error(Exit::bad_input, "give the program to run after --");
  return after_dashes;
}

Command::Command(const char* command_name, const char* command_summary,
                 Define define_options) noexcept
    : name(command_name), summary(command_summary), define(define_options) {
  commands()[name] = this;
}

}  // namespace sbx::cli

int main(int argc, char** argv) {
  try {
    return sbx::cli::dispatch(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());  // fmt would throw if the disk is full.
    const auto* ours = dynamic_cast<const sbx::Error*>(&error);
    return static_cast<int>(ours != nullptr ? ours->exit() : sbx::Exit::halted);
  }
}
