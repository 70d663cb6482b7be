#include "launch/ranks/shepherd.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>

#include "launch/membership/stall_timer.hpp"
#include "launch/net/seal.hpp"
#include "launch/ranks/last_words.hpp"
#include "launch/ranks/pmix_server.hpp"
#include "launch/ranks/pulse_reader.hpp"
#include "launch/wire.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// How many processes the kernel has killed for lack of memory, in any cgroup.
std::int64_t oom_kills() {
  std::ifstream counters("/proc/vmstat");
  std::string name;
  for (std::int64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

constexpr Time kTick{100};
constexpr Time kLookPeriod{1000};

struct Rank {
  int number = 0;
  pid_t pid = 0;  ///< 0 once it has exited.
  Descriptor errors{};
  LastWords last_words{};
  std::optional<Time> stopped_since{};
  bool aborted = false;
  int code_of_script = 0;  ///< Of one around it that a stop has killed.
};

class Shepherd {
 public:
  void run() {
    while (node_alive_ && (!assignment_ || running_ > 0)) {
      wait();
      now_ = clock_.advance(monotonic_now());
      for (Rank& rank : ranks_) pass_on_errors(rank);
      while (signals_.next()) continue;
      hear_aborts();
      reap();
      check_for_trouble();
    }
    if (node_alive_ && !failed_) tell(Report{});
  }

  void tell(const FromShepherd& message) {
    const std::scoped_lock lock(mutex_);
    write_all(kShepherdSocket, sealer_.seal(wire::encode(message)));
  }

 private:
  void wait() {
    std::vector<pollfd> sources{{kShepherdSocket, POLLIN, 0}, {signals_.descriptor(), POLLIN, 0}};
    for (const Rank& rank : ranks_) sources.push_back({rank.errors.get(), POLLIN, 0});
    poll(sources.data(), sources.size(), kTick.count());
    if (sources.front().revents == 0) return;

    const ssize_t size = read(kShepherdSocket, buffer_.data(), buffer_.size());
    node_alive_ = size > 0;
    if (node_alive_) opener_.feed(std::as_bytes(std::span(buffer_).first(size)));
    while (const auto frame = opener_.next()) {
      std::visit([this](auto order) { this->obey(std::move(order)); },
                 wire::decode<ToShepherd>(*frame, "order"));
    }
  }

  void obey(Assignment assignment) {
    assignment_ = std::move(assignment);
    pmix::start(*assignment_,
                {.fence = [this](Blob part) { tell(std::move(part)); },
                 .abort = [this](int rank, int exit_code) { return note_abort(rank, exit_code); },
                 .log = [this](std::string_view text) { pass_on(text); }});
    // A restart could not replay any input, so there is none.
    const Descriptor nothing(check(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
    for (const int number : assignment_->local_ranks()) {
      Pipe errors;
      fcntl(errors.read_end.get(), F_SETFL, O_NONBLOCK);
      Environment environment = pmix::admit(number);
      environment.merge(current_environment());
      const pid_t pid =
          spawn({assignment_->program,
                 environment,
                 {{STDIN_FILENO, nothing.get()}, {STDERR_FILENO, errors.write_end.get()}}});
      ranks_.push_back({number, pid, std::move(errors.read_end)});
      ++running_;
    }
  }

  /// Under Open MPI 5 a rank's exit kills those that it has a socket to, which may have yet to
  /// save.
  bool note_abort(int rank, int exit_code) {
    const bool is_of_stop = exit_code == static_cast<int>(Exit::run_again) ||
                            exit_code == static_cast<int>(Exit::halted);
    const bool stays =
        is_of_stop && PulseReader(pulse_folder(assignment_->folder)).sample().team_has_stopped;
    const std::scoped_lock lock(mutex_);
    aborts_.emplace(rank, exit_code);
    return !stays;
  }

  static void obey(Blob fence_result) { pmix::complete_fence(std::move(fence_result)); }

  void obey(Signal signal) {
    for (const Rank& rank : ranks_) {
      if (rank.pid != 0) kill(rank.pid, signal.number);
    }
  }

  void pass_on(std::string_view errors) {
    if (tells_of_mpi_error(errors)) mpi_has_failed_ = true;
    write_all(STDERR_FILENO, std::as_bytes(std::span(errors)));
  }

  /// One read takes all that a pipe can hold.
  void pass_on_errors(Rank& rank) {
    const ssize_t size = read(rank.errors.get(), buffer_.data(), buffer_.size());
    if (size == 0) rank.errors = Descriptor();
    if (size <= 0) return;
    pass_on({buffer_.data(), static_cast<std::size_t>(size)});
    rank.last_words.add({buffer_.data(), static_cast<std::size_t>(size)}, now_);
    for (const RemoteEnd& end : rank.last_words.take_failed_connections()) tell(end);
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
      const auto rank = std::ranges::find(ranks_, pid, &Rank::pid);
      if (rank == ranks_.end()) continue;
      rank->stopped_since = WIFSTOPPED(status) ? std::optional(now_) : std::nullopt;
      if (!WIFSTOPPED(status) && !WIFCONTINUED(status)) note_exit(*rank, status);
    }
    if (now_ < next_look_) return;
    next_look_ = now_ + kLookPeriod;
    for (Rank& rank : ranks_) {
      const auto stuck = rank.pid == 0 ? std::nullopt : status_if_stuck(rank.pid);
      if (stuck) note_exit(rank, *stuck);
    }
  }

  void note_exit(Rank& rank, int status) {
    const int code = weightier(exit_code_of(status), rank.code_of_script);
    if (died_of_a_stop(exit_code_of(status)) && follow_orphan(rank)) {
      rank.code_of_script = code;
      return;
    }
    rank.pid = 0;
    --running_;
    if (code != 0) {
      fail(rank, trouble_of(code), describe_exit(code), code);
    } else if (pmix::inside_mpi(rank.number)) {
      fail(rank, Trouble::crash, "exited without calling MPI_Finalize");
    }
  }

  /// A batch system signals every process. That kills a script around a rank, while the rank saves.
  bool follow_orphan(Rank& rank) const {
    PulseReader pulses(pulse_folder(assignment_->folder));
    pulses.sample();
    for (const pid_t pid : pulses.live_ranks()) {
      if (!has_variable(pid, fmt::format("PMIX_RANK={}", rank.number))) continue;
      pid_t orphan = pid;
      for (pid_t parent = 0; orphan > 1 && (parent = stat_of(orphan).parent) != getpid();) {
        orphan = parent;
      }
      if (orphan <= 1) continue;
      rank.pid = orphan;
      kill(pid, SIGTERM);  // The signal may have come to the script alone.
      return true;
    }
    return false;
  }

  void hear_aborts() {
    std::unique_lock lock(mutex_);
    const std::map<int, int> aborts = std::exchange(aborts_, {});
    lock.unlock();
    for (Rank& rank : ranks_) {
      if (const auto abort = aborts.find(rank.number); abort != aborts.end()) {
        const int code = abort->second & 0xFF;
        rank.aborted = true;
        fail(rank, trouble_of(code), describe_exit(code), code);
      }
    }
  }

  void check_for_trouble() {
    for (Rank& rank : ranks_) {
      if (rank.pid == 0 && !failed_ && pmix::awaited_in_mpi_init(rank.number)) {
        fail(rank, Trouble::crash, "exited without calling MPI_Init, in which others wait");
      }
      if (rank.stopped_since && now_ - *rank.stopped_since > Time{assignment_->timeout_ms}) {
        rank.stopped_since.reset();
        fail(rank, Trouble::interference, "was paused for longer than the timeout");
      }
    }
  }

  void fail(Rank& rank, Trouble trouble, std::string what, int exit_code = 0) {
    failed_ = true;
    pass_on_errors(rank);
    if (mpi_has_failed_ && is_final(exit_code) &&
        PulseReader(pulse_folder(assignment_->folder)).failure().code != exit_code) {
      what = fmt::format("was aborted for MPI's error {}", exit_code);
      exit_code = static_cast<int>(Exit::halted);
      trouble = Trouble::crash;
    }
    const std::string quote = trouble == Trouble::interference ? "" : rank.last_words.get(now_);
    const bool bystander = trouble == Trouble::crash && rank.aborted && quote.empty();
    tell(Report{.trouble = bystander ? Trouble::bystander : trouble,
                .quote = quote,
                .cause = fmt::format("rank {} on {} {}", rank.number, assignment_->machine, what),
                .exit_code = static_cast<std::uint8_t>(exit_code),
                .rank = rank.number,
                .is_out_of_memory = oom_kills() > oom_kills_before_});
  }

  /// A batch system signals every process. It is for the node to act on that.
  SignalQueue signals_{SIGCHLD, SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGUSR1};
  AwakeClock clock_{monotonic_now(), 5 * kTick};
  Time now_{0};
  Time next_look_{0};
  std::optional<Assignment> assignment_;
  std::vector<Rank> ranks_;
  int running_ = 0;
  bool failed_ = false;
  bool node_alive_ = true;
  Opener opener_;
  std::array<char, 65536> buffer_{};

  std::mutex mutex_;  ///< The PMIx thread uses these too.
  Sealer sealer_;
  std::map<int, int> aborts_;
  std::int64_t oom_kills_before_ = oom_kills();
  std::atomic<bool> mpi_has_failed_ = false;
};

/// The shepherd may be blocked on a log that nobody reads. Its ranks must still die with the node.
void watch_the_node() {
  pollfd node{kShepherdSocket, POLLRDHUP, 0};
  TEMP_FAILURE_RETRY(poll(&node, 1, -1));
  // If it is not, it does this itself, and may be starting a rank just now.
  std::this_thread::sleep_for(kLookPeriod);
  kill_descendants();
  std::_Exit(0);
}

}  // namespace

Trouble trouble_of(int exit_code) {
  if (exit_code == static_cast<int>(Exit::run_again)) return Trouble::stopped;
  if (is_final(exit_code)) return Trouble::fatal;
  return exit_code == exit_code_of(SIGKILL) ? Trouble::interference : Trouble::crash;
}

int run_shepherd() {
  prctl(PR_SET_NAME, "sbx-shepherd");
  adopt_orphans();
  Shepherd shepherd;
  std::thread(watch_the_node).detach();
  try {
    shepherd.run();
  } catch (const Error& error) {
    const int code = static_cast<int>(error.exit());
    shepherd.tell(Report{.trouble = trouble_of(code),
                         .cause = error.what(),
                         .exit_code = static_cast<std::uint8_t>(code)});
  }
  kill_descendants();
  // The PMIx thread may still call into the shepherd, and shutting it down only takes time.
  std::_Exit(0);
}

}  // namespace sbx::launch
