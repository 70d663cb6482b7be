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

That left 22,667 words, and new pages on exports and plans took it back to about 23,300. That missed the target.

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

## The second try

That conclusion was too hopeless. The first rewrite had treated the manual as the only reference, so it repeated the public headers and `--help`, and it still explained many mechanisms. A second one reached the target.

| | Before | After |
| --- | --- | --- |
| `cat docs/*.md \| wc -w` | 22,980 | 17,630 |
| Only the words with a letter or a digit, so no table's bars | 20,630 | 16,130 |

They fell by 23% and 22%, so the gain is no trick of the tables. No page was merged or moved, and scaling.md and performance.md were left alone. Three kinds of text went:

1. **Tables that a header or `--help` already had:** the options, the members of `Solver`, `Symbol`, `Geometry`, `Bytes` and a series, the norms, a stream's calls, and the options of `sbx node`, `export` and `plan`. Each page now links its header. A Python or Fortran user pays for this by reading a C++ header.
2. **How and why,** where a user can neither act on it nor rely on it.
3. **Figures of 0.5,** such as the errors of its plans.

We also say "output callback" for "body", and the headers say "declares" for "your word".

### The check

[The promises and limits](promises-of-the-manual.md) lists what each page promised, and where that stands now.
A script also split the old manual into its 1,473 sentences and rows. For 1,035, one paragraph of a draft had seven tenths of their words, and for 76 a header or `--help` did. We read the other 362 against the draft, but for those of plan.md, which was rewritten.
A second script listed every name and number that a page had lost. Shared words can hide a changed condition, so neither proves anything about the 1,111.

The two found about 45 things that the draft should not have dropped, and they are back. Among them: that faint traces have no limit of their own, that a job on fewer machines than copies is refused, which declarations are trusted, and that `Run::pair` needs values that serve nothing else. **A rewrite by a writer who means to keep every limit still loses some,** so such a check is worth its time.
A last reading for changed conditions mended 21 more sentences. The worst had weakened a promise: it let a block's cap rise in any short run, where only a looser tolerance can raise it.
