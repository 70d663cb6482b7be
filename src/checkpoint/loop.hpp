// What the checkpoints need of a run in order to save it, also at another run's call.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "codec/field/field_codec.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {

/// The run as a whole at the step that is saved. The same on every rank.
struct Moment {
  std::int64_t step = 0;  ///< Steps done.
  std::vector<std::byte> ledger{};
  double energy = 0;  ///< The latest known, over all ranks.
  /// What restoring this checkpoint may cost; 0 means lossless. It is lowered further where the
  /// current energy could otherwise move by 0.1%.
  double error_energy = 0;
  bool exact = false;  ///< Not even an array with a bound of its own is rounded.
};

/// The most that a restore may cost at this `tolerance`, in the energy norm. Whatever that is, it
/// cannot move the `energy` by 0.1%.
constexpr double most_restart_error(double energy, double tolerance) {
  return std::min(tolerance * tolerance * energy, codec::error_that_keeps(energy));
}

/// Whether the client has yet to take the step after a save. It is given the name of a result that
/// is being read and replaced, if that is why it is asked. Collective.
using BetweenSteps = std::function<bool(const std::string&)>;

class Loop {
 public:
  struct Position {
    std::int64_t step = 0;  ///< Of all passes.
    bool is_first = false;  ///< Of its pass.
    bool is_last = false;
    /// By sbx, which hears of a step before it is taken, and not by the client, who tells it after.
    bool is_driven = false;
    bool is_under_way = false;  ///< It has taken steps, and has more to take or a verdict to get.
  };
  struct Snapshot {
    Moment moment;
    BetweenSteps between_steps;
  };

  virtual ~Loop() = default;
  [[nodiscard]] virtual Position position() const = 0;
  /// Whether the work that follows its last step may be half done.
  [[nodiscard]] virtual bool has_open_body() const { return false; }
  /// Whether it holds checksums of this rank's arrays and `Bytes`, which must not change.
  [[nodiscard]] virtual bool is_sealed() const { return false; }
  /// A refusal if they have, or nothing.
  [[nodiscard]] virtual std::string why_seal_is_broken() { return ""; }
  /// Readies the run for a save between two steps, or refuses a state that has changed since the
  /// step. Collective.
  virtual Snapshot snapshot() = 0;
  /// For a leader: refuses a group that cannot be saved as one. Collective.
  virtual void require_whole_group() {}
  /// Ends the run with an error that all its ranks have met.
  virtual void halt(const Error& error) = 0;
};

}  // namespace sbx::checkpoint
