// Work that follows an `end_step` looks just like work that begins the next step, until a resume
// leaves it out. So a checkpoint records what had changed by the next call, which its commit waits
// for anyway. See journal/bugs/term-after-some-end-steps.md.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/environment.hpp"
#include "run/impl.hpp"

namespace sbx {

std::vector<std::string> Run::Impl::changed_since_end_step(bool only_images) {
  run::Seal seal = bytes_at_end_step_;
  if (only_images) seal.narrow_to_images_and({});
  const auto unchanged = seal.unchanged_bytes();
  std::map<std::string, bool> by_name;
  for (std::size_t item = 0; item < bytes_.size(); ++item) {
    if (bytes_[item].image || !only_images) by_name[bytes_[item].name] = !unchanged.contains(item);
  }
  std::vector<std::string> names;
  for (const auto& [name, has_changed] : by_name) {
    if (comm_.any(has_changed)) names.push_back(name);
  }
  return names;
}

// Within a step, `Bytes` may hold a buffer that is about to be emptied again.
void Run::Impl::note_step_after_cut(bool is_whole) {
  const auto saved = std::move(record_of_cut_);
  if (!saved || !bytes_at_end_step_.is_set() || open_.is_member()) return;
  auto& [totals, record] = *saved;
  record.program.changed_next = changed_since_end_step(!is_whole);
  record.program.changed_within_step = !is_whole;
  checkpointer_.amend_held_save(step_, run::write_record(totals, record));
}

void Run::Impl::require_same_step_after_cut() {
  run::ProgramRecord& program = checks_.record().program;
  const auto then = std::exchange(program.changed_next, {});
  const bool was_within_step = std::exchange(program.changed_within_step, false);
  if (then.empty() || steps_done() == 0 || !bytes_at_end_step_.is_set() ||
      comm_.any(base::environment_text("SBX_ACCEPT_GAP") == "1"))
    return;
  const auto now = changed_since_end_step(false);
  for (const std::string& name : then) {
    const auto item = std::ranges::find(bytes_, name, &run::ClientData::name);
    if (item == bytes_.end() || std::ranges::count(now, name) > 0) continue;
    // An image may be cleared once it is stored.
    if (was_within_step && item->image && comm_.all(item->digest_by_node() == 0)) continue;
    throw Error(
        Exit::bad_input,
        fmt::format(
            "{0} has changed between steps {1} and {2} in an earlier start, but not in this one. "
            "So that work follows end_step, and the checkpoint lacks it. Move it before "
            "end_step, and start over with a new folder. If {0} follows the clock, set is_note. If "
            "you have edited that step, and nothing is missing, set SBX_ACCEPT_GAP=1 for one start",
            name, steps_done(), steps_done() + 1));
  }
}

}  // namespace sbx
