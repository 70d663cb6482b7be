# One question for each result

**The problem.** Exit codes 0 and 75 let the disks be wiped. [One test](one-test-for-75.md) decided that, but it had grown answers other than yes and no: given up, stood for by a branch, marked as moved. Model testers of 0.7 found a loss behind each.

**The rule.** Each stored run with an archive must be readable from there. It has one place: the archive, or `earlier/RUN` once another run has that. The machines mend that place, and `sbx verify` asks the same function.

| Case | 0.7 | Now |
| --- | --- | --- |
| Another run has the archive | Given up | Archived under `earlier`, unless its own archive lies renamed and whole beside that one |
| A branch has gone further | It stood for the result | It stands only for a stopped run |
| The file `moved` | Good for ever | Good for what was archived before it |
| A survey's folder has moved | Its old archive stayed | It gets the one that is named |

Two allowances remain. A job passes over another job's run that needs absent machines, with a warning. And it passes over a removed run that cannot be completed, once the archive has all that its disks hold of it.

## What lost

- **70 for a displaced run.** It is safe, but every user who starts over in the same paths would have to delete stores on each machine.
- **A copy with no search.** `mv archive archive.1` between models would then copy every earlier model again in each job. The search lists the archive's neighbours once.
- **The marker's time** against the manifest's. It compares two clocks.
- **Step 0 for a run whose first checkpoint never reached the archive.** A requeued job on other nodes still gives 64. To start over there would break the promise that a run which has saved never starts afresh, so it was not built.

## What it costs

A chain that extends a 64^3 shot in six folders was measured, on one rank, by the bytes that its last job read from the archive's pieces.

| | 0.7 | Now |
| --- | --- | --- |
| Read | 4.6 MB | 17.2 MB |
| The archive | 8.7 MB | 8.7 MB |

So each result that was set aside is read at each end, like any shot, while the machines hold it.
A removed run takes one checkpoint's room under `earlier`, and the time to copy it at the next end or stop. By the lab's numbers that is up to 2 TB. To delete its stores first spares that.
No step or save does more, apart from two `stat` calls for each archived manifest.

## The generator

`test_generated_chains.py` draws seven jobs on two machines, with moves, copies, branches, reused paths, purges, rot, tapes, outages and stops. After each 0 or 75 it exports every result from the archives alone, and three times in ten it wipes the disks. At the end it resumes each folder on wiped disks.
0.7 failed three of its first four seeds. After the first fixes it passed 23 of 24, and the other showed a false failure of `verify`. Of 18 later ones, one showed a needless 70, for a branch whose original had taken their lost archive back.
That one stays, as seed 35. To set such a branch aside passed the seed, but `test_a_stop_takes_an_originals_archive_only_for_a_branch_with_no_save` demands the 70, which loses nothing.
It missed what a model tester then found, since its machines never change and no start of it is refused. Those are in [half a rescue](bugs/half-a-rescue.md) and [the refusals](bugs/refusal-leaves-claims.md).
