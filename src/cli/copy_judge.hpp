// Holds a stored checkpoint's pieces to the rule that saves and repairs follow.
#pragma once

#include "cli/logged_saves.hpp"
#include "store/catalog.hpp"
#include "store/quota.hpp"

namespace sbx::cli {

class CopyJudge {
 public:
  /// The checkpoint must have its manifest. All three must outlive this.
  CopyJudge(const checkpoint::Catalog& catalog, const checkpoint::Catalog::Checkpoint& checkpoint,
            const LoggedSaves& logged);

  /// The copies that each piece of the set must have on the machines.
  int wanted(const checkpoint::PieceSet& set) const;
  /// Whether one rack, or a short row of neighbours, has all these stores. That is known only if
  /// the stores of all the run's machines are given, and 0.8 or later has seated them.
  bool are_exposed(const std::vector<checkpoint::Path>& holders) const;

 private:
  const checkpoint::Catalog* catalog_;
  const checkpoint::Manifest* manifest_;
  const LoggedSaves* logged_;
  checkpoint::Quotas quotas_;
};

}  // namespace sbx::cli
