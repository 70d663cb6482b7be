#include "run/loaded_shares.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <exception>

#include "base/checksum.hpp"
#include "pulse/pulse.hpp"

namespace sbx::run {
namespace {

using Share = std::vector<std::byte>;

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

/// Collective. Clears the item if it can and anything was saved. Returns what it then holds.
Share after_clearing(const comm::Communicator& comm, const Bytes& item, const Share& first,
                     std::span<const Share> shares) {
  if (comm.all(!item.clear) || comm.all(shares.empty())) return first;
  std::string failure;
  try {
    if (item.clear) item.clear();
  } catch (const std::exception& error) {
    failure = fmt::format("'{}' cannot be cleared: {}", item.name, error.what());
  }
  comm.refuse_together(failure);
  return item.save();
}

/// Loads the first share. Other bytes may only be another spelling, as of a pickle. A second load
/// tells: only one that adds changes them again.
void load_once(const comm::Communicator& comm, const Bytes& item, const Share& first,
               std::span<const Share> own) {
  const Share loaded = after_loading(comm, item, own);
  const bool is_suspect = !own.empty() && loaded != own[0] && !is_zero(first) &&
                          loaded.size() == first.size() && own[0].size() == first.size();
  const bool adds = after_loading(comm, item, own.first(is_suspect ? 1 : 0)) != loaded;
  comm.refuse_together(
      is_suspect && adds
          ? fmt::format("the load of '{}' adds to what it held before the restore, which the "
                        "saved bytes hold already. Give it a clear, which empties that, or make it "
                        "replace that",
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
    const bool drops =
        has_one_size ? probed != before
                     : !next.empty() && after == next[0] && before != first && !is_zero(before);
    if (!drops) continue;
    loss = fmt::format(
        "rank {} gets shares of '{}' from {} saved ranks, and its load keeps only the last one's, "
        "in whole or in part. Resume on as many ranks as before, or make it combine them, with a "
        "clear if they do not begin empty. Protect "
        "what is the same on all ranks apart, with per_rank set to copy",
        comm.rank(), item.name, others.size() + 1);
  }
  return loss;
}

std::string load_copy(const comm::Communicator& comm, const Bytes& item, const Share& first,
                      std::span<const Share> shares) {
  Share copy = shares.empty() ? Share() : shares.front();
  comm.broadcast(copy, 0);
  if (!comm.all(std::ranges::count(shares, copy) == std::ssize(shares))) {
    return fmt::format(
        "per_rank says that each rank has a copy of '{}', but the saved ranks had different "
        "bytes. Resume on the ranks and boxes that they had, or set it to share if it is one",
        item.name);
  }
  load_once(comm, item, after_clearing(comm, item, first, shares), {&copy, copy.empty() ? 0U : 1U});
  return "";
}

std::string ask_for_per_rank(const std::string& name, int saved_ranks, int ranks) {
  return fmt::format(
      "'{}' was saved {}, and sbx cannot tell what each rank should get. Set its per_rank (in C "
      "and Fortran, by set_per_rank): to copy if all ranks hold the same value, or to share if "
      "each holds a term of a sum or a part of a list, whatever its box. An array over the rank's "
      "box is neither. It resumes only on the ranks and boxes that it had, unless a new run "
      "protects it as an image. Nothing is lost",
      name,
      saved_ranks == ranks ? "when a rank had another box"
                           : fmt::format("by {} ranks", saved_ranks));
}

/// The launcher changes the ranks by itself, perhaps days later.
void warn_under_launcher(const std::string& name) {
  static std::atomic_flag has_warned;
  if (pulse::job().empty() || has_warned.test_and_set()) return;
  fmt::print(stderr,
             "sbx: '{}' has no per_rank, so after a lost machine the job may stop and ask for it\n",
             name);
}

}  // namespace

LoadedShares::LoadedShares(const comm::Communicator& comm, std::span<const ClientData> items)
    : comm_(&comm) {
  for (const ClientData& item : items) {
    if (!item.image) entries_[item.name].item = &item;
  }
  for (auto& [name, entry] : entries_) {
    comm.require_same(static_cast<int>(entry.item->per_rank),
                      fmt::format("give '{}' the same per_rank on every rank", name));
    entry.first = entry.item->save();
    if (entry.item->per_rank == PerRank::undeclared && comm.rank() == 0) warn_under_launcher(name);
  }
}

bool LoadedShares::takes(const std::string& name, std::span<const std::byte> share) {
  const auto found = entries_.find(name);
  if (found != entries_.end()) found->second.shares.emplace_back(share.begin(), share.end());
  return found != entries_.end();
}

std::string LoadedShares::load(const checkpoint::SavedLayout& saved) const {
  std::string refusal;
  for (const std::string& name : saved.items) {
    const auto entry = entries_.find(name);
    const std::string why = entry == entries_.end() ? "" : load(entry->second, saved);
    if (refusal.empty()) refusal = why;
  }
  return refusal;
}

std::string LoadedShares::load(const Entry& entry, const checkpoint::SavedLayout& saved) const {
  const comm::Communicator& comm = *comm_;
  const Bytes& item = *entry.item;
  const std::span shares(entry.shares);
  const bool is_in_place =
      comm.all(saved.ranks == comm.size() && (item.fits_any_box || saved.has_same_boxes));
  if (!is_in_place && item.per_rank == PerRank::copy)
    return load_copy(comm, item, entry.first, shares);
  if (!is_in_place && item.per_rank == PerRank::undeclared) {
    const std::uint64_t first = base::checksum(entry.first);
    const bool began_alike = comm.all_reduce(first, MPI_BOR) == comm.all_reduce(first, MPI_BAND);
    const auto unchanged = began_alike ? std::ranges::count(shares, entry.first) : 0;
    if (comm.all(unchanged == std::ssize(shares))) return "";
    const bool is_rank_0s =
        comm.all(comm.rank() == 0 ? shares.size() == 1 : shares.empty() && entry.first.empty());
    if (!is_rank_0s || saved.ranks == 1)
      return ask_for_per_rank(item.name, saved.ranks, comm.size());
  }
  const auto own = shares.first(shares.empty() ? 0 : 1);
  const Share first = after_clearing(comm, item, entry.first, shares);
  load_once(comm, item, first, own);
  return load_others(comm, item, first, shares.subspan(own.size()));
}

}  // namespace sbx::run
