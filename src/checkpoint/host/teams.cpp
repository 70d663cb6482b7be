#include "checkpoint/host/teams.hpp"

#include "base/environment.hpp"
#include "base/process_wide.hpp"

namespace sbx::checkpoint::teams {
namespace {

struct Facts {
  std::optional<Teams> word;
  std::optional<Stop> stop;
  std::set<std::filesystem::path> stores;
};
using Known = base::ProcessWide<Facts>;

}  // namespace

void note_joined(Teams word) { Known()->word = word; }
std::optional<Teams> word() { return Known()->word; }

void note_stop(const Stop& stop) {
  const Known known;
  const Stop before = known->stop.value_or(Stop{});
  known->stop = {before.is_first_rank || stop.is_first_rank, before.has_archive || stop.has_archive,
                 before.has_failed || stop.has_failed};
}

void forget_stop() { Known()->stop.reset(); }
std::optional<Stop> stop() { return Known()->stop; }

void note_store() {
  const std::string store = base::environment_text("SBX_STORE");
  if (store.empty()) return;
  std::error_code ignored;
  Known()->stores.insert(std::filesystem::absolute(store, ignored).lexically_normal());
}

std::set<std::filesystem::path> stores() {
  note_store();
  return Known()->stores;
}

}  // namespace sbx::checkpoint::teams
