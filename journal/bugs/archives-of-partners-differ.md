# The archives of runs in turn had no save in common

Scripts: `turn_archives_at_two_cuts`, `archives_of_partners_differ`. Two models found it while testing the work on surveys.

**How it showed.** Two runs were stepped in turn, each with its own archive, and the job was killed during a save. The archives held steps 150 and 200, and nothing else. On wiped
disks every start exited with 64, and the whole job was lost.

**Cause.** Each run drained its share of a cut at once, and its archive kept only the newest. The rule that makes a cut count, that the eldest commits last and the others hold what it could name,
applied only to the machines' stores.

**Fix.** The same rule now holds for archives. The eldest archives a cut only if the others' archives have it. Before each cut it tells them which cuts its archive holds or is about to, and they keep
those. Until they have been told, they keep every cut.

**Not taken.** Draining the eldest one cut late needs no wait, but its archive is then always an interval behind. Keeping everything since the eldest's last success fills the others' archives while it
fails, after which it could never succeed.

**Cost.** The steps wait for the younger runs' drains at each cut; that has not been measured at scale. Their archives hold two checkpoints, and a few more while the eldest's is slow.

**Saves alone.** At first the eldest archived without asking when it saved alone, as after its partner's `finish`. A model reproduced that: the job was lost on wiped disks. The eldest now remembers
whether each partner's last save was archived. If a finished partner's was not, the eldest is not archived again in that start.

**Left open.** The eldest still archives without asking if it is stopped before its first cut of a start.

**Test.** `turn_archives_test`.
