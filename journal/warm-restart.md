# A warm restart

## The problem

On 128 machines it took 40 s from a destroyed machine to the next step, and on 480 it took 63. With a loss every 210 s, that is a third of the job. The targets were 12 s on 128, and about 60 collectives.

A shim around MPI listed each collective of a restarted `sbx-wave`, with its callers and rank 0's CPU time. Machines were network namespaces at 25 MB/s, and one was destroyed after a save.
The *loaded* case has the main job's load: four machines with one core, four ranks and 4.2 million cells each, by `"fft"`, with seven sources and 20,000 steps to take.

| Stage of the loaded case | Before: calls; s | After |
| --- | --- | --- |
| Notice and vote | 5.1 | 5.1 |
| Launch and `MPI_Init` | 1.2 | 1.0 |
| The program's own start, the `Run` and the plans | 176; 1.3 | 166; 1.1 |
| Summarising the inputs | 93; 1.7 | 4; 0.005 |
| Restore, and the run's other agreements | 129; 1.0 | 121; 0.9 |
| The local signature and its real steps | 39; 1.6 | 40; 1.3 |
| Comparing the sources and the energy | 378; 6.5 | 23; 0.5 |

The earlier count, of 535, was of a run with 400 steps. It hid the largest item, which grows with the steps.

| Whole recovery | Before | After |
| --- | --- | --- |
| Loaded, s | 19.7, 18.2 | 10.1 |
| Its collectives; rank 0's CPU seconds | 825; 2.0 | 359; 0.67 |
| 16 machines of one rank, 64^3, 400 steps: s; collectives | 10.5, 9.5; 514 | 9.2, 11.4; 352 |
| 64 machines, likewise | 26.6; 514 | 20.9; 351 |
| 128 machines, likewise | Not run | 38.1; 353 |

The loaded runs had cores of their own. They and the run on 128 were ended after the recovery, so **their answers were not checked.** A further loaded run of 200 steps took 9.9 s and 358 collectives, and its traces were within 7.1e-7 of an exact run's.
Those on 16 and 64 machines were within 6.3e-6. Runs on 16 and more shared 24 cores under a load of 60 to 170, so only their counts mean much. "After" also has other changes of the same day. Nothing was run on separate machines.
A run of only 100 steps on 64 machines priced its noise again in the restart, before these changes too, for 80 collectives more. I did not find out why.
**The count of 60 was missed.** About 250 of the 351 are round trips, and the rest broadcasts.

## The changes

| Change | Gain by itself |
| --- | --- |
| The places of the sources are in the local signature | Eight local steps for seven sources, and up to 65 or more for many. They were about 5 s of the loaded case |
| Listing the sources heeds a stop at growing gaps, and a restart lists them once | 313 collectives fell to about 10 |
| The ranks first compare one digest of their sources | Three sums and four broadcasts. One sum had a number for every step |
| The nodes keep the summary of the inputs | 89 collectives and 1.7 s |
| They keep the link's timing | 13 round trips, and seven rehearsals or more of a whole transpose. A first start has two more sums for each of these two |
| The PMIx server shares its survey of the hardware | A rank's `MPI_Init` takes 0.034 CPU seconds, and took 0.072. With 256 ranks on the shared host it took 2.4 s, and 12.5 before; each is one run |
| Idle members are read only for a missing file | On 32 machines with a series, a spare gets no new connection. It got 29 |
| The wait for holders counts over restarts | 15 s for each further start, in simulation |
| Over 128 members, a machine that halts the ranks gets 5 s | In the busy simulation, 260 machines go on after 10.0 s, and 11.0 before. 1,000 go on after 10.0 s, where they took 14 to 16. No sound one was lost |

### Why nothing is detected less

- **Sources.** A local step from rest fires all of them, each with a weight of its own, and the digest of its bits is stored. That sees a source that is 1e-7 of its neighbours move, and two that change places.
  Other bits only bring back the comparison source by source. The amplitudes of every stored step are still compared. The first start takes no further step: this one was already taken for the test of linearity, and another is now shared.
- **Inputs.** The summary is a function of each rank's bytes, types and box. One sum of their digests names it, and it is then compared with the store as before. A damaged or missing copy costs only time.
- **The link.** Its timing decides no bit under `always`. A restart for a slow machine or a stall times it again, and so does each later shot.
- **Idle members.** A part that was saved on more ranks has more pieces than the state, which only its list says. All sets of one start have as many, so one list is read for each earlier start.

## What lost

| Option | Why not |
| --- | --- |
| Start the next ranks early, and hold them before `MPI_Init` | A program may read its inputs or fill its memory first, and its rank is not known before the vote. Held before `main`, it saves only the loading, 5 ms of CPU. A waiting PMIx server would save 0.15 to 0.3 s |
| A leaner PMIx fence | I guessed that it grew badly with the ranks. It has 202 bytes for a machine. Told of 4,096 ranks, a server and its four ranks take 0.37 CPU seconds, against 0.20 for 8. That test had no remote data to unpack |
| PMIx's shared store in place of `hash` | It fails on a job that is described rank by rank |
| Replay every collective of the last start, and check all by one sum | It is the only way that I see to 60. But ranks would run on stale results until that sum, with no way back but another restart. Timings, ids and the names of windows differ in every start, and each such call would need a mark |
| A rank that refuses tells the others out of band | It frees about 35 sums. The others' collectives would be left half begun, and a program may go on after a refusal |
| Leave the solver's one real test step to the next sum of steps | That sum compares the run with itself, and not with the store. An edit that acts only on real exchanges would pass |
| A shorter timeout for all jobs | It gains 2 s at each loss, and turns a pause of 3 to 5 s into a restart with its lost steps. Nobody has counted such pauses |
| Even gaps of 2,048 lists between two looks for a stop | A stop then came 16,000 lists late, which a test forbids |

My first fix for a start that slept refused it at its claim. Two racing jobs then both took test steps under one number, which the fault campaign's checker saw. The test is now made at the first look.

## What is left

The round trips are spread over some 130 places, with three or fewer in most. A later profile of a first start on 128 separate machines had 24.3 s before the restore, with 2.3 of rank 0's own work. The link's timing was 5.2 of them and the inputs 4.7, which a restart now skips.
So I estimate about 25 s for a recovery there, where the target is 12.

- Twelve plans take three each: the agreement, the relay and the census. They could be made side by side.
- Eleven communicators are made, and each takes MPI several sums. Five serve only collectives, and could borrow their parent.
- A tree by machines, 8 to 16 wide, would have under half of the hops in every sum, also those of the steps. It needs separate machines to be judged.

## At 4,096 ranks

The first run on 480 one-core machines took about 90 s from a loss to the next step. Eight or nine ranks shared each core, so whatever every rank did cost nine times over. Samples of two ranks' stacks showed these, none of which a small job shows.
The seconds are what each cost in that profile. The fixes were not timed one by one at that size.

| Cause | s | Now |
| --- | --- | --- |
| Every rank summed the stencils of all 16,384 sources, and sent each tap | 7.1 | The owner of a source sums it, to the same bits |
| Every rank parsed those sources as TOML, while the others spun in MPI | About 8 | Rank 0 parses them, and the others nap |
| `MPI_Group_translate_ranks` searches the group for each rank | About 4 | A duplicate has its parent's group, so no call is needed |
| Two windows gathered a size and an id from all ranks | 2.7 | Only the mates talk |
| The test of the archives gathered a name and a word from each rank | 1.7 | One name for each machine, and words only from those with doubts |
| Rank 0 sent each manifest to over 30 machines | Part of 5.8 | A request of over 32 kB takes a binomial tree. That helps each save too |
| Eight idle ranks took 30% of a core by polling, while one worked | | Their naps grow in a collective |
| Duplicates of communicators, and lists of machines | About 4 | [Most are borrowed](one-tree-for-collectives.md) |

A run on 128 machines then took 22 s: noticing 5.7, the launch 3.5, the speed test 0.9, plans 2.7, the restore 4.5, checks 3.4, and the step. These came after it, and have not run on separate machines:

- After a loss, the machines are not timed again. Only the spare's figure was used, at the power 0.25.
- The ranks load the checkpoint while its copies are mended. Each is a chain of rounds.
- A node passes the news of a round on before its ranks have died. By the code, each hop waited for that.
- sbx-wave makes no communicator of its own.

On one host, four machines of eight ranks took 80 steps on 256^3, twice with each version and in turns. Their traces were within 4.0e-5 and 4.6e-5 of an exact run's.

| From the loss, s | 74b6a636 | With all of these, and the day's other changes |
| --- | --- | --- |
| To the vote | 5.0, 4.9 | 5.1, 5.0 |
| To the end of the restore | 8.8, 8.6 | 8.5, 8.5 |
| To the next step | 18.2, 18.1 | 10.1, 10.0 |

So with no delay and few ranks, these changes gain almost nothing. The last row's gain lies in the checks, and so short a run may have priced its noise again in the old version.

### What stands in the way of 12 s

With no network delay at all, four machines of eight ranks and 8.5 million cells took 13.5 and 14.3 s. That is 5.2 to notice, and 8 to 9 of one core: a third of it test steps, a tenth page faults, and no function over 5%.
So the target needs a restart that takes no test step, or ranks that outlive a loss.

| Option | Why not |
| --- | --- |
| A shorter silence than 5 s | It gains 2.5 s at a loss. A false alarm costs a whole restart, and on 480 machines all links were once silent for 6 s |
| Start the next ranks at the first suspicion, and keep the old ones until the vote | It would hide the launch and the plans, about 3.5 s. It needs twice the memory and a second kind of view. Not built |
| 60 collectives | The 215 round trips lie in some 110 places. The 12 plans have 32, and no other group has over 15. Ten rounds are a quarter of a second |
| The nodes mend the lost pieces onto the spare | It would save the spare's fetch, 0.8 s by its bytes, but one disk would then pace the mending. Not built |
