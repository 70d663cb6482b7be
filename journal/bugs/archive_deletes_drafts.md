# The user's own `drafts` were deleted

A model that tested 0.4 found it: `archive_deletes_drafts`. The archive was a project's folder, and a start emptied its `drafts`.

**Cause.** `Gate::open` took every file there for one that a crash had left.

**Fix.** It deletes only names that sbx writes. **Test.** `test_an_archive_keeps_the_user_s_own_drafts`.
