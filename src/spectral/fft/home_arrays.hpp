// The arrays that hold the fields' bands at home. The ranks of a block share them in the star, and
// at other times each has a part of the same memory to itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "codec/kernels/aligned.hpp"
#include "comm/barriers.hpp"
#include "sbx/run.hpp"
#include "spectral/fft/waits.hpp"
#include "spectral/layout/blocks.hpp"

namespace sbx::spectral::fft {

class HomeArrays {
 public:
  /// Collective. The star has so many `bands`, and other uses need `own_bytes` for a field.
  HomeArrays(Run& run, const Mesh& boxes, std::int64_t bands, std::int64_t own_bytes, Waits& waits);

  [[nodiscard]] const Blocks& joined() const { return joined_; }
  [[nodiscard]] const Blocks& apart() const { return apart_; }
  /// Those of the star. They start with the first call.
  comm::Threads& threads();
  /// Collective. The blocks for a star on so many fields: `joined`, if their memory can be shared.
  const Blocks& share(std::size_t fields);

  /// This rank's own array; or within `use`, its block's.
  std::span<std::byte> array(std::size_t field);
  [[nodiscard]] std::int64_t own_bytes() const { return own_bytes_; }

  /// Collective over the rank's block. Its workers `work` once all its ranks have done `fill`, and
  /// all `drain` once that has ended. Those two may touch only the lines of the rank's own box.
  using Phase = std::function<void()>;
  void use(const Blocks& blocks, const Phase& fill, const Phase& work, const Phase& drain);
  /// Stands for a use of `array` that this rank skips, since its mates may not.
  void skip();
  /// Collective too. Frees the memory until it is next used.
  void rest();

 private:
  enum Barrier : std::uint8_t { kEntered, kFilled, kWorked, kDrained, kBarriers };
  enum class State : std::uint8_t { resting, own, in_use, shared };

  void take_own_parts();
  void wait(Barrier barrier);

  Run* run_;
  Waits* waits_;
  int rank_;
  Blocks apart_;
  Blocks joined_;
  std::optional<std::size_t> block_;
  std::vector<int> mates_;  ///< Those of its block, and those that sleep with them.
  std::int64_t own_bytes_;
  std::int64_t star_bytes_ = 0;  ///< This rank's part of a field in the star, joined or apart.
  std::optional<comm::Barriers> barriers_;
  /// By field. Those after the windows have private arrays.
  std::vector<comm::Window> windows_;
  std::vector<codec::AlignedVector<std::byte>> private_;
  std::size_t huge_windows_ = 0;  ///< So many have asked for huge pages.
  bool follows_tests_ = false;
  State state_ = State::own;
  std::optional<comm::Threads> threads_;
};

}  // namespace sbx::spectral::fft
