# Blocks that were coded past the time budget were still sent

The project's records admitted it, and a model that tested 0.3 showed it. Script: `time_budget_is_missed`.

**How it showed.** With a budget of a microsecond, about 100 of 1,000 steps had a lossy block.

**Cause.** sbx finds out whether a level fits again by trying it, and sent what it had made.

**Fix.** A chunk whose coding ends past a stated budget goes raw, and is charged nothing. Its encoder is dropped, and its decoder starts again after the gap.
Never trying again was the other option, but one slow moment would then leave a run raw for good.

**Test.** `Exchange.ABlockThatIsCodedTooLateGoesRaw`. The script still counts 4 steps of 1,000. They are test steps, into which sbx puts noise on purpose, and which 0.3 did not take in a `validated` run.
With only the last `advance` before each `after_step` counted, it finds none.

**Cost.** The time of the chunk that was tried.
