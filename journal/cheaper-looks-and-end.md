# What the looks, the saves and the end send

[A later entry](comparing-by-the-star.md) has the present figures, and more designs that failed.

## The problem

In 600 steps they sent 19.8 raw steps, and the target was 12. **It is missed: they now send 19.9 to 20.9, in three runs.** [A mended bug](bugs/resume-by-local-steps-alone.md) raised them to 25.1, and the changes here won most of that back.
The figures are from `python3 -m bench.bill` and the link's counter around each part, in single runs on a busy host. The last column is worked out from each change's own measurement.

| Part | With the mended bug | Now |
| --- | --- | --- |
| Five looks | 10.2 | 8.3 |
| The real test step of five saves and of the end | 5.4 | 5.4 |
| The verdict's five steps | 4.5 | 2.2 |
| The audit, whose steps are compressed already | 0.5 | 0.5 |
| The rest, which is mostly the checkpoints' copies | 4.5 | 4.5 |

An exact step by whole blocks sends 0.9, and one by the star with exact data 0.44. A look must resolve round-off, so two of its steps cannot be compressed: 6.7 for five.
With the real test steps and the copies, the floor of these checks is 16.6 before any verdict. Only fewer checks would meet the target.

## The look

On 128^3 cells and 4 ranks, over the five looks of a run. A residual that passes its charge brings up to 14 more steps.

| Third step | Bytes of a look, MB a rank | Residual over its charge |
| --- | --- | --- |
| Exact, as before | 8.18 | 0.51 to 0.79 |
| Noise on a state at rest, with the small part's step known by linearity (24e5df0f) | 7.01 | 0.61 to 0.85 |
| **Compressed to a sixth of the whole state's last digit** | 7.24 | 0.50 to 0.80 |

The second rounds twice more, so a solver with less margin would pay for both looks. It also needs sources that can be scaled. The third can only raise the residual, and is taken again exactly if that is over its charge.

## The verdict

The balance now goes by the route of the real steps, with exact data. An error moves by either route, since the ledger has booked their difference.
In test steps the star's constants always round alike. With the limit of a run of 6,000 steps, the real state's residual was 0.15 of it, so one of 50,000 may fail by that route.
The attempt therefore ends after four samples, and whole blocks decide as before. Such a run pays five cheap steps more.

Compressed steps were not built. The noise's product with the real state has a sure bound only at the level of round-off.

## Not built

| Idea | Why not |
| --- | --- |
| A save's real step by the star | Each real step rounds the star's constants anew, so its bits do not repeat |
| A rough real step at a save, with a digest of all that it sends | It would send a tenth, but miss an edit that acts only on exact data |
| No look at step 8, or at a milestone near the end | The tolerance holds at every step, against the energy so far, so no stretch is negligible |
| No marks in a run that saves nothing | With no folder, they are all that is left of a resume's record, and the end needs them to tell other last digits from an edit. With checkpoints off, a run that keeps results still saves, which is not known at its start |
