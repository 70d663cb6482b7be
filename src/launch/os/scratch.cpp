#include "launch/os/scratch.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstdlib>

#include "base/checksum.hpp"
#include "base/private_path.hpp"
#include "launch/os/process.hpp"

namespace sbx::launch {
namespace {

namespace fs = std::filesystem;

void empty_if_own(const fs::path& folder, const std::string& spared_prefix = "/") {
  std::error_code ignored;
  const auto own = base::PrivatePath::into(folder);
  for (const auto& entry : fs::directory_iterator(own.get(), ignored)) {
    if (!entry.path().filename().native().starts_with(spared_prefix))
      fs::remove_all(entry, ignored);
  }
}

void remove_if_own(const fs::path& folder) {
  empty_if_own(folder);
  rmdir(folder.c_str());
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
                     R"(exec >&- 2>&-; cd /; read -r _; rm -rf "$FOLDER"* || rm -rf "$FOLDER"*)"},
       .environment = environment,
       .descriptors = {{STDIN_FILENO, lifeline.read_end.get()}},
       .death_signal = 0});
  waitpid(starter, nullptr, 0);
  return std::move(lifeline.write_end);
}

fs::path make_new_folder(std::string name) {
  name += "XXXXXX";
  check(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a folder in /dev/shm");
  return name;
}

}  // namespace

Scratch::Scratch(const std::string& owner) {
  const fs::path parent = fs::weakly_canonical("/dev/shm");
  const std::string prefix =
      fmt::format("sbx-{:016x}-", base::checksum(std::as_bytes(std::span(owner))));
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(parent, ignored)) {
    if (entry.path().filename().native().starts_with(prefix)) remove_if_own(entry);
  }
  path_ = first_path_ = make_new_folder(parent / prefix);
  lifeline_ = hire_janitor(first_path_);
}

Scratch::~Scratch() { remove_if_own(path_); }

fs::path Scratch::renew(const std::string& name) {
  // A cleaner of /dev/shm may have removed it, and another user may then have taken its name.
  mkdir(path_.c_str(), S_IRWXU);
  if (base::PrivatePath::into(path_).get().empty()) path_ = make_new_folder(first_path_);
  empty_if_own(path_, roll().filename());
  mkdir(base::PrivatePath(path_ / name).c_str(), S_IRWXU);
  return path_ / name;
}

}  // namespace sbx::launch
