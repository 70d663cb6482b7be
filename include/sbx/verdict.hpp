#pragma once

#include <cstdint>
#include <string>

#include "sbx/export.h"

namespace sbx {

/// How a lossy run was shown to be within its tolerance, after its last step.
struct Verdict {
  enum class Tier : std::uint8_t {
    pending,    ///< The run has not been judged at its present step.
    exact,      ///< No bit was lost.
    trusted,    ///< `Options::validated` was set.
    faded,      ///< The whole state is fainter than the error may be.
    balanced,   ///< Exact steps change the energy only by the reported losses.
    coda,       ///< The state faded when it was run on with no sources.
    twin,       ///< A step's noise gained no energy in more steps than the run has.
    unbounded,  ///< It was not: steps were taken under `block_tolerance` or `Compress::round_off`.
  };
  Tier tier = Tier::pending;
  std::int64_t extra_steps = 0;  ///< Those of tiers that did not decide included.
  double seconds = 0;
  std::string advice{};  ///< What would make it cheaper, if anything.
};

/// The tier's name, as in the enumeration.
SBX_EXPORT const char* name_of(Verdict::Tier tier);

}  // namespace sbx
