// A program may replace a kept array after its run's last step, which leaves the `ResultId` as it
// was. So the store has a few sums of each such array, which hold to round-off and on any boxes.
// See journal/trust-in-a-restart.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "checkpoint/kept.hpp"

namespace sbx::run {

struct LateArray {
  std::string name{};
  std::vector<double> sums{};
  /// Of the array that the steps had left under that name, or empty.
  std::vector<double> first_sums{};
  static auto fields(auto& s) { return std::tie(s.name, s.sums, s.first_sums); }
};

/// False if either is empty.
bool are_same_values(std::span<const double> then, std::span<const double> now);

/// Those of one run, after its restore. Every call is collective.
class LateArrays {
 public:
  LateArrays(const comm::Communicator& comm, checkpoint::Kept& kept) : comm_(&comm), kept_(&kept) {}

  /// For `Kept::on_keep`. Returns its sums, which it has once a keep `is_late`.
  std::optional<LateArray> note(const checkpoint::Items::Any& field, bool is_late);
  std::vector<LateArray> all();

 private:
  /// The rows of the stored field, by a digest of the name that a double can hold.
  using Rows = std::map<double, LateArray>;

  Rows& rows();
  template <class T>
  void note(const Field<T>& field);

  const comm::Communicator* comm_;
  checkpoint::Kept* kept_;
  std::optional<Rows> rows_;
};

}  // namespace sbx::run
