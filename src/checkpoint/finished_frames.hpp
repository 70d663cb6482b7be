// The stored frames of a run that has finished. A reader keeps this past that run's close, so as to
// delete what it has erased. See journal/erased-frames-wait.md.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "checkpoint/held_erasures.hpp"
#include "checkpoint/session.hpp"

namespace sbx::checkpoint {

class FinishedFrames {
 public:
  /// Opens the store of that erasure. Null if it is gone, or cannot be opened. Collective.
  static std::shared_ptr<FinishedFrames> open(const comm::Communicator& comm,
                                              const Erasure& erasure, ReadStage read_stage);
  /// The run has ended at `step`. The `discarded` parts are gone already.
  FinishedFrames(std::shared_ptr<Session> session, RunAddress address, std::int64_t step,
                 std::map<std::string, SeriesIndex> indexes, std::span<const SetId> discarded);

  /// While the run is open, it makes each change to its store, which it is given as a call.
  using Amend = std::function<void(const std::function<void()>&)>;
  void set_run(Amend amend) { amend_ = std::move(amend); }
  /// On any rank. Collective.
  [[nodiscard]] bool is_open() const { return session_->comm().any(amend_ != nullptr); }
  [[nodiscard]] const RunAddress& address() const { return address_; }

  [[nodiscard]] Erasure erasure_of(const std::string& series, std::int64_t first_step,
                                   std::int64_t last_step) const {
    Erasure erasure{run_, step_, series, first_step, last_step};
    if (!address_.folder.empty()) erasure.address = address_;
    return erasure;
  }
  [[nodiscard]] bool owns(const Erasure& erasure) const {
    return erasure.run == run_ && erasure.end_step == step_ && indexes_.contains(erasure.series);
  }
  /// Whether both are of one of its series, with no frame between them.
  [[nodiscard]] bool are_adjacent(const Erasure& a, const Erasure& b) const;

  void erase(const Erasure& erasure);
  /// Deletes the parts whose frames are all erased. Collective.
  void delete_erased();

 private:
  void amend(SeriesIndex& index, std::vector<SetId> empty);

  std::shared_ptr<Session> session_;
  RunAddress address_;
  std::uint64_t run_;
  std::int64_t step_;
  std::map<std::string, SeriesIndex> indexes_;
  std::set<SetId> discarded_;
  std::map<std::string, std::set<std::int64_t>> erased_steps_;
  Amend amend_;
};

}  // namespace sbx::checkpoint
