# A step keeps a copy that went through its field's own plan

Script: `first_result_by_the_fields_plan`. The model that mended [the other kept results](first-result-kept.md) left it.

**How it shows.** From step 200 on, a step sends a pattern ahead of its field, through the same plan, and keeps the first result. The run ends 100.6% off, with exit code 0.

**Cause.** The sweep makes only new uses of a plan real. The pattern takes the field's old use, and has its copy before the field's turn shows that there is a new one.

**Tried.** A sweep with real exchanges alone is right, to 2.2e-4. But it sends every step of every `step(n)` raw, which is all the traffic that compression is there to save. It was not kept.

| Option, not built | Why not |
| --- | --- |
| Make a use real if its bits are new | Ranks would have to agree inside `start`, which must not wait |
| Refuse a step that ignores an exchange's result | A sound step does so when it gathers a value to print |

**Fix.** When a step adds a use of a plan, each older use of that plan is asked two things, in local steps. The step is refused if both hold for one use.

1. Does it send the same values from a faint probe and a loud one, and not only zeros? Only such a result is worth keeping. One that depends on the state would hold a probe's values even after a real exchange.
2. Does the step ignore what it delivers? It gets loud noise, and then NaN, which passes through a wavelet that begins at 0. NaN comes only when the other choice is a refusal, since an iteration may never end on it.

That costs two local steps, in the one step that adds the use. Older uses with fixed values cost one more, and at most two each.

| Earlier try | Why it went |
| --- | --- |
| The second question alone | It refused sound steps that send a field ahead and discard it, in `pricing_test`, `long_checks_test` and `stability_search_test` |
| The same, unless the step's result is a typical step's | A step with a source is never typical, so `stability_search_test` still failed. A keeper whose wavelet begins at 0 looks typical |
| Deliver a mark at the first call, to a use whose bytes are new (not built) | A keeper and a discarder both repeat their result, so the mark would have to be NaN. Sound steps would get it too |

**What is left.** A step that sends fixed values ahead and truly discards them is refused too. It differs from a keeper only in what later steps do.

**Tests.** `test_a_copy_kept_from_an_older_use_of_its_plan_is_refused`, and the three after it.

A plan of its own for the pattern avoids the refusal. So does an exchange before `solve`.
