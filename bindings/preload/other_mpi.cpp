#include "preload/other_mpi.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <mpi.h>

#include <cstdlib>
#include <vector>

#include "base/environment.hpp"
#include "preload/call.hpp"

namespace sbx::preload {
namespace {

/// Every MPI has it with these arguments, and allows it at any time.
using GetVersion = int (*)(char*, int*);

std::string version_by(GetVersion get) {
  std::string text(1 << 16, '\0');  // Each MPI has its own limit.
  int length = 0;
  get(text.data(), &length);
  return text.substr(0, text.find('\0'));
}

std::string name_in(const std::string& version) {
  return version.substr(0, version.find_first_of(",\n"));
}

std::string complaint(const std::string& evidence) {
  return fmt::format(
      "this library was built for {}, but {}. Build sbx with the program's own MPI, and start it "
      "with that MPI's launcher",
      name_in(version_by(PMPI_Get_library_version)), evidence);
}

std::vector<std::string> loaded_libraries() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t /*size*/, void* list) {
        static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

}  // namespace

std::string find_second_mpi() {
  const std::string own = version_by(PMPI_Get_library_version);
  for (const std::string& path : loaded_libraries()) {
    void* library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    const auto get = reinterpret_cast<GetVersion>(dlsym(library, "PMPI_Get_library_version"));
    const std::string other = get != nullptr ? version_by(get) : own;
    dlclose(library);
    // A layer that translates between two MPIs quotes the one below it.
    if (own.find(other) == std::string::npos && other.find(own) == std::string::npos)
      return complaint(fmt::format("the program uses {}, through {}", name_in(other), path));
  }
  return "";
}

std::string find_other_launcher() {
  if (size_of(MPI_COMM_WORLD) > 1) return "";
  for (const char* name : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE"}) {
    const std::string ranks = base::environment_text(name);
    if (std::strtol(ranks.c_str(), nullptr, 10) > 1)
      return complaint(fmt::format("that finds none of the launcher's {} ranks", ranks));
  }
  return "";
}

}  // namespace sbx::preload
