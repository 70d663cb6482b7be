// Everything that happens before sbx is started, so that bad input leaves the store untouched.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "input/settings.hpp"
#include "output/folder.hpp"
#include "sbx/decomposition.hpp"
#include "team.hpp"

namespace wave {

struct Setup {
  int machine = 0;
  sbx::Decomposition decomposition;
  Box home{};
  std::vector<double> speeds{};            ///< Dense over `home`.
  sbx::Options options{};                  ///< All but the memory allowance.
  std::unique_ptr<OutputFolder> folder{};  ///< On the root.
};

/// Divides the grid, reads and checks the model, and opens `out`. Collective: all ranks throw
/// the same error.
Setup prepare(const Team& team, const Settings& settings, const std::filesystem::path& out);

}  // namespace wave
