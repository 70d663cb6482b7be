// One message for each of a plan's chunks on one route, in both directions.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/stopwatch.hpp"
#include "exchange/coding/framer.hpp"
#include "exchange/transport/carrier.hpp"
#include "exchange/transport/inbox.hpp"
#include "exchange/transport/outbox.hpp"

namespace sbx::exchange {

class Wire final : public Carrier {
 public:
  Wire(Context& context, Framer& framer, Route route);

  void begin() override;
  /// Sends a message and accepts one. It decodes one only if it holds too many.
  bool forward(Order order) override;
  bool deliver() override;
  void end() override;

  [[nodiscard]] bool done() const override { return outbox_.done() && inbox_.done(); }
  void list_awaited(std::vector<int>& peers) const override;

 private:
  bool send_one();

  Context* context_;
  Framer* framer_;
  Route route_;
  std::uint64_t exchanges_ = 0;
  Outbox outbox_;
  Inbox inbox_;
  /// The link is timed from the first message made to the last one accepted or sent.
  std::optional<base::Stopwatch> since_first_;
  double busy_s_ = 0;
};

}  // namespace sbx::exchange
