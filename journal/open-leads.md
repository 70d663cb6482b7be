# Open leads

Models that tested or mended 0.4 read these in the code, or saw them once. No script shows them yet, so they are not among the README's known issues.

**May lose data**
- More steps with stricter settings replace the result of a run that finished short of its budget, after a warning.
- A copy of an output folder can extend its original's run if that was renamed, or take its archive on wiped disks if the options have no fingerprint.
- A node that joins at a job's start with another shot's arguments may be admitted.
- A store of 0.3 with a wave pair in a changing medium may stay refused.
- [The leads on stores](leads-on-stores.md) has those that were followed up, and two on the launcher that were not tried.
- [The leads on the launcher](leads-on-the-launcher.md) has those that were followed up there.

**May answer wrongly**
- A new folder that asks for snapshots and goes on from a run of 0.3 has only those that the run kept.
- `sbx verify` passes a damaged `roster` or `mark`, and an archive that is far behind the stores.
- A sweep that is resumed may miss a private clock.
- An initial state that was recalled from a lossy run is compared only to 1e-5. An exact rerun once kept an error of 1e-6.
- The audit of the traces has one draw of a drift, which can be far too low. [The leads on accuracy](leads-on-accuracy.md) has this, and those that were followed up.

**May end or hang a sound job**
- One sound resume of a float32 elastic FFT solver with a source in air was refused on uneven boxes.
- Two recorded loads ended with 70. In one the job was seated again and again on two machines, one with a full disk.
- Removing the empty folders of an output folder ends its job with 66.
- Seeds 517 and 795 of the resume search fail. Their only receiver reads round-off, and sbx ran both exactly, so the test may be at fault.
- A resume on another CPU may be refused if an array with energy has a coefficient that is a small difference, such as `1 - exp(-dt / tau)` in float32.

**Costs**
- A solver whose noise reaches the energy one step late runs exactly, with no cause named. One lossy run with no store peaked at 133 MB, against 117 before.
- A restart on other ranks can take a needless second pass, where receivers lie in a shadow.
- The first start of a solver with two arrays wrote 49 raw states to disk, against 12 before the new comparison. With 24 arrays the first real step came after 15 s, against 0.4 s.
