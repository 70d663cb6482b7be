#pragma once

#include <functional>
#include <optional>

#include "checkpoint/host/environment.hpp"
#include "checkpoint/host/host.hpp"
#include "checkpoint/host/machines.hpp"
#include "checkpoint/items.hpp"
#include "checkpoint/protocol/coordinator.hpp"
#include "comm/wait.hpp"

namespace sbx::checkpoint {

/// Runs the protocol under an MPI program: a participant on each rank and the coordinator on rank
/// 0, all on the client's thread, whenever that waits or calls `Run::progress`.
class Session : public std::enable_shared_from_this<Session> {
 public:
  using Work = std::function<Task<>(Coordinator&)>;

  /// Collective.
  Session(MPI_Comm comm, const Environment& environment);

  const comm::Communicator& comm() const { return comm_; }
  const Settings& settings() const { return settings_; }
  Host& host() { return host_; }
  Participant& participant() { return participant_; }
  /// Null except on rank 0.
  const Coordinator* coordinator() const { return coordinator_.get(); }
  Coordinator* coordinator() { return coordinator_.get(); }

  std::int64_t machines() const { return machines_; }
  /// Throws `Exit::bad_input` unless the job has a machine for each copy, and tells the launcher.
  /// Not collective.
  void require_machines(int copies, const std::string& series = "");

  /// Has rank 0 do `work` in the background, after its earlier work. Other ranks ignore it.
  void enqueue(Work work);
  /// Whether rank 0 has work left. Always false elsewhere.
  bool busy() const { return !background_.done(); }

  /// Waits for its work so far. Collective.
  void await();
  /// Waits for rank 0 to do `work`, with nothing paced. Collective; throws its error on all ranks.
  void await(Work work);
  /// The same, and then `from_root`, in one collective.
  template <class T>
  T await(const Work& work, const std::function<T()>& compute) {
    return from_bytes<T>(await_bytes(work, [&] { return to_bytes(compute()); }), "outcome");
  }
  /// Gives every rank what `compute` returns or throws on rank 0. Collective.
  template <class T>
  T from_root(const std::function<T()>& compute) {
    return from_bytes<T>(share([&] { return to_bytes(compute()); }), "outcome");
  }

  /// Lets the next `Load` fill `items`. Every rank calls it.
  void expect(const Items& items);
  void expect(Wants wants, Participant::Loader loader);
  /// Offers this rank's piece, whose copies then leave over about `steps` steps.
  SetId offer(std::int64_t step, Coded coded, int copies, std::int64_t steps);
  /// The piece that was offered last is a state's, which the steps wait for once it is overdue.
  void await_if_overdue(const SetId& id) { awaited_ = {id, offered_s_}; }
  /// Lets the copies of the pieces on offer go at full speed.
  void hurry() { step_bytes_ = Transport::kUnlimited; }

  /// Lets a step's share of the copies go, and now and then looks for a successor.
  /// If the pieces on offer are not being stored yet, there is no use in lingering for them.
  void end_step(bool may_linger = true);

  /// Why this rank knows that the run must end, if it does.
  std::optional<Error> failure();
  /// Throws it on every rank, once they agree that some rank has one. Collective.
  [[noreturn]] void throw_failure();
  /// Adds to this machine's log, and waits briefly for that.
  void log_now(const Event& event);

 private:
  Buffer await_bytes(Work work, const std::function<Buffer()>& compute);
  Buffer finish_work(const std::function<Buffer()>& compute);
  Buffer share(const std::function<Buffer()>& compute);
  Task<> after(Task<> earlier, Work work);
  void allow_step();
  /// How long the client stays out of sbx in a step, if that is most of the step; or else 0.
  double away_s() const { return std::ranges::min(aways_s_); }
  bool is_overdue() const;
  void linger();
  bool progress();

  comm::Communicator comm_;
  Host host_;
  JobMachines job_;
  Participant participant_;
  std::unique_ptr<Coordinator> coordinator_;
  Settings settings_;
  std::int64_t machines_ = 0;
  int most_copies_ = 0;
  std::int64_t step_bytes_ = Transport::kUnlimited;
  double offered_s_ = 0;
  std::pair<SetId, double> awaited_{};  ///< With the time of its offer.
  double allowed_s_ = 0;
  double polled_s_ = 0;
  double watched_s_ = 0;
  double visited_s_;
  double step_began_s_;
  double longest_gap_s_ = 0;
  std::array<double, 2>
      aways_s_{};  ///< In the last two steps, since one may have had a save to code.
  double linger_left_s_ = 0;
  bool awaiting_ = false;
  Task<> watch_machine_;
  Task<> watch_archive_;
  Task<> background_;
  comm::Hook hook_;
};

}  // namespace sbx::checkpoint
