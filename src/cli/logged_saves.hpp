// What machines' logs say that their stores and the archive were given.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/placement.hpp"
#include "store/store.hpp"

namespace sbx::cli {

/// One machine's.
struct Share {
  std::set<std::string> pieces;
  std::optional<checkpoint::SetId> last_saved;
};

Share share_of(const checkpoint::Path& store);

/// Where the last start or repair to use a machine had it on its ring.
struct Seat {
  std::string by;
  int place = 0;
  int places = 0;
  std::string rack;
};

/// The whole run's. The log of a machine that has left the job ends earlier, so the latest counts.
struct LoggedSaves {
  explicit LoggedSaves(const std::vector<checkpoint::Path>& machines);

  bool has_started = false;
  bool has_saved = false;
  bool has_shed =
      false;  ///< A machine has given up its extra copies since its last save or restart.
  bool has_archive_failed = false;  ///< At the last try.
  std::optional<std::int64_t> archived_step;
  int copies = 0;  ///< What the last restart gave each piece. 0 if that is not known.
  std::set<std::int64_t> finished_steps;
  std::map<checkpoint::Path, Seat> seats;  ///< By store.
  /// By `Seat::by`, those whose machines are all here. Each machine's number is its place.
  std::map<std::string, checkpoint::Placement> rings;
};

}  // namespace sbx::cli
