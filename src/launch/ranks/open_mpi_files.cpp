#include "launch/ranks/open_mpi_files.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <regex>
#include <sstream>

#include "launch/os/process.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

std::string ask(const std::filesystem::path& ompi_info) {
  Pipe output;
  const Descriptor nothing(check(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"));
  Child child{.arguments = {ompi_info, "--all", "--parsable"},
              .descriptors = {{STDIN_FILENO, nothing.get()},
                              {STDOUT_FILENO, output.write_end.get()},
                              {STDERR_FILENO, nothing.get()}}};
  // Loading the components would take 20 times as long, and open the network's devices.
  child.environment["OMPI_MCA_mca_base_component_path"] = "/dev/null";
  pid_t pid = 0;
  try {
    pid = spawn(child);
  } catch (const Error&) {
    return "";
  }
  output.write_end = Descriptor();
  std::string text;
  std::array<char, 65536> buffer{};
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(
                              read(output.read_end.get(), buffer.data(), buffer.size()))) > 0;) {
    text.append(buffer.data(), static_cast<std::size_t>(size));
  }
  waitpid(pid, nullptr, 0);
  return text;
}

/// A line is `NAME = VALUE`, or has any number of `--mca NAME VALUE` and `-x VARIABLE`.
void add_names(const std::string& file, std::set<std::string>& names) {
  static const std::regex kName(R"(^\s*(\w+)\s*=|(?:^|\s)--?mca\s+(\w+))");
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    line = line.substr(0, line.find('#'));
    for (std::sregex_iterator name(line.begin(), line.end(), kName), end; name != end; ++name) {
      names.insert(name->str(1) + name->str(2));
    }
  }
}

}  // namespace

std::optional<std::set<std::string>> parameters_in_files(const std::filesystem::path& ompi_info) {
  static const std::regex kFiles(
      "mca:mca:base:param:mca_base_(?:param_files|override_param_file|envar_file_prefix):value:"
      "\"?([^\"]*)\"?");
  std::istringstream answer(ask(ompi_info));
  std::optional<std::set<std::string>> names;
  std::smatch match;
  for (std::string line; std::getline(answer, line);) {
    if (!line.starts_with("mca:mca:") || !std::regex_match(line, match, kFiles)) continue;
    if (!names) names.emplace();
    std::istringstream files(match.str(1));
    for (std::string file; std::getline(files, file, ',');) add_names(file, *names);
  }
  return names;
}

std::filesystem::path own_ompi_info() {
  return access(SBX_OMPI_INFO, X_OK) == 0 ? SBX_OMPI_INFO : "ompi_info";
}

}  // namespace sbx::launch
