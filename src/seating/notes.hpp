// What one start leaves for the next: the cuts, and what it knows of the machines. Each machine has
// a copy in its store. They are only advice, so a lost one costs time at most.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "seating/fit.hpp"

namespace sbx::comm {
class Communicator;
}

namespace sbx::seating {

struct KnownMachine {
  std::uint64_t name = 0;  ///< A digest.
  Cost cost{};             ///< On an even block.
  double tested_s = 0;     ///< What the speed test last made of that.

  static auto fields(auto& s) { return std::tie(s.name, s.cost, s.tested_s); }
};

/// What has become of the restarts that were made for speed.
struct Tries {
  int in_vain = 0;
  double imbalance = 0;  ///< Before the last: the step over the median machine's cost. 0: none.
  double price_s = 0;    ///< Of the last.

  static auto fields(auto& s) { return std::tie(s.in_vain, s.imbalance, s.price_s); }
};

struct Notes {
  std::string job{};
  Cuts cuts{};  ///< With no places if the client chooses its boxes.
  std::vector<KnownMachine> machines{};
  double step_s = 0;  ///< 0 until steps have been timed on these cuts.
  std::int64_t steps_left = 0;
  Tries tries{};

  [[nodiscard]] std::vector<Cost> costs() const;
  static auto fields(auto& s) {
    return std::tie(s.job, s.cuts, s.machines, s.step_s, s.steps_left, s.tries);
  }
};

/// The newest that any machine has, or blank ones. Collective. A machine's first rank `is_keeper`.
Notes read_notes(const comm::Communicator& comm, bool is_keeper);
/// For each keeper. Unless `is_awaited`, it returns at once.
void write_notes(const Notes& notes, bool is_awaited);

}  // namespace sbx::seating
