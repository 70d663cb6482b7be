#include "checkpoint/host/teams.hpp"

#include <mutex>

#include "base/environment.hpp"

namespace sbx::checkpoint::teams {
namespace {

struct Known {
  std::mutex mutex;
  std::optional<Teams> word;
  std::optional<Stop> stop;
  std::set<std::filesystem::path> stores;
};

/// Never destroyed, since MPI may end after any destructor.
Known& known() {
  static Known& all = *new Known;
  return all;
}

}  // namespace

void note_joined(Teams word) {
  const std::scoped_lock lock(known().mutex);
  known().word = word;
}

std::optional<Teams> word() {
  const std::scoped_lock lock(known().mutex);
  return known().word;
}

void note_stop(const Stop& stop) {
  const std::scoped_lock lock(known().mutex);
  const Stop before = known().stop.value_or(Stop{});
  known().stop = {before.is_first_rank || stop.is_first_rank,
                  before.has_archive || stop.has_archive, before.has_failed || stop.has_failed};
}

void forget_stop() {
  const std::scoped_lock lock(known().mutex);
  known().stop.reset();
}

std::optional<Stop> stop() {
  const std::scoped_lock lock(known().mutex);
  return known().stop;
}

void note_store() {
  const std::string store = base::environment_text("SBX_STORE");
  if (store.empty()) return;
  std::error_code ignored;
  const std::scoped_lock lock(known().mutex);
  known().stores.insert(std::filesystem::absolute(store, ignored).lexically_normal());
}

std::set<std::filesystem::path> stores() {
  note_store();
  const std::scoped_lock lock(known().mutex);
  return known().stores;
}

}  // namespace sbx::checkpoint::teams
