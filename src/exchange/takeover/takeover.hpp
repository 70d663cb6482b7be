// Makes the transposes of an FFT library uses of the run, once the preload library hands them over.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "exchange/takeover/calls.hpp"
#include "exchange/takeover/collectives.hpp"
#include "exchange/takeover/repeats.hpp"
#include "exchange/takeover/swaps.hpp"

namespace sbx::exchange {

class Takeover final : public StepCalls {
 public:
  /// Null unless the preload library is loaded. Collective if it is.
  static std::unique_ptr<Takeover> find(Planner& planner);
  Takeover(Planner& planner, Preload& preload);
  ~Takeover() override;

  void begin_step();
  /// Collective. Adds the script's uses to the step's.
  void end_step();
  /// The step will never end. Its calls are forgotten, and the next ones go to MPI.
  void abandon_step();
  /// Leaves all further calls to MPI.
  void finish();
  /// Between steps: whether `work` makes a call of the kinds that it takes. They all go to MPI.
  bool sees_calls_in(const std::function<void()>& work);
  /// Collective, before any step. `step(i)` takes the `i`-th step of a `Survey`, by MPI.
  void find_fixed_calls(const std::function<void(std::size_t)>& step);
  /// Of the last step, on any rank. See `Collectives::may_have_misplaced_noise`.
  [[nodiscard]] bool may_have_misplaced_noise() const { return may_have_misplaced_noise_; }
  [[nodiscard]] bool is_new() const { return steps_ == 0 && !has_surveyed_; }

  bool covers(MPI_Comm comm, std::uint64_t comm_serial) override;
  bool all_to_all(const AllToAll& call) override;
  bool swap(const Swap& call) override;
  void wait(MPI_Request& request) override;

 private:
  /// Returns `take(must_be_exact)`, which says whether it made the call, and notes the values.
  bool with_repeats(const auto& call, const auto& take);
  void adopt();
  /// Returns whether noise may have met other calls than the script's, on any rank.
  bool report();
  void warn_if_idle();

  Context* context_;
  Preload* preload_;
  Collectives collectives_;
  Swaps swaps_;
  Repeats repeats_;
  std::vector<Pipeline*> plans_;
  /// Each rank of a communicator as a rank of the run, by its serial number. Empty if one is not.
  std::map<std::uint64_t, std::vector<int>> members_;

  bool in_step_ = false;
  bool wanted_ = false;     ///< The script's calls are taken from MPI in this step.
  bool listening_ = false;  ///< This step's calls will be the script.
  bool watching_ = false;   ///< They are surveyed, since no test step has done that.
  bool warned_ = false;
  bool may_have_misplaced_noise_ = false;
  bool has_surveyed_ = false;
  std::optional<std::size_t> surveyed_step_;  ///< In `find_fixed_calls`.
  std::uint64_t steps_ = 0;
  std::uint64_t next_script_at_ = 0;
  int steps_amiss_ = 0;  ///< In a row, in which some of the script's calls were missing.

  std::array<std::uint64_t, 2> departures_{};  ///< Over all ranks, once they are reported.
  comm::Request reporting_;
};

}  // namespace sbx::exchange
