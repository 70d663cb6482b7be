// An MPI program for the launcher's tests. Each step is an all-to-all whose result is checked.
//   fake_solver FOLDER [steps=N] [step_ms=N] [bytes=N] [pulse=0] [exit=1] [catch=1] [stuck_on=FILE]
//               [shot_steps=N] [rank=R|machine=NAME at=STEP|before=1|after=1 do=WHAT [once=1]]
// WHAT is an exit code, or abort, mpi_error, segv, hang, vanish, unfit, miss, check, judge,
// deadlock, poll, strand, 8 s of chat, or 4 s of sleep, compute, send or work alone. With
// `shot_steps`, each so many steps are a Run, and `at` and `once` are for each. Rank 0 keeps the
// step in FOLDER/step, from which a restart goes on, and every rank adds a line to FOLDER/starts.
// With `exit`, an exit code is given by exit(). With `catch`, the ranks end by noting an error, and
// exit with 0. With `archive=1` they claim to have one, and with `saves=1` to have saved each step.
// With `hold=FILE` they wait for it, once asked to stop. With `last=SIGNAL`, rank 0 raises it after
// MPI_Finalize at the first start, and with `last=0` calls _exit(0) there at every start. A start
// takes no more than `shots` Runs. The rank `bystander` is in none, and dies of a stop signal.
//   fake_solver --show VARIABLE...    prints their values, and calls no MPI.
#include <fmt/format.h>
#include <mpi.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "pulse/pulse.hpp"
#include "sbx/error.hpp"

namespace {

namespace fs = std::filesystem;

volatile std::sig_atomic_t stop_requested = 0;

void compute_until(std::chrono::steady_clock::time_point end) {
  volatile double sum = 0;
  while (std::chrono::steady_clock::now() < end) {
    for (int term = 0; term < 1'000'000; ++term) sum = sum + term;
  }
}

/// All of it is the kernel's work, and none counts as reading or writing.
void send_until(std::chrono::steady_clock::time_point end) {
  constexpr std::size_t kChunk = 16'384;
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  std::vector<char> results(1024 * kChunk, 'x');
  for (std::size_t at = 0; std::chrono::steady_clock::now() < end;
       at = (at + kChunk) % results.size()) {
    send(ends[0], &results[at], kChunk, 0);
    recv(ends[1], &results[at], kChunk, MSG_WAITALL);
  }
}

/// Ranks 0 and 1 take turns to compute, and pass a word after each. Any other sleeps.
void chat_until(std::chrono::steady_clock::time_point end, int rank) {
  if (rank > 1) return std::this_thread::sleep_until(end);
  for (int goes_on = 1, turn = 0; goes_on != 0; ++turn) {
    if (turn % 2 == rank)
      compute_until(std::chrono::steady_clock::now() + std::chrono::milliseconds(20));
    const int own = std::chrono::steady_clock::now() < end ? 1 : 0;
    MPI_Sendrecv(&own, 1, MPI_INT, 1 - rank, 2, &goes_on, 1, MPI_INT, 1 - rank, 2, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    goes_on &= own;
  }
}

/// Returns once another thread is blocked in the kernel, making a file on a frozen disk.
void leave_a_thread_stuck(const std::string& path) {
  static std::atomic<pid_t> thread = 0;
  std::thread([path] {
    thread = gettid();
    const std::ofstream file(path);
  }).detach();
  for (std::string stat; stat.find(") D ") == std::string::npos; std::this_thread::yield()) {
    std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread.load())), stat);
  }
}

class Solver {
 public:
  Solver(int argc, char** argv) : folder_(argv[1]) {
    for (const std::string argument : std::vector(argv + 2, argv + argc)) {
      const std::size_t equals = argument.find('=');
      options_[argument.substr(0, equals)] = argument.substr(equals + 1);
    }
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &size_);
  }

  int run() {
    log_start();
    if (rank_ == number("bystander")) {
      options_["pulse"] = std::to_string(0);
      for (const int signal : {SIGTERM, SIGUSR1}) std::signal(signal, SIG_DFL);
    }
    if (options_.contains("stuck_on")) leave_a_thread_stuck(options_.at("stuck_on"));
    if (number("before") != 0 && is_chosen()) misbehave(0);
    int step = 0;
    if (rank_ == 0) std::ifstream(folder_ / "step") >> step;
    MPI_Bcast(&step, 1, MPI_INT, 0, MPI_COMM_WORLD);
    const int shot_steps = number("shot_steps");
    for (const int first = step; step < number("steps"); ++step) {
      const int shot = step / shot_steps;
      if (options_.contains("shots") && shot == first / shot_steps + number("shots")) break;
      if (step == first || step % shot_steps == 0) begin_run(shot);
      if (step % shot_steps == number("at") && is_chosen()) misbehave(shot);
      std::this_thread::sleep_for(std::chrono::milliseconds(number("step_ms")));
      const bool stop = exchange(step);
      if (rank_ == 0) save(step + 1);
      if (number("pulse") != 0) sbx::pulse::Gauge().step(step % shot_steps + 1);
      if (number("saves") != 0 && rank_ == 0) sbx::pulse::Gauge().saved(step % shot_steps + 1);
      if (stop) hold();
      if (stop) return static_cast<int>(sbx::Exit::run_again);
    }
    sbx::pulse::Gauge().rest();
    if (number("after") != 0 && is_chosen()) misbehave(0);
    if (number("catch") != 0) sbx::pulse::ending(static_cast<int>(sbx::Exit::bad_input));
    return 0;
  }

  void end_after_mpi() const {
    if (rank_ != 0 || !options_.contains("last")) return;
    if (number("last") == 0) _exit(0);
    if (fs::create_directory(folder_ / "last")) std::raise(number("last"));
  }

 private:
  void hold() const {
    if (!options_.contains("hold")) return;
    const std::ofstream holding(folder_ / "holding");
    while (!fs::exists(options_.at("hold")))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    MPI_Barrier(MPI_COMM_WORLD);
    const std::ofstream stopped(folder_ / "stopped");
  }

  int number(const std::string& name) const { return std::stoi(options_.at(name)); }

  static std::string variable(const char* name) {
    const char* value = std::getenv(name);
    return value == nullptr ? "-" : value;
  }

  bool is_chosen() const {
    if (options_.contains("machine")) return options_.at("machine") == variable("SBX_MACHINE");
    return rank_ == number("rank") || number("rank") < 0;
  }

  void begin_run(int shot) const {
    if (number("pulse") == 0) return void(MPI_Barrier(MPI_COMM_WORLD));
    sbx::pulse::Gauge().rest();
    const sbx::pulse::Arrival arrival(std::to_string(shot), number("shot_steps"));
    sbx::pulse::is_one_of(size_);
    if (number("archive") != 0) sbx::pulse::has_archive();
    MPI_Barrier(MPI_COMM_WORLD);
    sbx::pulse::working();
  }

  void log_start() const {
    MPI_Comm local = MPI_COMM_NULL;
    int local_size = 0;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &local);
    MPI_Comm_size(local, &local_size);
    MPI_Comm_free(&local);
    std::ofstream(folder_ / "starts", std::ios::app)
        << fmt::format("{} {} {} {} {}\n", variable("SBX_INCARNATION"), rank_,
                       variable("SBX_MACHINE"), local_size, getpid());
  }

  /// Returns whether any rank was asked to stop.
  bool exchange(int step) const {
    const int count = std::max(2, number("bytes") / static_cast<int>(sizeof(int)));
    std::vector<int> out(count, step + rank_);
    std::vector<int> in(count);
    bool stop = (out[0] = stop_requested) != 0;
    for (int shift = 1; shift < size_; ++shift) {
      const int from = (rank_ + size_ - shift) % size_;
      if (number("pulse") != 0) sbx::pulse::awaiting(from);
      MPI_Sendrecv(out.data(), count, MPI_INT, (rank_ + shift) % size_, 0, in.data(), count,
                   MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (in.back() != step + from) MPI_Abort(MPI_COMM_WORLD, 65);
      stop |= in[0] != 0;
    }
    return stop;
  }

  void save(int step) const {
    const fs::path draft = folder_ / fmt::format("step.{}", getpid());
    std::ofstream(draft) << step;
    fs::rename(draft, folder_ / "step");
  }

  void misbehave(int shot) const {
    const fs::path mark = folder_ / fmt::format("once{}.{}", rank_, shot);
    if (number("once") != 0 && !fs::create_directory(mark)) return;
    const std::string& what = options_.at("do");
    const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(4);
    if (what == "chat") return chat_until(until + std::chrono::seconds(4), rank_);
    if (what == "sleep") return std::this_thread::sleep_until(until);
    if (what == "compute") return compute_until(until);
    if (what == "send") return send_until(until);
    for (int found = 0; what == "poll" && found == 0;)
      MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    if (what == "judge") {
      // Each start gets ten steps further in a verdict, and the fifth ends it.
      sbx::pulse::judging(number("at"), 10 * sbx::pulse::start(), 0);
      if (sbx::pulse::start() < 5) _exit(3);
      return;
    }
    if (what == "strand" && rank_ == 1) number("after") != 0 ? std::raise(SIGSTOP) : pause();
    if (what == "deadlock" || what == "strand")
      MPI_Probe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (what == "alone") {
      while (std::chrono::steady_clock::now() < until) {
        sbx::pulse::working();
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
      return;
    }
    if (what == "mpi_error")
      MPI_Comm_call_errhandler(MPI_COMM_WORLD, static_cast<int>(sbx::Exit::run_again));
    if (what == "segv") std::raise(SIGSEGV);
    if (what == "unfit") {
      sbx::pulse::unfit("is short of memory");
      MPI_Abort(MPI_COMM_WORLD, static_cast<int>(sbx::Exit::halted));
    }
    if (what == "vanish") _exit(0);
    while (what == "hang" || what == "miss" || what == "check") {
      if (what == "check") sbx::pulse::checking("verdict", 7);
      if (what == "miss") sbx::pulse::missing_machines();
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    if (rank_ == std::max(number("rank"), 0)) fmt::print(stderr, "fake_solver: planted failure\n");
    if (what == "abort") MPI_Abort(MPI_COMM_WORLD, static_cast<int>(sbx::Exit::bad_input));
    if (number("rank") < 0) MPI_Finalize();
    if (number("exit") != 0) std::exit(std::stoi(what));
    _exit(std::stoi(what));
  }

  fs::path folder_;
  std::map<std::string, std::string> options_{
      {"steps", "1"},   {"step_ms", "0"}, {"bytes", "8"},
      {"pulse", "1"},   {"rank", "-1"},   {"at", "-1"},
      {"exit", "0"},    {"catch", "0"},   {"bystander", "-1"},
      {"archive", "0"}, {"saves", "0"},   {"once", "0"},
      {"before", "0"},  {"after", "0"},   {"shot_steps", "1000000000"}};
  int rank_ = 0;
  int size_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc > 1 && std::string(argv[1]) == "--show") {
    std::string values;
    for (int at = 2; at < argc; ++at) values += sbx::base::environment_text(argv[at]) + "|";
    fmt::print("{}\n", values);
    return 0;
  }
  for (const int number : {SIGTERM, SIGUSR1}) std::signal(number, [](int) { stop_requested = 1; });
  MPI_Init(&argc, &argv);
  Solver solver(argc, argv);
  const int code = solver.run();
  MPI_Finalize();
  sbx::pulse::left_mpi();
  solver.end_after_mpi();
  return code;
}
