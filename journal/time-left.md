# The time left, and the time saved

## The problem

The progress line multiplied the steps left by the last stretch's step. On 32 machines it said `0:00:02 left` 56 s before the end,
since a look, a save, the audit, the verdict and the last save were to come. Each `Trial` counted its own steps, so the checks
printed 29, 7, 15, 12, 46. A look among the real steps was called `checks`, also in `sbx status`. The report said nothing of raw's
time, refused a survey, and `auto` stayed exact in silence.

## The design

A `Timesheet` books every second of a start to one phase, and counts the test steps once. The line, `sbx status` and the report
all read it, the last two through the `progress` event, which is now also logged among test steps. A step gains one reading of the
clock and no message. That was not timed.

| Part of the time left | Steps | Time of each |
| --- | --- | --- |
| Real steps | Known | The mean of about the last quarter, with the saves' share so far |
| Checks | 30, or 100 and the sweep if lossy; none at a restart | Their own so far |
| Looks | 3 at 8, 64, 512 and so on, and at the end | Their own so far, or else the checks' |
| Audit | A tenth of the run | A real step's, and later its own |
| Verdict | 5 if the energy balances or a twin is stored, else 1.25 times the run | A look's, or a real step's |
| Last save | | The mean save, and the state's copies over the link |

A phase that overruns is given a quarter more than it has taken. Before a real step has been timed, one is guessed from the test
steps, with the codec's usual bytes in place of theirs. The line then says `roughly`, and expects no twin yet.

## Measured

These are single runs, with four ranks on three cores of a host at load 50 to 80. They time the forecast and claim no speed, so the
answers of `sbx-wave` were not compared. It ran 96 x 64 x 96 cells on four machines of the rig. The old rule is worked out from the same lines.

| Run | At | True seconds left | Said | The old rule |
| --- | --- | --- | --- | --- |
| 1,000 steps, 25 MB/s | Checks | 7.7 | Roughly 8 | Nothing |
| | Step 271; 628 | 5.0; 3.0 | 6; 3 | 4; 2 |
| 10,000 steps, 10 MB/s | Checks | 84 | Roughly 133 | Nothing |
| | Step 1,590; 5,275; 8,527; 9,695 | 70; 44; 23; 16 | 57; 40; 17; 9 | 47; 28; 9; 2 |
| | Audit | 7.4 | 2 | Nothing |
| A Python solver with a PML, 8,000 steps on loopback | Checks | 3.4 | Roughly 1 | Nothing |
| | Step 6,624, before a verdict of 8,016 steps | 1.4 | 3 | 0 |

The audit is the weak part. It ends when a reading allows, and took 12 s where 6 were expected. A long verdict is overrated if the
client works between its real steps, as the last one does.

## Raw's time

| Option | Why not |
| --- | --- |
| Time some raw steps | Each costs ten lossy ones on a slow link |
| Go by the test steps | They are a mix of exact, rough and local ones |
| Add the solver's work to the link's time | Raw overlaps some of the two, so it could flatter the gain |
| **Raw bytes over the fastest timing of the link** | Chosen: it needs no new message, and errs low |

Only the last was built. For the first run it gave 28.5 s, where the steps of a real raw run took 38.1 s. So the page said 19.6 s
saved, and the truth was 31. On a fast link it shows no gain, even where there is one, and says so. It counts the bytes of the run's
own layout, so it can err high where a raw run would choose another with fewer, as slabs have against a square mesh.

## Wrong guesses

A look or a save of 50 ms printed its line whenever one was due, in place of the step's. Those now print only after 2 s.
