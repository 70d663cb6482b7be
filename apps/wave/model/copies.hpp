// Each rank reads its part of a model from the files that it sees, so unlike copies would be mixed.
#pragma once

#include <filesystem>
#include <vector>

#include "model/model.hpp"
#include "team.hpp"

namespace wave {

/// Throws on all ranks unless they see the same bytes there. Collective.
void require_same_file(const Team& team, const std::filesystem::path& path);

/// The files that a model is read from.
class Copies {
 public:
  explicit Copies(Model model);
  Copies(const Copies&) = delete;
  Copies& operator=(const Copies&) = delete;

  /// Read this one, so that its files are noted.
  [[nodiscard]] const Model& model() const { return model_; }
  /// Throws on all ranks unless their files have the same bytes. Each copy is read once, and a file
  /// that all ranks share is not read at all. Collective.
  void check(const Team& team) const;

 private:
  Model model_;
  std::vector<std::filesystem::path> files_;  ///< The one that the run file names is first.
};

}  // namespace wave
