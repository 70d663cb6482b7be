#include "checkpoint/session.hpp"

#include <algorithm>

#include "checkpoint/host/first_sight.hpp"
#include "checkpoint/protocol/fence.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

/// A rank with nothing under way looks for requests this often, since each look costs a poll.
constexpr double kIdlePoll_s = 1e-3;
/// A step that takes longer counts as several, so that slow steps do not starve a save.
constexpr double kLongStep_s = 1;
/// What copies may take of a link while a rank is away, and so waits for no exchange.
constexpr double kIdleLink_bytes_s = 10e6;
constexpr double kWatchEvery_s = 0.5;
constexpr double kLastWords_s = 2;

struct Outcome {
  int exit = 0;  ///< If it is not 0, `message` says why there is no value.
  std::string message;
  Buffer value;
  std::vector<int> at_fault{};  ///< The keepers of the disks that have failed.
  static auto fields(auto& s) { return std::tie(s.exit, s.message, s.value, s.at_fault); }
};

}  // namespace

Session::Session(MPI_Comm comm, const Environment& environment)
    : comm_(comm),
      host_(comm_, environment.roots[Place::archive]),
      job_(find_machines(comm_, host_, environment)),
      participant_(host_, comm_.rank(), job_.roots, environment.disk_patience_s),
      settings_(environment.settings),
      machines_(job_.machine_count),
      visited_s_(host_.now_s()),
      step_began_s_(visited_s_),
      hook_([this] { return progress(); }) {
  settings_.is_large = settings_.copies > 1 &&
                       machines_ >= std::max<std::int64_t>(environment.large_from, kGroupSize);
  settings_.first_owner = FirstSight::take(environment.roots[Place::out]);
  if (comm_.rank() != 0) return;
  coordinator_ =
      std::make_unique<Coordinator>(host_, participant_, Placement(job_.machines), settings_);
}

void Session::require_machines(int copies, const std::string& series) {
  if (copies > most_copies_) pulse::needs_machines(most_copies_ = copies);
  if (machines_ >= copies) return;
  pulse::lacks_machines();
  throw too_few_machines(copies, machines_, series);
}

Task<> Session::after(Task<> earlier, Work work) {
  co_await earlier;
  earlier = {};
  co_await work(*coordinator_);
}

void Session::enqueue(Work work) {
  hook_.require_own_thread();
  if (coordinator_) background_ = after(std::move(background_), std::move(work));
}

void Session::await(Work work) {
  await_bytes(std::move(work), [] { return Buffer(); });
}

void Session::await() {
  finish_work([] { return Buffer(); });
}

Buffer Session::await_bytes(Work work, const std::function<Buffer()>& compute) {
  hook_.require_own_thread();
  // No sooner, since a run that never uses its store must leave no message in flight.
  if (job_.tree) participant_.calls().join(std::move(job_.tree));
  enqueue(std::move(work));
  return finish_work(compute);
}

Buffer Session::finish_work(const std::function<Buffer()>& compute) {
  hook_.require_own_thread();
  hurry();
  allow_step();
  return share([&] {
    comm::wait_until([this] { return !busy(); });
    std::exchange(background_, {}).result();
    return compute();
  });
}

Buffer Session::share(const std::function<Buffer()>& compute) {
  awaiting_ = true;
  Outcome outcome;
  try {
    if (coordinator_) outcome.value = compute();
  } catch (const Error& error) {
    outcome = {static_cast<int>(error.exit()), error.what(), {}};
    if (error.exit() == Exit::halted)
      outcome.at_fault = coordinator_->cluster().keepers_of_failed_disks();
  }
  Buffer bytes = to_bytes(outcome);
  comm_.broadcast(bytes, 0);
  awaiting_ = false;
  outcome = from_bytes<Outcome>(bytes, "outcome");
  if (std::ranges::count(outcome.at_fault, comm_.rank()) > 0)
    host_.unfit("has a full or failing disk");
  // Those ranks tell their launchers before any ends the job.
  if (!outcome.at_fault.empty()) comm_.barrier();
  if (outcome.exit != 0) throw Error(Exit{outcome.exit}, outcome.message);
  return outcome.value;
}

void Session::expect(const Items& items) {
  expect(items.wants(), [this, items](const PieceId& id, auto& stored, auto& sections) {
    items.load(stored, sections, id.rank % comm_.size() == comm_.rank());
  });
}

void Session::expect(Wants wants, Participant::Loader loader) {
  hook_.require_own_thread();
  participant_.expect(std::move(wants), std::move(loader));
}

SetId Session::offer(std::int64_t step, Coded coded, int copies, std::int64_t steps) {
  const SetId id = participant_.offer(step, std::move(coded));
  step_bytes_ = 1 + participant_.offered_bytes() * (std::max(copies, settings_.copies) - 1) / steps;
  if (away_s() > 0) step_bytes_ = std::max(step_bytes_, std::int64_t(kIdleLink_bytes_s * away_s()));
  linger_left_s_ = 2 * away_s();
  offered_s_ = host_.now_s();
  allow_step();
  return id;
}

void Session::allow_step() {
  host_.transport().allow(step_bytes_);
  allowed_s_ = host_.now_s();
}

void Session::end_step(bool may_linger) {
  hook_.require_own_thread();
  polled_s_ = 0;
  progress();
  allow_step();
  const double step_s = host_.now_s() - step_began_s_;
  aways_s_ = {aways_s_[1], 2 * longest_gap_s_ > step_s ? longest_gap_s_ : 0};
  if (may_linger) linger();
  step_began_s_ = host_.now_s();
  longest_gap_s_ = 0;
  if (!participant_.is_keeper() || host_.now_s() < watched_s_ + kWatchEvery_s) return;
  watched_s_ = host_.now_s();
  if (watch_machine_.done()) watch_machine_ = participant_.watch_fence(Place::machine);
  if (coordinator_ && coordinator_->cluster().holds_archive() && watch_archive_.done()) {
    watch_archive_ = participant_.watch_fence(Place::archive);
  }
}

bool Session::is_overdue() const {
  return host_.now_s() > awaited_.second + settings_.deadline_s / 4 &&
         std::ranges::count(participant_.offered_sets(), awaited_.first) > 0;
}

/// A save takes a dozen messages in a row, and each would wait for the rank's next visit. So the
/// rank stays, for two steps' time in all and then for a twentieth of each step. An overdue save
/// gets more, but not without end: another rank may be waiting for this one in the client's code.
void Session::linger() {
  const double began_s = host_.now_s();
  const double stay_s = std::clamp(linger_left_s_, away_s() / 20, away_s());
  // It grows smoothly, so that a rank whose clock is ahead does not wait long for one that has
  // left.
  const double overdue_s = began_s - awaited_.second - settings_.deadline_s / 4;
  const double longest_stay_s =
      std::min(std::max(began_s - step_began_s_, overdue_s / 2), settings_.deadline_s / 12);
  awaiting_ = true;
  comm::wait_until([&] {
    return participant_.offered_bytes() == 0 ||
           host_.now_s() >= began_s + std::max(is_overdue() ? longest_stay_s : 0, stay_s);
  });
  awaiting_ = false;
  linger_left_s_ -= host_.now_s() - began_s;
}

bool Session::progress() {
  const double now_s = host_.now_s();
  longest_gap_s_ = std::max(longest_gap_s_, now_s - std::exchange(visited_s_, now_s));
  if (!awaiting_ && participant_.scheduler().idle() && now_s < polled_s_ + kIdlePoll_s)
    return false;
  polled_s_ = now_s;
  // Pacing only spares the steps, so it ends long before it could cost the save its deadline.
  const bool late = now_s > offered_s_ + settings_.deadline_s / 4 || is_overdue();
  if (late) hurry();
  if (late || now_s > allowed_s_ + kLongStep_s) allow_step();
  // Messages first: a reply that is already here must not be taken for late.
  const bool moved = host_.transport().poll([this](int sender, std::span<const std::byte> message) {
    participant_.deliver(sender, message);
  });
  return participant_.scheduler().run() || moved;
}

std::optional<Error> Session::failure() {
  try {
    if (!busy()) background_.result();
  } catch (const Error& error) {
    return error;
  }
  return participant_.fenced();
}

void Session::throw_failure() {
  share([this] {
    if (const auto own = failure()) throw Error(*own);
    return Buffer();
  });
  throw Error(Exit::fenced, kTakenOver);
}

void Session::log_now(const Event& event) {
  const double deadline_s = host_.now_s() + kLastWords_s;
  const Task<> logged = participant_.log(event, Sync::yes, kUntilHung);
  // MPI may be what failed, so only the disk is waited for.
  while (!logged.done() && host_.now_s() < deadline_s) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    participant_.scheduler().run();
  }
}

}  // namespace sbx::checkpoint
