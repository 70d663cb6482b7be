// The all-to-all calls of a step. Each becomes a plan, and goes through the pipeline.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "exchange/takeover/calls.hpp"
#include "exchange/takeover/continuity.hpp"
#include "exchange/takeover/script.hpp"
#include "exchange/takeover/survey.hpp"

namespace sbx::exchange {

class Collectives {
 public:
  explicit Collectives(Planner& planner) : planner_(&planner) {}

  /// In a step of `Takeover::find_fixed_calls`.
  void survey(const AllToAll& call, std::size_t step);
  [[nodiscard]] bool wants_longer_survey() const { return survey_.wants_more_steps(); }
  /// In a real step, before `note` and `take`. See `Survey::watch`.
  void watch(const AllToAll& call);
  [[nodiscard]] bool holds_calls() const { return survey_.holds_calls(); }
  /// Notes a call for `adopt`. `members` are its communicator's ranks in the run. Collective over
  /// the call.
  void note(const AllToAll& call, std::span<const int> members);
  /// Returns whether it made the exchange, which it tries only if `wanted`. A call that
  /// `is_repeat` on all ranks is left to MPI. Collective over the call.
  bool take(const AllToAll& call, bool wanted, bool is_repeat);
  /// Collective. Makes the calls noted in this step the script.
  void adopt();
  /// Whether this step has made more calls than the script with some arguments, and the values of
  /// none that got noise could show that it was the script's.
  [[nodiscard]] bool may_have_misplaced_noise() const;
  /// Returns how the step departed from the script.
  Departures end_step();

  /// Whether all ranks take part in each call, so that all see the same shifts.
  [[nodiscard]] bool whole_run() const { return whole_run_; }
  void list_plans(std::vector<Pipeline*>& plans) const;

 private:
  /// A digest of the arguments of all of a call's ranks, after its communicator's serial number.
  using Key = std::pair<std::uint64_t, std::array<int, 4>>;
  struct Noted {
    std::optional<Place> place{};  ///< None in a line that this rank sits out.
    std::uint64_t arguments = 0;   ///< Their digest.
    Layout layout{};               ///< In ranks of the run.
    Ballot ballot{};
    Key key{};
  };
  struct Scripted {
    std::uint64_t arguments = 0;
    Pipeline* plan = nullptr;
    FixedValues* fixed = nullptr;
    bool is_used = false;  ///< In this step.
  };

  std::unique_ptr<Pipeline> plan_for(const Layout& layout, const Ballot& ballot);
  static Key key_of(const AllToAll& call, int rank);
  void group_alike();
  bool exchange(const AllToAll& call, bool as_scripted, bool is_repeat, Scripted& scripted,
                const Changes& changes = {});
  bool take_stray(const AllToAll& call, Place place, bool is_repeat);

  Planner* planner_;
  std::vector<Noted> noted_;  ///< By line.
  Survey survey_;
  std::map<std::uint64_t, std::size_t> calls_;  ///< In this step, by communicator.
  std::map<std::uint64_t, std::size_t> scripted_calls_;
  std::map<Place, Scripted> script_;
  std::vector<Place> held_;  ///< The script lacks them only until the survey releases them.
  /// Under a bound on each block, no noise was priced for one place. So once a step has left its
  /// script, as for a diagnostic's transposes, a call may take any plan with its arguments.
  std::map<Key, std::vector<Scripted*>> alike_;
  std::set<std::uint64_t> strayed_;  ///< The communicators on which this step has.
  /// The stray calls so far. The first of a kind stays with MPI, since it may be a new table's.
  std::set<std::pair<Place, Key>> known_strays_;
  Continuity continuity_;
  /// By their arguments: the calls of this step, and of the script's.
  std::map<std::uint64_t, int> counts_;
  std::map<std::uint64_t, int> scripted_counts_;
  /// By the arguments of this step's noisy calls: whether all of them were unsteady.
  std::map<std::uint64_t, bool> are_unsteady_;
  std::vector<std::unique_ptr<Pipeline>> plans_;
  std::size_t matched_ = 0;
  bool whole_run_ = true;
};

}  // namespace sbx::exchange
