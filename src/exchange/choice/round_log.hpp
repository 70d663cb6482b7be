// Shows why `Compress::automatic` chose as it did: a JSON line for each round, from rank 0.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>

#include "exchange/choice/policy.hpp"

namespace sbx::exchange {

class RoundLog {
 public:
  /// Appends to the file that `SBX_AUTO_LOG` names. Without it, or on another rank, it does
  /// nothing.
  /// It is off since only a developer reads it. Set it to see why `auto` chose a level. See
  /// journal/auto.md.
  explicit RoundLog(int rank);

  /// The round that ended with `step` ran with `setting`.
  void write(std::int64_t step, const Setting& setting, const Observation& seen, bool link_timed);

 private:
  std::string path_;
  std::ofstream lines_;
};

}  // namespace sbx::exchange
