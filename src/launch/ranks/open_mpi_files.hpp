#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

namespace sbx::launch {

/// The names of the parameters that Open MPI's files set: the site's, the user's, and those that
/// the environment names. A variable would override such a line with no word, so sbx sets none of
/// these. `ompi_info` says which files count. Returns nothing if it cannot be run.
std::optional<std::set<std::string>> parameters_in_files(const std::filesystem::path& ompi_info);

/// That of the Open MPI that sbx was built with, or else the one in PATH.
std::filesystem::path own_ompi_info();

}  // namespace sbx::launch
