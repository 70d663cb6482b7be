#include "checkpoint/protocol/folder_rule.hpp"

namespace sbx::checkpoint {

FolderUse decide_folder(FolderWord word, const FolderFacts& run) {
  using enum FolderUse;
  if (run.has_mark) {
    if (run.is_at_saved_path || word == FolderWord::copied) return branch;
    return word == FolderWord::moved || run.is_restart ? take : refuse;
  }
  // The run's own folder may still be somewhere, so one with no mark never takes a result.
  const FolderUse go_on =
      run.is_next_job || !(run.is_on_machines || run.is_finished) ? take : branch;
  const FolderUse leave = run.is_archived ? refuse : start_anew;
  const bool is_declared_new = word == FolderWord::fresh && !run.is_restart;
  if (run.has_other_fingerprint) {
    const bool may_be_own = run.has_lost_mark && !run.is_finished && !is_declared_new;
    return may_be_own || run.is_archived ? take : start_anew;  // `take` ends in a refusal.
  }
  if (run.is_at_saved_path && run.has_lost_mark) return take;
  if (is_declared_new) return leave;
  if (!run.can_serve && (word == FolderWord::none || !run.is_archived))
    return run.is_at_saved_path || run.is_finished ? leave : refuse;
  if (word == FolderWord::copied) return branch;
  if (run.is_at_saved_path)
    return run.is_finished && !run.is_named && !run.is_archived ? start_anew : go_on;
  if (word == FolderWord::moved) return go_on;
  if (run.is_restart && run.is_archived) return go_on;
  if (run.is_finished || run.may_have_twin) return leave;
  return run.is_restart ? go_on : refuse;
}

}  // namespace sbx::checkpoint
