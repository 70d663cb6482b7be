// An exchange whose blocks are made and used one by one, so that the work on them overlaps the
// link.
#pragma once

#include <cstddef>
#include <span>

#include "sbx/plan.hpp"

namespace sbx::exchange {

/// Takes the place of `Plan::start`; `Plan::finish` still ends the exchange, once all is released.
/// A block is named by its position in the `send` or `receive` of the layout that made the plan.
/// Blocks to one peer leave in the layout's order, and the n-th to each peer before any (n+1)-th.
class Stream {
 public:
  template <class T>
  Stream(Plan<T>& plan, std::span<const T> from, std::span<T> to);

  /// The block's values are in `from`. It must not wait for any arrival of the same exchange.
  void release(std::size_t sent_block);
  /// Whether the block's values are in `to`. It decodes what has come, so ask only when ready.
  [[nodiscard]] bool arrived(std::size_t received_block) const;
  void wait_for(std::size_t received_block);

 private:
  Pipeline* pipeline_;
};

}  // namespace sbx::exchange
