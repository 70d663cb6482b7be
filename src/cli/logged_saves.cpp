#include "cli/logged_saves.hpp"

#include <algorithm>
#include <tuple>

#include "cli/events.hpp"

namespace sbx::cli {
namespace {

std::string text_in(const Json& event, const char* key) {
  return event.contains(key) && event[key].is_string() ? event[key].get<std::string>() : "";
}

std::map<std::string, checkpoint::Placement> rings_of(
    const std::map<checkpoint::Path, Seat>& seats) {
  std::map<std::string, std::map<int, Seat>> groups;
  for (const auto& [store, seat] : seats) groups[seat.by][seat.place] = seat;
  std::map<std::string, checkpoint::Placement> rings;
  for (const auto& [by, group] : groups) {
    const auto& [last_place, last] = *group.rbegin();
    if (std::ssize(group) != last.places || last_place != last.places - 1) continue;
    if (group.begin()->first != 0) continue;
    std::vector<checkpoint::Machine> machines;
    for (const auto& [place, seat] : group) machines.push_back({{}, seat.rack, {place}});
    rings.emplace(by, std::move(machines));
  }
  return rings;
}

}  // namespace

Share share_of(const checkpoint::Path& store) {
  Share share;
  for (const Json& event : events_of(store, kWholeLog)) {
    if (event["event"] == "copy_written" || event["event"] == "copy_linked")
      share.pieces.insert(text_in(event, "piece"));
    if (event["event"] == "copy_shed") share.pieces.erase(text_in(event, "piece"));
    if (event.contains("checkpoint"))
      share.last_saved = checkpoint::parse_set_prefix(text_in(event, "checkpoint"));
  }
  return share;
}

LoggedSaves::LoggedSaves(const std::vector<checkpoint::Path>& machines) {
  using Said = std::optional<std::tuple<std::int64_t, std::int64_t, std::int64_t>>;
  Said last_try;
  Said last_archived;
  Said last_repair;
  for (const auto& root : machines) {
    Said tried;
    Said archived;
    bool is_lean = false;
    for (const Json& event : events_of(root, kWholeLog)) {
      const auto said = [&](std::int64_t value) {
        return Said({count_of(event, "incarnation"), count_of(event, "step"), value});
      };
      if (event["event"] == "archive_failed") tried = said(1);
      if (event["event"] == "checkpoint_archived") tried = archived = said(0);
      if (event["event"] == "copies_restored" && event.contains("copies"))
        last_repair = std::max(last_repair, said(count_of(event, "copies")));
      if (event["event"] == "run_finished") finished_steps.insert(count_of(event, "step"));
      if (event["event"] == "seated") {
        seats[root] = {text_in(event, "by"), static_cast<int>(count_of(event, "place")),
                       static_cast<int>(count_of(event, "places")), text_in(event, "rack")};
      }
      has_started |= event["event"] == "run_started";
      has_saved |= event.contains("checkpoint");
      is_lean = event["event"] == "copy_shed" || (is_lean && !event.contains("checkpoint"));
    }
    has_shed |= is_lean;
    last_try = std::max(last_try, tried);
    last_archived = std::max(last_archived, archived);
  }
  rings = rings_of(seats);
  has_archive_failed = last_try && std::get<2>(*last_try) != 0;
  if (last_archived) archived_step = std::get<1>(*last_archived);
  if (last_repair) copies = static_cast<int>(std::get<2>(*last_repair));
}

}  // namespace sbx::cli
