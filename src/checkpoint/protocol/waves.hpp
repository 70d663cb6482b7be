// Copies that are made behind the steps go in short waves, the pieces with the fewest first. So a
// failure loses little of that work, and a stop waits for little. See
// journal/mending-behind-the-steps.md.
#pragma once

#include "checkpoint/protocol/cluster.hpp"

namespace sbx::checkpoint {

/// What a file costs besides its bytes.
inline constexpr std::int64_t kBytesOfAFile = 4 << 10;
inline std::int64_t cost_of_copy(const PieceEntry& piece) { return piece.size + kBytesOfAFile; }

/// What a start or a save may copy of older sets, besides their least: as much as a save gives a
/// machine of its own, or 1 MB.
std::int64_t bytes_worth_a_wait(const Cluster& cluster, const Manifest& manifest);
inline constexpr std::int64_t kLeastBytesWorthAWait = 1 << 20;

class Waves {
 public:
  /// `ring` and `fallback` must outlive this. The `failed` machines take no copies.
  Waves(Cluster& cluster, Place place, const Placement& ring, const Fallback& fallback,
        std::set<int> failed)
      : cluster_(&cluster),
        place_(place),
        ring_(&ring),
        fallback_(&fallback),
        failed_(std::move(failed)) {}

  void avoid(const std::set<int>& machines) { failed_.insert(machines.begin(), machines.end()); }
  /// Whether the piece lacks a copy that some machine could take.
  bool can_add_to(const Need& need) const { return taker_of(need).has_value(); }
  /// Takes the next wave out of `needs`. It has a few seconds' work for each link, or one
  /// piece. A step waits for the busiest link, so to use all costs it no more than to use one.
  std::vector<Need> take(std::vector<Need>& needs);
  /// Gives each piece of that wave one copy more than it had then, if it can.
  Task<> copy(std::vector<Need> wave);
  /// Of the waves so far, or 0.
  double bytes_s() const { return took_s_ > 0 ? static_cast<double>(bytes_) / took_s_ : 0; }

 private:
  static constexpr std::int64_t kLeastShareBytes = 1 << 20;

  /// The bytes of a wave, by machine.
  using Loads = std::map<int, std::int64_t>;

  std::optional<int> taker_of(const Need& need) const;
  bool fits(const Loads& loads, int machine, std::int64_t cost) const;
  /// For a piece whose own taker has its share of the wave.
  std::optional<int> find_idle_taker(const Need& need, const Loads& taken);
  /// Whether the machine has half as much again of the set as is its part.
  bool is_crowded(const Need& need, int machine);

  Cluster* cluster_;
  Place place_;
  const Placement* ring_;
  const Fallback* fallback_;
  std::set<int> failed_;
  std::int64_t share_bytes_ = kLeastShareBytes;  ///< Of one machine in a wave.
  std::size_t seat_ = 0;                         ///< On the ring, of the last taker that was tried.
  std::map<const PieceSet*, std::map<int, std::int64_t>> held_;  ///< With the wave, by machine.
  bool was_full_ = false;  ///< The last wave, which began at `began_s_`.
  double began_s_ = 0;
  std::int64_t bytes_ = 0;
  double took_s_ = 0;
};

}  // namespace sbx::checkpoint
