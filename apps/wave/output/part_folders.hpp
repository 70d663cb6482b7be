// The folders that hold the parts of large snapshots. One lies beside the list that names it, in
// --out or in superseded/, and is deleted once no list does.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "team.hpp"

namespace wave {

class PartFolders {
 public:
  /// `start` is the root's name for this start. `meanwhile` is called in each wait. Collective.
  PartFolders(const Team& team, std::filesystem::path out, const std::string& start,
              std::function<void()> meanwhile);

  /// A name in --out that no other start and no other pass has used.
  [[nodiscard]] std::filesystem::path new_name(std::int64_t step);
  /// Brings the folders of this step into line with the root's lists. Collective.
  void tidy(std::int64_t step) const;
  /// Moves the folders whose lists are in superseded/. Collective.
  void tidy_superseded() const;

 private:
  void tidy(const std::string& prefix, bool may_delete) const;

  const Team& team_;
  std::filesystem::path out_;
  std::string start_;
  std::function<void()> meanwhile_;
  int names_given_ = 0;
  /// This start's and those that it found, so that it cannot remove a successor's.
  std::set<std::string> known_;
};

}  // namespace wave
