// The results of a first start's checks, stage by stage. Every machine keeps them as they come, so
// that a restart of the job goes on from there. See journal/checks-outlast-a-machine.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "record/state.hpp"
#include "verify/certificates.hpp"

namespace sbx::run {

/// This rank's share in a digest of all arrays. Its exclusive or over the ranks is the same on any
/// boxes.
std::uint64_t share_of_digest(State& state);

/// Every call is collective unless it is const.
class PassedStages {
 public:
  explicit PassedStages(Certificates& certificates) : certificates_(&certificates) {}

  /// The checks of a run with no checkpoint begin. `run` names it within a job of sbx's launcher.
  /// It is 0 under any other, and nothing is kept then.
  void begin(std::uint64_t run) { run_ = run; }
  [[nodiscard]] bool wants_solver() const { return run_ != 0; }
  /// Takes up what earlier starts found of the solver that gave this `answer`, of which each rank
  /// has a share, and has these `traits`. `layout` is this rank's.
  void open(std::uint64_t answer, std::uint64_t traits, std::uint64_t layout);
  [[nodiscard]] bool is_open() const { return key_.has_value(); }
  /// Later stages also depend on this, which is the same on all ranks.
  void depend_on(std::uint64_t digest) { context_ = Certificates::key_of(context_, digest); }
  /// The stages that `work` takes, and their parts, also serve a restart on other boxes. So their
  /// results must be such as a store keeps for that.
  void on_any_boxes(const std::function<void()>& work);
  /// Later stages are neither skipped nor kept.
  void close();
  /// The same, and the next start takes them all again.
  void discard();

  /// Calls `work`, unless an earlier start has. Later stages may depend only on the `results`,
  /// which are the same on all ranks, and not on what it leaves in the arrays. `work` may have
  /// stages of its own.
  template <class Work, class... Results>
  void take(const std::string& name, const Work& work, Results&... results) {
    if (!is_open()) return work();
    const auto id = Certificates::key_of(context_, boxes_, outer_, name, turns_[name]++);
    if (const auto* kept = find(id)) {
      base::ByteReader in(*kept, "stage of the checks");
      (Serial::read(in, results = Results{}), ...);
      return;
    }
    work_within(id, work);
    std::vector<std::byte> bytes;
    [[maybe_unused]] base::ByteWriter out(bytes);
    (Serial::write(out, results), ...);
    keep(id, std::move(bytes));
  }

 private:
  using Serial = base::Serial<base::Integers::fixed>;

  struct Stage {
    std::uint64_t id = 0;
    std::vector<std::byte> results;
    static auto fields(auto& s) { return std::tie(s.id, s.results); }
  };

  [[nodiscard]] const std::vector<std::byte>* find(std::uint64_t id) const;
  void work_within(std::uint64_t id, const std::function<void()>& work);
  void keep(std::uint64_t id, std::vector<std::byte> results);

  Certificates* certificates_;
  std::uint64_t run_ = 0;
  std::optional<std::uint64_t> key_;
  std::optional<std::uint64_t> last_key_;
  std::uint64_t context_ = 0;
  std::uint64_t boxes_ = 0;
  std::uint64_t outer_ = 0;                    ///< The stage that is under way.
  std::map<std::string, std::int64_t> turns_;  ///< Within that.
  std::vector<Stage> stages_;
  bool goes_on_ = false;  ///< From the stages of an earlier start.
};

}  // namespace sbx::run
