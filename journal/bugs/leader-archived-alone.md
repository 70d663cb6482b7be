# A leader's archive ran ahead of its partner's

**Found by.** A model that tested 0.5 (leads): `leader_archived_without_its_partner`.

**How it showed.** A restart was stopped before its first cut. The archives then had steps 60 and 20, and no save in common.

**Cause.** Only the start that made a cut knew whether the partners had archived it.

**Fix.** A stop archives the partners first. It withholds a restored cut while the stores show any other run unarchived.

**Test.** `test_a_leader_is_not_archived_ahead_of_its_partner`.
