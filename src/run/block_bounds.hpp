// The steps of a run with no bound on its error: one with `Options::block_tolerance`, or at
// `Compress::round_off`. To its ledger and its checks such a run is exact. See
// journal/a-bound-on-each-block.md and journal/round-off.md.
#pragma once

#include <cstddef>
#include <functional>
#include <set>
#include <string>

#include "exchange/exchanger.hpp"
#include "sbx/options.hpp"

namespace sbx::run {

class BlockBounds {
 public:
  BlockBounds(exchange::Exchanger& exchanger, const Options& options);

  /// As the record has it: 0 for none, or `kAtRoundOff`.
  [[nodiscard]] double tolerance() const { return tolerance_; }
  [[nodiscard]] bool is_set() const { return tolerance_ > 0; }
  [[nodiscard]] bool is_at_round_off() const;
  /// Whether steps may differ from exact ones. At round-off only those of some operators do.
  [[nodiscard]] bool loses_bits() const;
  /// Those that get noise.
  [[nodiscard]] std::size_t uses() const { return uses_.size(); }
  /// Why some exchanges between machines have stayed exact at round-off, or nothing.
  [[nodiscard]] const std::string& why_some_are_exact() const { return why_some_are_exact_; }

  /// Takes a real step, also if no bound is set. A use is exact the first time that it comes.
  void step(const std::function<void()>& work, bool is_exact);

 private:
  exchange::Exchanger* exchanger_;
  double tolerance_;
  std::set<exchange::Use> uses_;
  std::string why_some_are_exact_;
};

}  // namespace sbx::run
