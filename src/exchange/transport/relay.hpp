// Carries a plan's frames between machines in parcels: up to the team's captain, across to another
// captain, and down to the receiver. Frames stay sealed, so they are checked from end to end.
//
// A rank hands its frames up in several rounds, and gets them down in as many. So the link works
// while later frames are encoded, and while earlier ones are decoded.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "exchange/coding/framer.hpp"
#include "exchange/transport/parcel.hpp"
#include "exchange/transport/teams.hpp"
#include "exchange/transport/wire.hpp"

namespace sbx::exchange {

class Relay {
 public:
  /// Collective.
  Relay(Context& context, Framer& framer, RelayRoutes routes);

  void begin();
  // Each returns whether it found anything to do.
  bool forward();
  bool deliver();
  void end();

  [[nodiscard]] bool done() const;
  void list_awaited(std::vector<int>& peers) const;

 private:
  struct Hop {
    Hop(Context& context, const Layout& layout);

    Side sent;
    Side received;
    Wire wire;
  };
  /// Its buffer is the pool's, so a plan holds none between exchanges.
  struct Parcel {
    void add(const Letter& letter, BufferPool& pool);
    Buffer close(BufferPool& pool);

    Buffer letters;
    std::int64_t flows = 0;  ///< Pairs of ranks whose letters it holds.
    std::size_t last_bytes = 0;
  };

  void divide_into_rounds();
  [[nodiscard]] bool can_pack_own() const;
  Buffer pack_own(std::size_t round);
  void unpack_own(std::span<const std::byte> parcel);

  // The captain's work.
  bool gather();
  bool send_across();
  bool hand_down();
  /// Adds each letter to the parcel for the next rank on its way.
  void sort(std::span<const std::byte> parcel);

  Context* context_;
  Framer* framer_;
  RelayRoutes routes_;
  Hop home_;
  Hop across_;
  std::vector<std::vector<std::size_t>> slots_of_round_;
  std::vector<bool> awaited_;      ///< By the slot of a chunk that this rank receives.
  std::map<int, Parcel> parcels_;  ///< Being filled, by the rank that they go to.
  Parcel packing_;
  std::size_t rounds_packed_ = 0;
  std::int64_t parcels_arrived_ = 0;
};

}  // namespace sbx::exchange
