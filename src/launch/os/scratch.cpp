#include "launch/os/scratch.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstdlib>

#include "base/checksum.hpp"
#include "launch/os/process.hpp"

namespace sbx::launch {
namespace {

namespace fs = std::filesystem;

void remove_entries(const fs::path& folder, const std::string& prefix,
                    const std::string& spared = "/") {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored)) {
    const auto name = entry.path().filename().string();
    if (name.starts_with(prefix) && !name.starts_with(spared)) fs::remove_all(entry, ignored);
  }
}

/// The janitor waits for the end of a pipe that only this process holds. It is outside our session
/// and our process tree, so whatever kills those spares it. Ranks that are dying may still make
/// files, so it tries twice.
Descriptor hire_janitor(const fs::path& folder) {
  Pipe lifeline;
  Environment environment = current_environment();
  environment["FOLDER"] = folder;
  const pid_t starter = spawn(
      {.arguments = {"setsid", "--fork", "sh", "-c",
                     R"(exec >&- 2>&-; cd /; read -r _; rm -rf "$FOLDER" || rm -rf "$FOLDER")"},
       .environment = environment,
       .descriptors = {{STDIN_FILENO, lifeline.read_end.get()}},
       .death_signal = 0});
  waitpid(starter, nullptr, 0);
  return std::move(lifeline.write_end);
}

}  // namespace

Scratch::Scratch(const std::string& owner) {
  const fs::path parent = "/dev/shm";
  const std::string prefix =
      fmt::format("sbx-{:016x}-", base::checksum(std::as_bytes(std::span(owner))));
  remove_entries(parent, prefix);
  std::string name = parent / (prefix + "XXXXXX");
  check(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a folder in /dev/shm");
  path_ = name;
  lifeline_ = hire_janitor(path_);
}

Scratch::~Scratch() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

fs::path Scratch::renew(const std::string& name) const {
  mkdir(path_.c_str(), S_IRWXU);  // A cleaner of /dev/shm may have removed it.
  remove_entries(path_, "", roll().filename());
  fs::create_directories(path_ / name);
  return path_ / name;
}

}  // namespace sbx::launch
