// Carries a plan's blocks one at a time, each from and to an array of its own, in the order that
// the program asks for them. A block is handed to MPI whole, so a sender never waits for its
// receiver.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "exchange/pipeline.hpp"
#include "exchange/transport/inbox.hpp"

namespace sbx::exchange {

/// Blocks are named by their positions in the layout, which has at most one each way for a peer.
/// Both ends give a block the same `stamp`, or its frames are refused.
class Courier {
 public:
  Courier(Context& context, std::unique_ptr<Pipeline> plan);

  void begin();
  void send(std::size_t block, std::uint64_t stamp, const std::byte* data);
  void expect(std::size_t block, std::uint64_t stamp, std::byte* data,
              std::function<void()> arrived);
  /// Returns whether it found anything to do.
  bool poll();
  void end();

  [[nodiscard]] bool expecting() const { return !expected_.empty(); }
  [[nodiscard]] Pipeline& plan() const { return *plan_; }
  [[nodiscard]] Framer& framer() const { return plan_->framer(); }

 private:
  struct Expected {
    std::uint64_t stamp = 0;
    std::byte* data = nullptr;
    std::function<void()> arrived;
  };

  /// Returns false if the frame's block is not expected yet.
  bool deliver(Transfer& frame);
  void reap();

  Context* context_;
  std::unique_ptr<Pipeline> plan_;
  int tag_ = 0;
  std::vector<std::vector<std::size_t>> slots_of_block_;
  Transfers flying_;
  Inbox inbox_;
  std::map<std::size_t, Expected> expected_;  ///< By block.
  std::vector<Transfer> early_;
};

}  // namespace sbx::exchange
