// The rms of the block that a rank's pieces are cut from, with no message of its own.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "codec/coder.hpp"

namespace sbx::codec::strip {

/// Some bands stay at home and meet no coder. The rank receives just those bands of other blocks,
/// so they stand in. Any other band counts as silent, which errs towards a finer lattice.
class Loudness {
 public:
  [[nodiscard]] static bool is_measured_in(std::uint64_t step) { return step % kPeriod == 0; }

  /// `share` of the block's pieces are sent, and each may add noise of `noise_rms`.
  void note_sent(const Site& site, std::uint64_t step, double squares, double share,
                 double noise_rms);
  void note_received(const Site& site, std::uint64_t step, double squares);

  /// Over the noise's, in the last measured step before this one. 0 if that is not known. It does
  /// not depend on the order of the notes.
  double over_noise(std::uint64_t step);

 private:
  static constexpr std::uint64_t kPeriod = 32;

  struct Note {
    std::uint64_t step = 0;
    double squares = 0;
    double noise_squares = 0;
  };
  using Notes = std::map<std::pair<int, std::int64_t>, Note>;  ///< By peer and chunk.

  [[nodiscard]] double add_up(std::uint64_t step) const;

  Notes sent_;
  Notes received_;
  std::optional<std::uint64_t> measured_;
  double over_noise_ = 0;
};

}  // namespace sbx::codec::strip
