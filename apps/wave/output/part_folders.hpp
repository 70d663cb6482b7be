// The folders that hold the parts of large snapshots. One lies beside the list that names it, in
// --out or in superseded/, and is deleted once no list does and nobody writes it. A folder of the
// same name in .progress/ has its boxes, its drafts, and a receipt for each finished part.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "problem.hpp"
#include "team.hpp"

namespace wave {

/// How a snapshot is cut. It keeps the boxes of the start that began it, so that its finished parts
/// serve a restart on any others.
struct Tiling {
  std::string folder;
  std::vector<Box> boxes;
};

class PartFolders {
 public:
  /// `start` is the root's name for this start. `meanwhile` is called in each wait. Collective.
  PartFolders(const Team& team, std::filesystem::path out, const std::string& start,
              std::function<void()> meanwhile);

  /// The tiling that any machine has of this step from the root's `origin`. If there is none, or
  /// with `is_new`, one into `boxes`. It deletes the step's abandoned folders. Collective.
  [[nodiscard]] Tiling open(std::int64_t step, const std::string& origin, bool is_new,
                            std::vector<Box> boxes);
  [[nodiscard]] std::filesystem::path progress_of(const std::string& folder) const;
  /// Call it before a list names the folder, since that list's machine may be away later.
  void note_whole(const std::string& folder) const;
  /// Deletes this machine's drafts and unfinished folders whose names have none of these texts.
  void drop_all_but(std::span<const std::string> texts) const;

  /// Brings the folders of this step into line with the lists. Collective.
  void tidy(std::int64_t step) const;
  /// The same for all steps, when no snapshot is being written. Collective.
  void tidy_all() const;

 private:
  using Names = std::set<std::string>;
  /// Of folders, by who names them.
  struct Listed {
    Names current, superseded, by_earlier_roots;
  };

  /// Whether it is a draft, or a folder that no list can name.
  [[nodiscard]] bool is_unfinished(const std::string& name) const;
  [[nodiscard]] std::string find_tiling(const std::string& prefix) const;
  void on_each_disk(const std::function<void()>& work) const;
  void tidy(const std::string& prefix, const std::string& in_use) const;
  void tidy_here(const std::string& prefix, const Listed& listed) const;

  const Team& team_;
  std::filesystem::path out_;
  std::string start_;
  std::function<void()> meanwhile_;
  int names_given_ = 0;
  /// This start's and those that it found, so that it cannot remove a successor's.
  Names known_;
};

}  // namespace wave
