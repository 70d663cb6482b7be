#include "launch/ranks/forwarding.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/process.hpp"
#include "launch/ranks/open_mpi_files.hpp"
#include "pulse/page.hpp"

namespace sbx::launch {
namespace {

namespace fs = std::filesystem;

/// The file that `execvp` would run, behind all links. Empty if there is none.
fs::path find_program(const std::string& name) {
  std::error_code absent;
  if (name.find('/') != std::string::npos) return fs::canonical(name, absent);
  std::istringstream folders(base::environment_text("PATH"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path file = fs::path(folder) / name;
    if (access(file.c_str(), X_OK) == 0) return fs::canonical(file, absent);
  }
  return {};
}

/// An option holds for one program of `mpirun A : B`. The user's own come later, and so win.
std::vector<std::string> with_options(const std::vector<std::string>& command,
                                      const std::vector<std::string>& options) {
  std::vector<std::string> words;
  for (const std::string& word : command) {
    words.push_back(word);
    if (words.size() == 1 || word == ":") words.insert(words.end(), options.begin(), options.end());
  }
  return words;
}

}  // namespace

bool takes_x_options(const std::vector<std::string>& command) {
  const fs::path program = find_program(command.front());
  if (program.filename() != "orterun") return false;
  static const std::regex kMayBringList("--?(tune|am|app)|mca_(base_)?(env|param_file).*");
  const auto may_bring_list = [](const auto& word) {
    return std::regex_match(word, kMayBringList);
  };
  if (std::ranges::any_of(command, may_bring_list)) return false;
  if (current_environment().contains("OMPI_MCA_mca_base_env_list")) return false;
  const auto in_files = parameters_in_files(program.parent_path() / "ompi_info");
  return in_files && !in_files->contains("mca_base_env_list");
}

void forward_variables(Child& launcher, bool adds_x_options) {
  Environment& environment = launcher.environment;
  std::erase_if(environment, [](const auto& entry) { return pulse::carried_name(entry.first); });
  Environment copies;
  std::vector<std::string> options;
  for (const auto& [name, value] : environment) {
    if (!name.starts_with("SBX_")) continue;
    for (const std::string_view prefix : pulse::kCarrierPrefixes) {
      copies[std::string(prefix) + name] = value;
    }
    options.insert(options.end(), {"-x", name});
  }
  environment.merge(copies);
  if (adds_x_options) launcher.arguments = with_options(launcher.arguments, options);
}

void keep_variables_on_this_host() {
  for (const char* name : pulse::kHostVariables) {
    const std::string value = base::environment_text(name);
    unsetenv(name);
    if (value.empty()) continue;
    setenv((std::string(name) + pulse::kOnHostSuffix).c_str(),
           fmt::format("{} {}", base::host_name(), value).c_str(), 1);
  }
}

}  // namespace sbx::launch
