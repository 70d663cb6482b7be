// Spares a launcher's restart the collective work that an earlier start of its job has done. See
// journal/warm-restart.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// `take` is collective, and gives all ranks the same. It must follow from what each rank's
/// `digest` covers, which includes its rank. Returns what it gave before, if any rank's machine has
/// kept that. Otherwise it calls `take`, and keeps and returns the result. So it does unless all
/// ranks `may_recall`. Collective.
std::vector<std::byte> recall_or_take(const Communicator& comm, std::string_view topic,
                                      std::uint64_t digest,
                                      const std::function<std::vector<std::byte>()>& take,
                                      bool may_recall = true);

}  // namespace sbx::comm
