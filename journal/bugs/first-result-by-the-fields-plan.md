# A step keeps a copy that went through its field's own plan

Script: `first_result_by_the_fields_plan`. The model that mended [the other kept results](first-result-kept.md) left it.

**How it shows.** From step 200 on, a step sends a pattern ahead of its field, through the same plan, and keeps the first result. The run ends 100.6% off, with exit code 0.

**Cause.** The sweep makes only new uses of a plan real. The pattern takes the field's old use, and has its copy before the field's turn shows that there is a new one.

**Tried.** A sweep with real exchanges alone is right, to 2.2e-4. But it sends every step of every `step(n)` raw, which is all the traffic that compression is there to save. It was not kept.

| Option, not built | Why not |
| --- | --- |
| Make a use real if its bits are new | Ranks would have to agree inside `start`, which must not wait |
| Refuse a step that ignores an exchange's result | A sound step does so when it gathers a value to print |

**Open.** A plan of its own for the pattern avoids it. So does an exchange before `solve`.
