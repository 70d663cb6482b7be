// Finds what a step's all-to-all calls send on every state alike. That may be indices, which must
// get no noise and no local copies. See journal/bugs/indices-beside-values.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "exchange/takeover/fixed_values.hpp"

namespace sbx::exchange {

/// A communicator's serial number, and how many calls it had before in the step.
using Place = std::pair<std::uint64_t, std::size_t>;

/// Their digest.
std::uint64_t arguments_of(const AllToAll& call);

/// Whether this rank sends a whole number other than 0, and whether it sends anything else but 0.
/// The first is void if the second holds.
std::pair<bool, bool> indices_and_others(const AllToAll& call);

/// Two steps, each on its own state, show the calls that are fixed as a whole. If another has kept
/// a whole number other than 0, two more show which of its values are fixed.
class Survey {
 public:
  static constexpr std::size_t kFewestSteps = 2;
  static constexpr std::size_t kMostSteps = 4;

  /// Collective over the call.
  void note(const AllToAll& call, Place place, std::size_t step);
  /// In place of that, for a run with no test steps. A real state may be at rest, so a call that
  /// has not changed is watched on, and stays with MPI meanwhile. Collective over the call.
  void watch(const AllToAll& call, Place place);
  /// Whether `watch` has yet to release that call, and any.
  [[nodiscard]] bool holds(Place place) const;
  [[nodiscard]] bool holds_calls() const;
  /// After the fewest steps, on this rank.
  [[nodiscard]] bool wants_more_steps() const;

  /// Whether the call must stay with MPI.
  [[nodiscard]] bool rules_out(Place place, std::uint64_t arguments) const;
  /// Null on all of the call's ranks, or on none.
  FixedValues* fixed_values(Place place);

 private:
  enum class Kind : std::uint8_t { varies, fixed, may_be_mixed };
  struct Surveyed {
    std::uint64_t arguments = 0;
    std::uint64_t digest = 0;
    /// Those that every step so far has sent, with their positions among the call's values.
    std::vector<std::pair<std::size_t, double>> whole_numbers{};
    Kind kind = Kind::varies;
    std::vector<double> last_values{};
    std::optional<FixedValues> fixed{};
    bool has_other_arguments = false;  ///< On any rank, in the last step that was noted.
  };

  std::map<Place, Surveyed> calls_;
  /// The steps that `watch` has noted of each call, or `kMostSteps` once it is released.
  std::map<Place, std::size_t> watched_steps_;
};

}  // namespace sbx::exchange
