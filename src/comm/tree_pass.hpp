// A reduction or a broadcast as messages along a tree. MPI's own non-blocking ones pass through
// twice the logarithm of the ranks, and Open MPI sends a long broadcast along a chain of them all.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "comm/tree.hpp"

namespace sbx::comm {

/// Longer messages take the narrow tree.
inline constexpr std::size_t kShortBytes = 4000;

/// This rank's part in one collective. A hook's exception cuts it short.
class TreePass {
 public:
  using Bytes = std::vector<std::byte>;
  using Combine = std::function<void(std::size_t offset, std::span<const std::byte> from,
                                     std::span<std::byte> into)>;

  TreePass(const Communicator& comm, const Tree& tree, int tag)
      : comm_(&comm), tree_(&tree), tag_(tag) {}
  TreePass(const TreePass&) = delete;
  TreePass& operator=(const TreePass&) = delete;
  ~TreePass();

  /// `combine` gets whole multiples of 64 bytes, in an order that only the tree decides.
  Bytes reduce(Bytes own, Combine combine) &&;
  /// All give `bytes` of the root's length. If they are short, the root's may be shorter.
  Bytes spread(Bytes bytes, int root) &&;

 private:
  /// `buffers_` has the result, this rank's subtotal, and then that of each child.
  enum : std::uint8_t { kResult, kSubtotal, kFirstChild };

  Bytes run(int root);
  /// Returns whether any chunk moved on.
  bool advance();
  [[nodiscard]] bool is_done();
  [[nodiscard]] int awaited() const;
  [[nodiscard]] std::span<std::byte> chunk(std::size_t buffer, std::size_t index);

  const Communicator* comm_;
  const Tree* tree_;
  int tag_;
  Combine combine_;
  std::vector<Bytes> buffers_;
  std::size_t chunk_bytes_ = 0;
  std::size_t chunks_ = 0;
  std::optional<int> source_;
  std::vector<int> sinks_;
  std::size_t gathered_ = 0;  ///< Chunks.
  std::size_t spread_ = 0;
  std::vector<Request> from_children_;  ///< By chunk, and then by child.
  std::vector<Request> from_source_;
  std::vector<Request> sends_;
};

}  // namespace sbx::comm
