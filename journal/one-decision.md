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
