// What a run file leaves to other files: the wavelet, the shots and the receivers.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "input/settings.hpp"
#include "team.hpp"

namespace wave {

/// Only the root holds the tables. Every call is collective.
class Acquisition {
 public:
  /// Reads and checks every row, so that no shot is taken of a survey that would be refused later.
  Acquisition(const Team& team, Settings settings);

  /// The shots' numbers, in the table's order. There are none if the run is no survey.
  [[nodiscard]] const std::vector<std::int64_t>& shots() const { return shots_; }
  /// The folder of the shots' archives, or empty.
  [[nodiscard]] const auto& archive() const { return settings_.options.checkpoint.archive; }
  /// Of one shot's run, or with no `shot`, of the only run.
  [[nodiscard]] Settings settings(std::optional<std::int64_t> shot) const;

 private:
  void read_shots(const TableFile& file);
  void read_receivers(const TableFile& file);
  /// Says so, and returns true, if the receiver keeps a false event.
  bool warn_in_any_shot(const Point& receiver, const std::function<std::string()>& name) const;

  const Team& team_;
  Settings settings_;
  std::vector<std::int64_t> shots_;
  std::map<std::int64_t, std::vector<Source>> sources_;
  std::map<std::int64_t, std::vector<Point>> receivers_;  ///< Those of one shot alone.
  std::int64_t first_own_receiver_ = 0;                   ///< Their place among those of all shots.
};

}  // namespace wave
