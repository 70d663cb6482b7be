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

/// Other bytes may only be another spelling, as of a pickle. A second load tells: only one that
/// adds changes them again.
void require_counted_once(const comm::Communicator& comm, const Bytes& item, const Share& first,
                          std::span<const Share> own) {
  const Share loaded = item.save();
  const bool is_suspect = !own.empty() && loaded != own[0] && !is_zero(first) &&
                          loaded.size() == first.size() && own[0].size() == first.size();
  const bool adds = after_loading(comm, item, own.first(is_suspect ? 1 : 0)) != loaded;
  comm.refuse_together(
      is_suspect && adds
          ? fmt::format("the load of '{}' adds to what it held before the restore, which the "
                        "saved bytes hold already. Make it replace that",
                        item.name)
          : "");
}

/// The `first` bytes add nothing, so loading them changes just the part that a load replaces.
std::string load_others(const comm::Communicator& comm, const Bytes& item, const Share& first,
                        std::span<const Share> others) {
  const auto most = comm.all_reduce(std::int64_t{std::ssize(others)}, MPI_MAX);
  std::string loss;
  for (std::int64_t i = 0; i < most; ++i) {
    const auto next = i < std::ssize(others) ? others.subspan(i, 1) : others.first(0);
    const Share before = item.save();
    const bool has_one_size = !next.empty() && !first.empty() && before.size() == first.size() &&
                              next[0].size() == first.size();
    const Share probed = after_loading(comm, item, {&first, has_one_size ? 1U : 0U});
    const Share after = after_loading(comm, item, next);
    bool drops = !has_one_size && !next.empty() && after == next[0] && before != after &&
                 before != first && !is_zero(before);
    if (has_one_size && probed.size() == first.size() && after.size() == first.size()) {
      for (std::size_t at = 0; at < first.size(); ++at)
        drops |= probed[at] != before[at] && after[at] != before[at];
    }
    if (!drops) continue;
    loss = fmt::format(
        "rank {} gets '{}' from {} saved ranks, and its load keeps only the "
        "last one's, in whole or in part. Resume on as many ranks as before, "
        "or make it combine them. If no step or result depends on them, "
        "protect them as a note",
        comm.rank(), item.name, others.size() + 1);
  }
  return loss;
}

}  // namespace

LoadedShares::LoadedShares(std::span<const Bytes> items) : items_(items) {
  for (const Bytes& item : items) entries_[item.name].first = item.save();
}

bool LoadedShares::defers(const std::string& name, std::span<const std::byte> share) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return false;
  found->second.shares.emplace_back(share.begin(), share.end());
  return found->second.shares.size() > 1;
}

std::string LoadedShares::finish(const comm::Communicator& comm) const {
  std::string loss;
  for (const Bytes& item : items_) {
    const Entry& entry = entries_.at(item.name);
    const std::span shares(entry.shares);
    if (comm.all_reduce(shares.empty() ? 0 : 1, MPI_MAX) == 0) continue;
    const auto own = shares.first(shares.empty() ? 0 : 1);
    require_counted_once(comm, item, entry.first, own);
    const auto found = load_others(comm, item, entry.first, shares.subspan(own.size()));
    if (loss.empty()) loss = found;
  }
  return loss;
}

}  // namespace sbx::run
