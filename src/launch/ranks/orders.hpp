// What a node and its shepherd say to each other, over a socket pair.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "launch/membership/pmix_exchange.hpp"
#include "launch/os/stuck_connections.hpp"

namespace sbx::launch {

/// The shepherd's end of the socket pair.
inline constexpr int kShepherdSocket = 3;

/// The first message. It never comes from the network.
struct Assignment {
  /// Open MPI admits any TCP peer with the same name, so each job and incarnation has its own.
  std::string name{};
  std::vector<std::string> hosts{};  ///< By seat.
  std::vector<int> seat_of_rank{};
  int seat = 0;
  std::string machine{};  ///< The name to use in messages.
  std::vector<std::string> program{};
  std::string folder{};  ///< For the PMIx server's and Open MPI's files.
  std::int64_t timeout_ms = 0;

  [[nodiscard]] int ranks() const { return static_cast<int>(seat_of_rank.size()); }
  [[nodiscard]] std::vector<int> local_ranks() const {
    std::vector<int> local;
    for (int rank = 0; rank < ranks(); ++rank) {
      if (seat_of_rank[rank] == seat) local.push_back(rank);
    }
    return local;
  }
  static auto fields(auto& self) {
    return std::tie(self.name, self.hosts, self.seat_of_rank, self.seat, self.machine, self.program,
                    self.folder, self.timeout_ms);
  }
};

struct Signal {
  int number = 0;

  static auto fields(auto& self) { return std::tie(self.number); }
};

/// A blob is the result of a fence.
using ToShepherd = std::variant<Assignment, Blob, Signal>;

/// A blob is the local part of a fence. A report of no trouble says that all ranks have finished.
/// An end is one that a rank could not connect to.
using FromShepherd = std::variant<Blob, Report, RemoteEnd>;

}  // namespace sbx::launch
