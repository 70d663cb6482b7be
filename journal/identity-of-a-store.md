# What a resumed store is held to

Solvers written from the manual alone changed one thing between a stop and its resume. Five ended with code 0 outside the
tolerance. The figures are shares of the limit.

| Change | In 0.1 | In 0.2 |
| --- | --- | --- |
| A receiver moves | Traces 212 | Refused |
| `energy()` is 100 times larger | State 5.1 | Refused; exact if the store was exact |
| Reports are 100 times larger | Over the limit | The unit is measured at every start |
| Another initial state, set only after `restore` returned 0 | State 365 | A warning, and a stated limit |
| A source that differs in 3 steps | State 311 | A stated limit |

**Readings.** The identity held the step's answer to a probe, but not what the other two callbacks make of one. It now holds
both, for one or two more test steps in a start. Samples are taken after a step, less those from rest, since a callback may
read the step's time or work arrays. A value for each receiver would be more sensitive, but 2^24 of them do not fit a manifest.

**Units.** Rescaling the ledger and the traces' noise would let such a run go on. But one probe cannot tell new units from a
new norm, and a refusal loses nothing. Reports are not refused: their ratio to the callback may depend on the state,
so a right program could be. The higher of the old and new unit is safe against both peaks. It costs one exact step, and
`error_estimate` is too low for the steps before the change.

**What 0.2 could not see.** A program that sets its state only on a fresh start does exactly the same things when it resumes its
own store and another's. Refusing it would refuse right programs. Comparing every source would take a test step for each step
done, as long as the run itself; a few more samples would still miss 3 steps in thousands. Both are left to `fingerprint`.

## Known to be this problem's

The two stated limits above still ended with code 0: a wavelet that gained a pulse between samples, and a migration that was
resumed under a model 20% slower. A warning is no fix, so the rule is now the other way round. A store is refused unless it is
known to be this problem's. The guess that comparing every source takes "as long as the run itself" was wrong, since the
[sweep](sweep.md) finds them without the network.

**Tiles.** One cell changes a sum over `N` nodes by `1 / sqrt(N)` of its size, and float32 hides 6e-6. So a change of 1% is lost
at some 3 million nodes. A sum for every 4,096 nodes does not lose it at any size, but 2 TB has 1.2e8 such tiles, or 1 GB.

| Where to keep them | Why not |
| --- | --- |
| A hash of rounded sums | Round-off on other ranks crosses a rounding boundary in some tile |
| 4,096 sums in the manifest | By the same formula, a cell at 2 TB must change by 6% |
| A protected field | Stores of 0.2 lack it, and each checkpoint would write it again |
| A kept field (chosen) | It is written once, is 240 kB a rank on 4,096 ranks, and loads on any ranks |

Those figures are worked out, and not measured: the test has 64 tiles. Each step's two sums are a kept field too. In the manifest
they would be 800 kB for 50,000 steps, sent to every machine at each save. A running total would be small, but could not be
continued after a restart that does not sweep.

**Where a source is.** The amplitudes of an `advance` do not say where it acts. A test step for each source would cost a thousand
steps in a migration. So sources are grouped by the step in which they first fire, and a source that has not fired may still move.

**Steps that are not linear** have no source that could be told apart. Each step that differs is marked by a real step, up to 1,024
or an eighth of the run. We first refused such solvers if they start from rest, and two right ones in `test_solvers` failed.

**The launcher's own restart** is the same job with a higher start number. The job alone is not enough: a script that runs two
shots into one folder is one job.
It skips the comparison only for the same run of that job, as [design-review-3.md](design-review-3.md) explains.

**What broke.** A loop that gives `calibrate` no last step cannot be swept, since a later step may read past its wavelet. Resuming
it by hand now takes a fingerprint, and the examples of 0.1 are such loops. `SBX_FINGERPRINT` gives one with no rebuild.

**What changes between steps.** A solver whose source was another run's field resumed 42,500 times over its limit once that run's wavelet
was edited, since the field is at rest whenever the identity is taken. So each save repeats two local steps from the start, and a
difference makes the store one that cannot be compared. Fixed steps such as 16, 64 and 256 would miss a change just before a stop.
Saves come by the clock, so these steps leave the codecs' histories and the dither alone.

**Still not seen:** such a change if it is undone before the next save, or if the step is not linear; and what a client's own loop does
outside the step that it gave `calibrate`.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Resuming

Give each shot its own `checkpoint.folder`. Before every resume, on any number of ranks, sbx compares your program with the
one that wrote the store:

- the initial state, to a tenth of the tolerance. A constant background does not count towards its size;
- what the step makes of test states, to its own round-off and to what could add up to a quarter of the tolerance over the run.
  That shows one changed cell of the model, even a soft one. A step that is not linear gets states of many sizes;
- what up to 37 of the steps already taken leave in arrays with no energy, such as an image, to 1e-3 of each array's own size.
  Those include the steps where such a sum begins or ends;
- which of the steps taken by a `step(n)` write to such an image, which clear it, and which do the same to it. If the step is not linear, that takes the same boxes and loudest source;
- the sources of the steps already taken: each amplitude to 1e-5 of its own peak, and a `step(n)` by its effect on the state.
  Over all those steps, the differences may add up to a quarter of the tolerance;
- what each receiver reads in those states, to a tenth of the tolerance, and what the energy reads;
- what `Bytes` hold before the restore, and [the program and inputs](../docs/bytes.md#an-edited-program) of a body that sums into them;
- the runs whose frames or kept arrays it has read. None may have been replaced by a run in another folder.
  Nor may a kept array that its steps have read have been replaced since, unless the run has finished and is now given more steps.
  A run with `Bytes` of its own, such as an image, also depends on the results that were read into memory just before it was made. It starts over if those now come from another problem,
  and is refused if it has started over before, or is a loop on `end_step`.

If one differs, the start is refused with exit code 64, and the message says which. A body that only writes output, keeps arrays or appends frames is not compared. You may raise the number of steps, and
change the sources of steps that are not yet taken. Other last digits of the state, as from another build or CPU, are accepted. When [sbx's launcher](../docs/cluster.md) restarts a `step(n)`, it is compared
at some 300 steps only, or at 8 if it is not linear. A `step(n)` that is not linear, was stopped before step 38 and differs in that step, starts over or is refused.

Every resume takes a real test step before it goes on. On several machines, sbx then tries *local steps*, whose exchanges send nothing and deliver test values.
If the same program, boxes and options give the store's bits in those too, a linear step needs no other test. Other bits only bring the full comparison, as does a step that also
exchanges its medium or indices. A save takes the real test step if your code has run between the steps since the last one, and else only local steps.

A finished run is saved losslessly, and gives the same bits whenever it is solved again. So its state or its traces can
feed a later run. If it is taken again, as for a lower tolerance or because its last save failed or is lost, so is each later run of the process that then differs
from its store, or cannot be compared before it steps. If such a run is to be exact, its last digits count too.
A run that begins inside the loop of a lossy one is taken again if its initial state differs after that one's restart or second pass. The fourth time it is refused.

sbx cannot compare if:

- it is given no solver, or `calibrate` is given no `last_step`;
- the initial state is set after `restore`;
- the step changes `Bytes`, or reads a series of its own run;
- a `step(n)` is `validated`, or replaces the `advance` that wrote the store;
- the step is nonlinear or changes with time, and more than 1,024 steps, and an eighth of all, differ from each other;
- a linear step reads something unprotected that changes between steps, such as another `Run`'s field. sbx looks for this at each save;
- version 0.1 wrote the store.

Such a store resumes if sbx's launcher has restarted the job, or with a *fingerprint*: a text of yours that names the problem, in
`checkpoint.fingerprint` or `SBX_FINGERPRINT`. Include all that could change, such as the model's file and the shot's number.
A store that has none adopts the first that it is given, so a refusal loses nothing. From then on, any other is refused.

Both count only for the same place in the job: as many earlier runs must have used that folder and fingerprint.
A restart that finds another place takes the run again from step 0. So it does if the job failed just after the run had finished,
unless its options have a fingerprint. Such a fingerprint is your word: shots that sbx cannot compare, and that share it and a folder,
get each other's store unless you remove that.
