# Resuming without trust

## The problem

Release 0.3 had three shortcuts, and each gave a wrong answer or refused a sound job.

| Shortcut | What went wrong |
| --- | --- |
| The launcher's own restart skipped the comparison | Shots took turns in one folder, and a restart skipped the first. The second returned the first's answer |
| All sources were compared to 1e-5 of the strongest number | With one source in Pa and one in m/s, a changed polarity was resumed: 1,400 times the tolerance |
| A finished run was saved like any other step | After a restart it handed back rounded bits, and the run that began from them was refused as another problem |

## Comparing after an own restart

Calls of the step in `begin`, for a wave on 32^3 nodes and 2 ranks, with 3,000 steps and a store at step 1,500:

| Option | `advance` | `step(n)` | Verdict |
| --- | --- | --- | --- |
| No comparison (0.3) | 8 | 8 | Wrong answers |
| All the checks, as in a resume by hand | 29 | 3,170 | A sweep can outlast the time between failures |
| **Only the comparison** | 13 | 321, of which 308 are local | Chosen |

The times were 0.02 s, and 0.08 s and 0.18 s, on a host that was far too busy for them to mean more.

The stored identity has the probe's sizes, so the answer takes two steps and none of the tests of linearity. A `step(n)` is
called where the store's sources change and evenly over the rest, since the solver may have a source where the store has none.
A mismatch refuses nothing by itself. It leads to all the checks, so a slip in the quick path can cost only time.
The sample can miss a change to a few steps. That needs the same job, command, folder and turn, so an input that was edited
during the job. Where another shot may have the same turn (see below), all steps are compared.

A fingerprint used to spare an exact run the sweep and the test of its amplitudes, so the sources of a `step(n)` were never compared. A whole
sweep could double such a run on a fast link. It now sweeps its first 512 steps or its first sixteenth, where wavelets fire.

A step that reads another run's field answers otherwise at a restart, since that field has been restored. It must be known as one that
cannot be compared, so the look at each save now also runs under a fingerprint, but only while the process has two runs. It copies
the state, which the main job cannot afford.

## A scale for each source

| Scale | Why not |
| --- | --- |
| Its effect on the state | A test step for each of a migration's thousand sources |
| Its peak so far | It needs no storage, but holds the round-off before a first arrival to 1e-5 of itself |
| Its peak, found anew | More steps change it, and dividing by it hides a change of gain |
| **Its peak, stored as a power of 4** | Chosen: one byte a source. A resume whose scales differ marks the steps on both |

The test of where sources act had the opposite fault: it gave each an amplitude near 1, so the one in Pa could move unseen.
It now uses the scales too.

## The same input after a restart

| Option | Verdict |
| --- | --- |
| Round the arrays at `finish` as the checkpoint does | Small stores, but a run with no failure gets an error after its verdict, and images are rounded in memory |
| Let the later run bear a small change of input | It would resume a state that began from other bits, outside any budget |
| **Save the result losslessly** | Chosen. It costs one save of nearly the raw size |

A lower tolerance takes a finished run again, and its traces move. The run that had them as its sources was then refused for good.
sbx cannot see which results a client passes on, so a run now starts over if any earlier one of its process has replaced its result,
unless a comparison shows it unchanged. A first version made no such exception, and took an unrelated shot again.
Counting all steps given up would also take a survey again for a new shot's second pass, so only those after a first finish count.

## The place in the job

A place was the arguments and the number of earlier runs in the process. A restart that skips finished shots changed every place.
It is now the number of earlier runs *with that folder and fingerprint*, so shots with their own folders all have turn 0. A file of
the launcher's carries the count across the processes of a script.

A restart that meets such a store in another turn was first refused. It now takes the run again, since that is right whichever shot
the store held, and the job goes on.

One case no place can settle. A shot finishes, its result is written, and the job fails before the folder is emptied. The restart
skips it, and the next shot has the same turn. With a solver that cannot be compared, that is call for call what a lone run does
when it is killed while writing its result.

| Answer | Verdict |
| --- | --- |
| Trust the store | A wrong answer for the survey |
| Refuse it | Ends the lone run, which is sound |
| Take every such finished run again | A survey would start from its first shot after each failure |
| **Take it again if no run began after it** | Chosen. At most three times, or a program that always fails at its end would never stop |

**Still taken on trust,** for a solver that cannot be compared: a fingerprint in the options that several shots of one folder share,
if the store is left in place; and a shot's earlier runs, if it has several, is the first of its start, and is skipped in just that window.
