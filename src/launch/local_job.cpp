#include "launch/local_job.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "launch/capped_links.hpp"
#include "launch/net/seal.hpp"
#include "launch/os/process.hpp"
#include "launch/os/scratch.hpp"
#include "launch/stores_before.hpp"
#include "launch/vote_file.hpp"
#include "sbx/error.hpp"
#include "store/store.hpp"

namespace sbx::launch {
namespace {

namespace fs = std::filesystem;

/// How long the other nodes get once one has left with the job's ending. A paused one needs it.
constexpr Time kStragglerWait{15'000};

/// A port that stays ours. The node can listen on it, since this socket does not.
struct ReservedPort {
  ReservedPort()
      : socket(check(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket")) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = 0, .sin_addr = {}, .sin_zero = {}};
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    check(bind(socket.get(), generic, size), "reserve a port on loopback");
    check(getsockname(socket.get(), generic, &size), "read a socket's port");
    const int yes = 1;
    setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    member = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  Descriptor socket;
  std::string member;
};

/// Of a child that has exited, even if a thread on a hung disk keeps it from being reaped.
std::optional<int> status_of(pid_t child) {
  int status = 0;
  return waitpid(child, &status, WNOHANG) == 0 ? status_if_stuck(child) : status;
}

/// By the events of all its runs.
std::int64_t saves_in(const fs::path& store) {
  std::vector<fs::path> roots{store};
  std::error_code ignored;
  for (const auto& run : fs::directory_iterator(store / "runs", ignored)) roots.push_back(run);
  std::int64_t saves = 0;
  for (const fs::path& root : roots) {
    std::ifstream events(root / checkpoint::kEventsName);
    for (std::string line; std::getline(events, line);)
      saves += line.find(R"("checkpoint_saved")") != std::string::npos ? 1 : 0;
  }
  return saves;
}

class Nodes {
 public:
  explicit Nodes(const LocalJob& job) : ports_(job.bytes_per_s ? 0 : job.members) {
    std::optional<CappedLinks> links;
    if (job.bytes_per_s) links.emplace(job.members, *job.bytes_per_s, scratch_.path());
    const auto address = [&](int member) {
      return links ? CappedLinks::address(member) : ports_[member].member;
    };
    const fs::path members = scratch_.path() / "members";
    const fs::path secret = scratch_.path() / "secret";
    std::ofstream list(members);
    for (int member = 0; member < job.members; ++member) list << address(member) << '\n';
    list.close();
    std::ofstream(secret) << random_text();
    fs::permissions(secret, fs::perms::owner_read | fs::perms::owner_write);

    for (int member = 0; member < job.members; ++member) {
      const std::string machine = fmt::format("machine{}", member);
      const fs::path store = job.store / machine;
      std::vector<std::string> arguments = {
          "node",          "--members",     fmt::format("@{}", members.string()),
          "--self",        address(member), "--machine",
          machine,         "--store",       store.string(),
          "--secret-file", secret,          "--quiet"};
      arguments.insert(arguments.end(), job.node_options.begin(), job.node_options.end());
      const auto before = inspect_votes(store).votes;
      last_ending_ = std::max(last_ending_, before ? before->record.ending.round : 0);
      if (member == job.victim) victim_ = {store, saves_in(store)};
      const auto start = [&] { stores_[spawn(own_subcommand(arguments))] = store; };
      links ? links->enter(member, start) : start();
    }
  }
  Nodes(const Nodes&) = delete;
  Nodes& operator=(const Nodes&) = delete;
  /// Only the nodes are killed, since their shepherds and janitors have cleaning up to do.
  ~Nodes() {
    for (const auto& node : stores_) kill(node.first, SIGKILL);
    while (!stores_.empty()) {
      std::erase_if(stores_, [](const auto& node) { return status_of(node.first).has_value(); });
      if (!stores_.empty()) std::this_thread::sleep_for(Time{5});
    }
  }

  int wait() {
    while (!stores_.empty() && !(ended_at_ && monotonic_now() - *ended_at_ > kStragglerWait)) {
      const auto signal = signals_.next(Time{victim_ ? 100 : 1000});
      if (signal == SIGINT) return exit_code_of(SIGINT);
      if (signal && signal != SIGCHLD) {
        for (const auto& node : stores_) kill(node.first, *signal);
      }
      std::erase_if(stores_, [this](const auto& node) {
        const auto status = status_of(node.first);
        if (status) note_exit(node.second, exit_code_of(*status));
        return status.has_value();
      });
      if (refused_) return exit_code_;
      if (victim_ && !ended_at_ && saves_in(victim_->store) > victim_->earlier_saves) kill_victim();
    }
    if (victim_ && exit_code_ == 0)
      fmt::print(stderr,
                 "sbx: --kill has killed nothing, since the job ended first. Save sooner\n");
    if (!cause_.empty() && exit_code_ != 0) fmt::print(stderr, "sbx: {}\n", cause_);
    return exit_code_;
  }

 private:
  struct Victim {
    fs::path store;
    std::int64_t earlier_saves = 0;
  };

  void kill_victim() {
    for (const auto& [node, store] : stores_) {
      if (store != victim_->store) continue;
      fmt::print(stderr, "sbx: killing {}, as --kill asks\n", store.filename().string());
      kill(node, SIGKILL);
    }
    victim_.reset();
  }

  void note_exit(const fs::path& store, int exit_code) {
    if (ended_at_) return;
    exit_code_ = exit_code;
    const StoreVotes found = inspect_votes(store);
    // Another job may have ended on this store meanwhile, so only the node can say that ours has.
    const Ending ending = found.votes ? found.votes->record.ending : Ending{};
    if (ending.round > last_ending_ && ending.exit_code == exit_code) {
      ended_at_ = monotonic_now();
      cause_ = ending.cause;
    } else if (exit_code == 0) {
      ended_at_ = monotonic_now();
    } else if (exit_code >= exit_code_of(SIGHUP)) {
      cause_ = fmt::format("the node of {} {}", store.string(), describe_exit(exit_code));
    } else {
      cause_.clear();  // The node has said why.
      refused_ |= is_final(exit_code) && exit_code != static_cast<int>(Exit::run_again);
    }
  }

  SignalQueue signals_{SIGCHLD, SIGINT, SIGTERM, SIGUSR1};
  Scratch scratch_{random_text()};
  std::vector<ReservedPort> ports_;
  std::map<pid_t, fs::path> stores_;  ///< Of the nodes that are alive.
  Round last_ending_ = 0;             ///< Of earlier jobs.
  std::optional<Victim> victim_;
  std::optional<Time> ended_at_;
  bool refused_ = false;
  int exit_code_ = 0;
  std::string cause_;
};

}  // namespace

int run_local_job(const LocalJob& job) {
  allow_many_files();
  const StoresBefore before(job.store);
  const int exit_code = Nodes(job).wait();
  if (exit_code == static_cast<int>(Exit::bad_input)) before.take_back_votes();
  return exit_code;
}

}  // namespace sbx::launch
