# One record, and one decision

**The problem.** The record had grown by appending: 15 formats were read by one function with 25 tests of the version, and written in the same order. Each struct listed some members in `fields`, and had the others "apart".
About 30 members served features that were gone. A restart asked in eleven places whether its steps counted, and the answer travelled as `Doubt`, `why_stale`, `Objection` or an exception.

**The record.** Format 15 has eight tagged sections, and each struct lists all its members. `record/upgrade.cpp` alone knows the bytes of 1 to 14, skips what is gone, and returns the present structs.
A stand-alone migration tool lost: stores lie on a thousand disks behind a quorum, so it would need the whole protocol, and would rewrite the only copies.

| What an old record lacks | It becomes |
| --- | --- |
| A list of earlier runs | `unlisted_format`: a run that has not stepped since counts as known |
| The steps of a run that it read | Those of its last recall or frame, or unknown |
| Whether its body stored derived values | It did, if it stored any |
| Whether its loop ended for good | `may_hide_early_end` |

**What could not be translated.** The design wanted a fingerprint for whatever the upgrade cannot express. That would have refused stores of 0.2 to 0.4 that resume today, and have detected less for those that got one.
So four facts about old evidence still have code that weighs them: 0.2's samples of the solver (`OldSamples`), 0.4's estimated flags of `Bytes` (`has_estimates`), and 0.3's missing place and request. None of it reads a format's number.

**The decision.** `decide` takes what is stored, what is asked and where they differ, and returns an action and a reason. It has no MPI, files or text, so `restart_policy_test` runs its table and 10,000 random restarts in 20 ms.
`restart.cpp` gathers the facts, and words the reasons. The comparison of the solver stays in `Checks`, since it takes test steps whose choice depends on earlier answers. So does the audit's objection, which needs the last step.

**A generator checks the whole.** `test_generated_jobs` draws two to four stages, how each uses the one before, what its body makes, and then kills, stops, moves, copies and edits. Its user only answers refusals, truthfully, and the results must equal an unbroken job's.
Of 42 seeds, 40 passed. The other two were the generator's own faults: it let an independent body change which run it read with no declared input, and expected a run with no saves to hear a stop. Seeds 10 to 41 gave 152 commands, of which 30 were refused.
It did not find the two bugs that testers found in the same hour, since it has no scratch folders, and copies nothing to its original's path.

**Lines.** `src/run`, `record`, `checkpoint`, `store` and `stream` had 39,200 in 0.6, and 37,008 before these three steps. The steps took out about 1,000, where the design had estimated 2,650.
The estimate counted what a rule replaces, but not what must stay for stores of earlier releases and for a launcher's restart, which may never ask. Of `Run::Impl`, only `Upstream`, `OutputSchedule` and the policy have become classes of their own. The watch in `rollback.cpp`, with 27 methods, is the next.
