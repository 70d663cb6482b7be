#include "run/loaded_shares.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <exception>

namespace sbx::run {
namespace {

using Share = std::vector<std::byte>;

bool is_zero(const Share& bytes) {
  return std::ranges::count(bytes, std::byte{}) == std::ssize(bytes);
}

/// Collective. What the item holds once it has been given these too.
Share after_loading(const comm::Communicator& comm, const Bytes& item,
                    std::span<const Share> shares) {
  std::string failure;
  try {
    for (const Share& share : shares) item.load(share);
  } catch (const std::exception& error) {
    failure = fmt::format("'{}' cannot be loaded: {}", item.name, error.what());
  }
  comm.refuse_together(failure);
  return item.save();
}

}  // namespace

LoadedShares::LoadedShares(std::span<const Bytes> items) : items_(items) {
  for (const Bytes& item : items) {
    const Share first = item.save();
    entries_[item.name].first_size = is_zero(first) ? 0 : first.size();
  }
}

bool LoadedShares::defers(const std::string& name, std::span<const std::byte> share) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return false;
  found->second.shares.emplace_back(share.begin(), share.end());
  return found->second.shares.size() > 1;
}

void LoadedShares::finish(const comm::Communicator& comm) const {
  for (const Bytes& item : items_) {
    const Entry& entry = entries_.at(item.name);
    const std::span shares(entry.shares);
    if (comm.all_reduce(shares.empty() ? 0 : 1, MPI_MAX) == 0) continue;
    const auto own = shares.first(shares.empty() ? 0 : 1);

    // Other bytes may only be another spelling, as of a pickle. A second load tells: only one that
    // adds changes them again.
    const Share loaded = item.save();
    const bool is_suspect = !own.empty() && loaded != own[0] && loaded.size() == entry.first_size &&
                            own[0].size() == entry.first_size;
    const bool adds = after_loading(comm, item, own.first(is_suspect ? 1 : 0)) != loaded;
    comm.refuse_together(
        is_suspect && adds
            ? fmt::format("the load of '{}' adds to what it held before the restore, which the "
                          "saved bytes hold already. Make it replace that",
                          item.name)
            : "");

    const Share all = after_loading(comm, item, shares.subspan(own.size()));
    const auto other = std::ranges::find_if(
        shares, [&](const Share& share) { return share != all && !is_zero(share); });
    const bool drops = shares.size() > 1 && all == shares.back() && other != shares.end();
    // One that keeps the largest may rightly end with the last, but does so in any order.
    const bool replaces = after_loading(comm, item, {other, drops ? 1U : 0U}) != all;
    comm.refuse_together(
        drops && replaces
            ? fmt::format("rank {} gets '{}' from {} saved ranks, and its load keeps only the last "
                          "one's. Resume on as many ranks as before, or make it combine them. If "
                          "no step or result depends on them, protect them as a note",
                          comm.rank(), item.name, shares.size())
            : "");
  }
}

}  // namespace sbx::run
