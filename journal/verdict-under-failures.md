# A verdict under failures

A twin takes 1.25 times the run's steps, so it meets more failures than the run. It had its own timer for saves, which read the
user's interval and nothing else. With a kill every 250 steps, 600 real steps ended and the twin of 750 never did. And the
launcher saw the same step at every start, so it gave up on a twin that was saving every 20 steps.

| Option | Why, or why not |
| --- | --- |
| Give the verdict's timer the count of failures | A second copy of the rule, which would still miss stops and the wall clock |
| Number the twin's steps on from the real ones | Steps name checkpoints, frames and the ledger's entries |
| **The checkpointer decides, and the verdict asks** | Chosen. Test steps already had rounds of agreement. They now carry the wish to save too, and the verdict's own reduction is gone |

A verdict could pause only at a reading of its energy, up to 32 steps apart. That is too long for a stop on a large run, so it
now pauses after any whole period of the solver's step.

For the launcher, the verdict's steps and saved steps are two numbers beside the real ones. Adding them to `step` would have kept
the format of the votes, but messages would name steps past the end, and a second pass would look like a step back.

| Three machines, 12^3 | Before | Now |
| --- | --- | --- |
| A kill every 250 steps, default interval | The twin never ends | 4 starts for the steps, 5 for the verdict |
| A crash every 55 steps, a save every 20, `--max-failures 2` | Gives up in the twin | 13 starts for the steps, 18 for the verdict |

The tier `balanced` takes a few steps as a rule, but can take a quarter of the run's in float32 on a small grid. Since 0.8
it [goes on too](checks-that-go-on.md).
