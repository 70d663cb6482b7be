// The steps of a run with `Options::block_tolerance`. To its ledger and its checks such a run is
// exact: test steps and checkpoints lose no bit. See journal/a-bound-on-each-block.md.
#pragma once

#include <cstddef>
#include <functional>
#include <set>

#include "exchange/exchanger.hpp"
#include "sbx/options.hpp"

namespace sbx::run {

class BlockBounds {
 public:
  BlockBounds(exchange::Exchanger& exchanger, const Options& options);

  [[nodiscard]] bool is_set() const { return tolerance_ > 0; }
  /// Those that get noise.
  [[nodiscard]] std::size_t uses() const { return uses_.size(); }

  /// Takes a real step, also if no bound is set. A use is exact the first time that it comes.
  void step(const std::function<void()>& work);

 private:
  exchange::Exchanger* exchanger_;
  double tolerance_;
  std::set<exchange::Use> uses_;
};

}  // namespace sbx::run
