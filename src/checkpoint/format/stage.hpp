// How far a run was at a checkpoint. That is in the ledger, which only the layer above can read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

namespace sbx::checkpoint {

struct Stage {
  std::int64_t step = 0;      ///< With those that were given up.
  std::int64_t given_up = 0;  ///< The steps of earlier passes.
  bool is_finished = false;
  std::string request{};  ///< The steps and the accuracy that were asked for. Empty before 0.4.

  /// A result gives way only to another result, or to further steps of its own pass. See
  /// journal/a-result-stays.md.
  [[nodiscard]] bool outlives(const Stage& later) const {
    return is_finished && !later.is_finished && later.step >= step &&
           (later.step == step || later.given_up > given_up);
  }
};

using ReadStage = Stage (*)(std::int64_t step, std::span<const std::byte> ledger);
using IsTooLossy = std::function<bool(const Stage& stage, std::span<const std::byte> ledger)>;

}  // namespace sbx::checkpoint
