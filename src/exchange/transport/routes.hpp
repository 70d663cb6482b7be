// Which of a plan's exchanges are relayed, and what then passes through this rank.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "exchange/context.hpp"

namespace sbx::exchange {

/// A flow is all the frames from one rank to another, in one exchange.
struct RelayRoutes {
  bool takes_raw = false;                 ///< Or else only lossy exchanges are relayed.
  std::map<int, std::int64_t> flows_out;  ///< By the rank that this one hands them to.
  std::map<int, std::int64_t> flows_in;   ///< By the rank that hands them to this one.
  Layout across;  ///< This rank's traffic as a gateway, as blocks of raw bytes.
};

/// Collective. Nothing, on every rank, unless relaying pays or `SBX_COMBINE` is 1; 0 forbids it.
/// `layout` comes from `agree_on`.
std::optional<RelayRoutes> plan_relay(const Context& context, const Layout& layout,
                                      int value_bytes);

}  // namespace sbx::exchange
