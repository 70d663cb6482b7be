// One message for each chunk, in both directions. It knows nothing of what they hold.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/stopwatch.hpp"
#include "exchange/context.hpp"
#include "exchange/layout/schedule.hpp"
#include "exchange/transport/inbox.hpp"
#include "exchange/transport/outbox.hpp"

namespace sbx::exchange {

class Wire {
 public:
  /// Makes the message for the chunk at a slot.
  using Pack = std::function<Buffer(std::size_t)>;
  /// Whether that message can be made yet. Those after it wait their turn.
  using Ready = std::function<bool(std::size_t)>;

  /// The sides must outlive it.
  Wire(Context& context, const Side& sent, const Side& received, int value_bytes, Reach reach);

  void begin(int tag);
  // Each returns whether it found anything to do.
  bool send_one(const Pack& pack, const Ready& ready = {});
  bool accept_one();
  /// Hands a whole message, with the slot of its chunk, to `unpack`.
  bool deliver_one(const std::function<void(std::size_t, std::span<const std::byte>)>& unpack);
  void end();

  [[nodiscard]] bool crowded() const { return inbox_.crowded(); }
  [[nodiscard]] bool done() const { return far_.done() && near_.done() && inbox_.done(); }
  void list_awaited(std::vector<int>& peers) const;

 private:
  /// Returns `moved`.
  bool note(bool moved);
  bool send_one(Outbox& outbox, const Pack& pack, const Ready& ready);

  Context* context_;
  const Side* sent_;
  Outbox far_;
  Outbox near_;
  Inbox inbox_;
  /// The link is timed from the first message made to the last one accepted or sent.
  std::optional<base::Stopwatch> since_first_;
  double busy_s_ = 0;
};

}  // namespace sbx::exchange
