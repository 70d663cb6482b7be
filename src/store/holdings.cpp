#include "store/holdings.hpp"

#include <algorithm>
#include <map>

namespace sbx::checkpoint {

std::vector<SetId> best_first(const std::set<SetId>& checkpoints) {
  std::vector<SetId> order(checkpoints.rbegin(), checkpoints.rend());
  std::ranges::stable_sort(order, std::greater(), &SetId::step);
  return order;
}

std::vector<const Inventory*> Holdings::inventories() const {
  std::vector<const Inventory*> all;
  for (const auto& inventory : machines) {
    if (inventory) all.push_back(&*inventory);
  }
  for (const auto& inventory : outs) all.push_back(&inventory);
  if (archive) all.push_back(&*archive);
  return all;
}

std::vector<SetId> Holdings::candidates() const {
  std::set<SetId> all;
  std::map<std::uint64_t, SetId> last_marks;
  for (const Inventory* inventory : inventories()) {
    all.insert(inventory->manifests.begin(), inventory->manifests.end());
    if (!inventory->mark) continue;
    SetId& newest = last_marks[inventory->mark->saved.incarnation.run()];
    newest = std::max(newest, inventory->mark->saved);
  }
  for (const auto& [run, saved] : last_marks) all.insert(saved);
  // Another job's checkpoint of the same step, such as a branch's in the archive, is no further.
  std::set<SetId> foreign;
  for (const SetId& id : all) {
    if (!displaced_by(id).empty()) foreign.insert(id);
  }
  std::vector<SetId> order = best_first(all);
  std::ranges::stable_sort(order, std::greater(), [&](const SetId& id) {
    return std::pair(id.step, !foreign.contains(id));
  });
  return order;
}

std::vector<SetId> Holdings::checkpoints_of(std::uint64_t run) const {
  std::set<SetId> all;
  for (const auto& store : machines) {
    if (store) all.insert(store->manifests.begin(), store->manifests.end());
  }
  std::erase_if(all, [=](const SetId& id) { return id.incarnation.run() != run; });
  return best_first(all);
}

std::set<SetId> Holdings::held_by_most() const {
  std::map<SetId, std::size_t> holders;
  std::set<SetId> held;
  for (const auto& inventory : machines) {
    if (!inventory) continue;
    for (const SetId& id : inventory->manifests) {
      if (2 * ++holders[id] > machines.size()) held.insert(id);
    }
  }
  return held;
}

std::vector<SetId> Holdings::displaced_by(const SetId& id) const {
  const auto same_run = [&](const SetId& other) {
    return other.incarnation.run() == id.incarnation.run();
  };
  const auto vouches = [&](const Inventory& out) {
    return out.mark && !out.start && same_run(out.mark->saved);
  };
  const std::set<SetId> held = held_by_most();
  if (std::ranges::any_of(held, same_run) || std::ranges::any_of(outs, vouches)) return {};
  return best_first(held);
}

}  // namespace sbx::checkpoint
