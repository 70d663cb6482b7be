# A shorter manual

## The problem

A model tried 0.6 in the part of a geophysicist, and found the manual the weakest part. The known issues were 64% of the README. Its headline was a late step of an older version. Fifteen of our own words were in no glossary, and "your word" was taken for a keyword.
By the time of the rewrite, `cat docs/*.md | wc -w` had grown from 0.6's 23,026 to 26,675. The target was 18,000, with no promise, limit, reason, method or upgrade step lost.

## What each change gained

| Change | Words |
| --- | --- |
| The list of open bugs went to tests/known, and the README has one line for each kind. A test ties the two | README: 1,922 to 722, with the table of ways in moved too |
| The six pages on accuracy, checkpoints and launchers, rewritten | 7,632 to 5,774 |
| The library's reference, rewritten; with a new page on choosing, and a glossary twice as long | 1,300 fewer |
| Figures of older versions removed, and the list of benchmarks moved to bench/README.md | 850 fewer |

That left 22,667 words, and new pages on exports and plans took it back to about 23,300. **The target is missed.**

## What was dropped

Only mechanisms that change nothing that a user does or can rely on. Other journal entries have each.

- How the rms of a field is forecast, and how a restart carries `SBX_` variables past a launcher.
- The exact moments at which a machine is drained, and which share of an archive each machine adds.
- The three ways in which a failed sum of the steps ends. Two of them end alike.
- The table of lines that sbx may ask for. Each refusal names its line.

## Options that lost

- **Lists in place of tables.** `wc -w` counts each bar of a table as a word, about 2,300 in all. Lists would lower the count and help no reader.
- **Moving the pages of `sbx-wave` out of docs/,** or the rare cases into an appendix. A user still has to read them.
- **Dropping the rare cases.** They are limits that still hold. Most come from stops, archives and resumes, where the product has a rule for each history. Those pages shrink only when the design does.

## A wrong guess

We expected repetition to be most of the excess. It was under a tenth. The pages were already terse, and plain words are often longer than our own: "output callback" for "body".
