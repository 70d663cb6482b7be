#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "problem.hpp"
#include "sbx/collectives.hpp"
#include "sbx/error.hpp"

namespace wave {

/// All ranks of the program, for what the solver says outside sbx. An MPI error aborts the job.
/// Every call is collective, apart from `send_to_root`, `receive` and `swap_with`.
class Team {
 public:
  /// Starts MPI.
  Team(int& argc, char**& argv);
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team();

  [[nodiscard]] MPI_Comm comm() const { return comm_; }
  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int size() const { return size_; }
  [[nodiscard]] bool is_root() const { return rank_ == 0; }
  /// Of each rank.
  [[nodiscard]] const std::vector<int>& machines() const;
  [[nodiscard]] bool is_first_on_machine() const;

  [[nodiscard]] double sum(double value) const;
  [[nodiscard]] std::uint64_t sum(std::uint64_t value) const;
  void sum_each(std::span<std::uint64_t> values) const;
  void sum_each(std::span<double> values) const;
  [[nodiscard]] double max(double value) const;
  void max_each(std::span<double> values) const;
  [[nodiscard]] std::string broadcast(std::string text, int from = 0) const;
  /// From the first rank of one machine to that of each. Other ranks get nothing.
  [[nodiscard]] std::string give_to_machines(const std::string& text, int from) const;
  template <class Item>
  [[nodiscard]] std::vector<Item> broadcast(std::vector<Item> list) const;
  /// Every rank's bytes on the root, and nothing elsewhere. At most 2 GiB in all.
  [[nodiscard]] std::vector<std::vector<std::byte>> gather(std::span<const std::byte> mine) const;

  /// Waits until the root asks, so that messages never pile up there. At most 2 GiB.
  void send_to_root(std::span<const std::byte> bytes, const std::function<void()>& meanwhile) const;
  struct Incoming {
    int from = 0;
    std::vector<std::byte> bytes;
  };
  /// Asks for all at once, so that their round trips overlap.
  void receive(std::span<Incoming> all) const;

  struct Swap {
    int rank = 0;
    std::vector<double> out{};
    std::vector<double> in{};  ///< As long as that rank's `out`.
  };
  /// With the other ranks among `peers` that give or get any value.
  void swap_with(std::span<Swap> peers) const;

  /// Runs local `work`. If it throws anywhere, every rank throws the lowest such rank's error.
  /// Those that finish early call `meanwhile`, if it is given.
  void agree(const std::function<void()>& work, const std::function<void()>& meanwhile = {}) const;
  /// The same, and `max_each` of the values that `work` has left in `most`, in one reduction.
  void agree_on_most(const std::function<void()>& work, std::span<double> most) const;
  /// Runs `work` on the root. Every rank returns its result, or throws its error.
  [[nodiscard]] std::string from_root(const std::function<std::string()>& work) const;

  /// Reports `error` and ends the process. If all ranks fail together they say so once; otherwise
  /// this aborts the job, since the others would wait for ever.
  [[noreturn]] void fail(const sbx::Error& error) const;

 private:
  [[nodiscard]] const sbx::Collectives& ranks() const;
  void settle(const std::string& error, std::span<double> most) const;

  MPI_Comm comm_ = MPI_COMM_WORLD;
  int rank_ = 0;
  int size_ = 0;
  mutable std::optional<sbx::Collectives> ranks_;
  mutable std::vector<int> machines_;  ///< Once they have been asked for.
};

/// Of the environment. One that is not set counts as empty.
std::string variable(const char* name);

/// What sbx calls this rank's machine.
std::string machine_name();

/// Any exception as an error with an exit code.
sbx::Error as_error(const std::exception& exception);

}  // namespace wave
