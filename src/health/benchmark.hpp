// Measures each machine's processors and link while the solver stands still. What the solver waits
// for cannot tell a slow machine from one that has more to do; the same work on each of them can.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "health/policy.hpp"

namespace sbx::run::health {

/// Every call is collective, and gives the same answer on all ranks.
class Benchmark {
 public:
  explicit Benchmark(const comm::Communicator& comm);

  /// Takes about half a second.
  [[nodiscard]] std::vector<Speeds> run();
  [[nodiscard]] std::string name_of(int machine) const;

  [[nodiscard]] int machines() const { return static_cast<int>(first_ranks_.size()); }
  [[nodiscard]] int own_machine() const { return own_; }

 private:
  /// By machine, the bytes a second that it sends to the one `shift` places on, all at once, and
  /// the round trip.
  [[nodiscard]] std::array<std::vector<double>, 2> ring(int shift) const;
  [[nodiscard]] std::vector<double> sum_by_machine(double value) const;

  comm::Communicator comm_;
  std::vector<int> first_ranks_;
  std::vector<int> rank_counts_;
  int own_ = 0;
  int runs_ = 0;
};

}  // namespace sbx::run::health
