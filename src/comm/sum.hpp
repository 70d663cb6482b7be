// A sum over all ranks that a step waits for. MPI's non-blocking one is a binary tree, with eight
// network hops in a row among 16 machines. This one has two up to 33 machines, and four up to
// 1,057.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "comm/wait.hpp"

namespace sbx::comm {

/// It moves in `progress` and in every wait. All ranks get the same bits, whatever the timing.
/// A message that was damaged on its way throws `Exit::halted` from there.
class Sum {
 public:
  /// Collective.
  explicit Sum(const Communicator& parent);
  Sum(const Sum&) = delete;
  Sum& operator=(const Sum&) = delete;
  ~Sum();

  /// Collective. In place: `values` change in `wait`, which must come before the next start. Of
  /// the last `maxima` it finds the largest, and not the sum.
  void start(std::span<double> values, std::size_t maxima = 0);
  /// Does nothing if none was started.
  void wait();

 private:
  /// Returns whether the sum moved on in a way that anybody waits for.
  bool advance();
  /// This rank's subtotal, the total, and then the subtotal of each child.
  std::span<double> part(std::size_t index);
  /// A part and its checksum.
  std::span<std::byte> message(std::size_t index);
  std::uint64_t checksum(std::size_t index);
  void seal(std::size_t index);
  void require_intact(std::size_t index, int sender);

  Communicator comm_;
  std::optional<int> parent_;
  std::vector<int> children_;

  std::uint64_t sums_ = 0;
  std::span<double> values_;
  std::size_t summed_ = 0;  ///< So many of them.
  std::vector<double> parts_;
  std::vector<Request> requests_;
  enum class Stage : std::uint8_t { gathering, going_up, coming_down, done } stage_ = Stage::done;
  bool is_awaited_ = false;
  std::optional<Hook> hook_;
};

}  // namespace sbx::comm
