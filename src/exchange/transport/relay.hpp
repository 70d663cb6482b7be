// Carries a plan's frames between machines in parcels, by way of the teams' gateways. Frames stay
// sealed, so they are checked from end to end.
//
// Within a machine a parcel leaves at once. Between machines it leaves when it is worth a message,
// or when nothing more is due for it. So a late rank holds back less than one parcel of others'.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "exchange/coding/framer.hpp"
#include "exchange/transport/carrier.hpp"
#include "exchange/transport/parcel.hpp"
#include "exchange/transport/routes.hpp"

namespace sbx::exchange {

class Relay final : public Carrier {
 public:
  Relay(Context& context, Framer& framer, RelayRoutes routes);

  [[nodiscard]] bool takes_raw() const { return routes_.takes_raw; }
  void begin() override;
  /// Packs some of this rank's frames, and passes on all that has come.
  bool forward(Order order) override;
  /// Unpacks a parcel of this rank's frames.
  bool deliver() override;
  void end() override;

  [[nodiscard]] bool done() const override;
  void list_awaited(std::vector<int>& peers) const override;

 private:
  /// A parcel being filled. Its buffer is the pool's, so a plan holds none between exchanges.
  struct Outlet {
    Buffer letters;
    std::int64_t flows_due = 0;
    /// The next parcel is done only once the peer has begun to receive it. Else a rank could get
    /// more than one exchange ahead of a peer that sends it nothing.
    bool confirm = false;
  };

  bool pack_some(Order order);
  void pack(std::size_t slot);
  bool accept();
  bool sort_arrivals();
  void sort(int source, std::span<const std::byte> parcel);
  /// Adds the letter to the parcel for the next rank on its way.
  void post(const Letter& letter);
  void add(Buffer& parcel, const Letter& letter);
  void send(int peer, Outlet& outlet);
  bool reclaim_sent();
  void unpack(const Letter& letter);

  Context* context_;
  Framer* framer_;
  RelayRoutes routes_;
  std::vector<std::size_t> timetable_;  ///< Slots of the chunks to send.
  std::uint64_t exchanges_ = 0;

  // Of the exchange under way.
  int tag_ = 0;
  std::deque<std::size_t> unpacked_;         ///< What is left of the timetable.
  std::map<int, std::int64_t> chunks_left_;  ///< To pack, by receiver.
  std::map<int, Outlet> outlets_;
  std::map<int, std::int64_t> flows_due_;  ///< By the rank that hands them over. None is 0.
  std::list<Transfer> arriving_;           ///< Oldest first. A slot is the source's rank.
  std::deque<Buffer> own_;                 ///< Parcels of letters for this rank.
  std::vector<bool> awaited_;              ///< By the slot of a chunk that this rank receives.
  Transfers flying_;
  Prober prober_;
};

}  // namespace sbx::exchange
