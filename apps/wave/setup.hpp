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
  std::vector<double> speeds{};  ///< Dense over `home`.
  std::uint64_t model_digest = 0;
  sbx::Options options{};                  ///< All but the memory allowance.
  std::unique_ptr<OutputFolder> folder{};  ///< On the root.
};

/// Divides the grid, and reads and checks the model. Collective: all ranks throw the same error.
Setup prepare(const Team& team, const Settings& settings);

/// Sets the options for one run in that model, and opens its folder. Collective.
void prepare_run(const Team& team, const Settings& settings, const std::filesystem::path& out,
                 Setup& setup);

}  // namespace wave
