# A step keeps a copy that went through its field's own plan

Script: `first_result_by_the_fields_plan`. The model that mended [the other kept results](first-result-kept.md) left it.

**How it shows.** From step 200 on, a step sends a pattern ahead of its field, through the same plan, and keeps the first result. The run ends 100.6% off, with exit code 0.

**Cause.** The sweep makes only new uses of a plan real. The pattern takes the field's old use, and has its copy before the field's turn shows that there is a new one.

**Tried.** A sweep with real exchanges alone is right, to 2.2e-4. But it sends every step of every `step(n)` raw, which is all the traffic that compression is there to save. It was not kept.

| Option, not built | Why not |
| --- | --- |
| Make a use real if its bits are new | Ranks would have to agree inside `start`, which must not wait |
| Refuse a step that ignores an exchange's result | A sound step does so when it gathers a value to print |

**Fix.** When a step adds a use of a plan, each older use of that plan delivers loud noise once, in a local step. If the result has the same bits, the step has ignored that use, and is refused.
That is the second option above, narrowed to the one step in which a copy can have been taken. It costs a local step for each older use. A sound step is still refused if it ignores such a result just then.

**Test.** `test_a_copy_kept_from_an_older_use_of_its_plan_is_refused`.

A plan of its own for the pattern avoids the refusal. So does an exchange before `solve`.
