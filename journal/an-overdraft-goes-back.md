# An overdraft goes back to the last checkpoint

Written by a model. The code is `go_back_for_overdraft` in `src/run/rollback.cpp`. Since 0.8 [one decision](damage-does-not-repeat.md) counts the tries.

## The problem

[One resume on 128 machines](rehearsals-of-0-7.md#a-restart-that-started-over-and-that-we-could-not-repeat) overdrew its ledger in its first step, and started over exactly.
For the main job that means 50,000 steps by whole blocks, each 18 times as long as a lossy one.

## Which charge it was

The run's events were kept. It resumed at step 3, took four test steps, logged that it was lossy, and gave up at step 6 after one more. A sum is booked two steps late, so only step 4 had been booked.
I went through all that a step can book.

| Charge | Why it was not this one |
| --- | --- |
| The restart's | It is logged: an error of 5.5e-6, where the tolerance is 1e-3 |
| Round-off and bias | Step 4 books what the resume measured. Had that been enough to overdraw, the start would have been exact, and said so |
| A look's finding, or a new order of plans | Each takes three test steps or more, and the first has another message |
| Noise of test steps that was left in the accounts | Only a followed error, the audit and the verdict code with priced noise, and a warm restart has none of them |
| The floor of `charge_in_full` | It is the allowance at most |
| The codec's measured errors | Its lattice follows the allowance, and a value that is too large for the lattice goes losslessly, for no charge. So garbage in a block cannot raise this 60,000 times |
| A sum that was mixed up with another | The raw bytes travel in the same sum, and are right to the last digit |
| **The lottery of faint modes** | It is what remains. It charged 56 times the squares of a difference that it had measured, with no bound |

So **the lottery made the charge, unless a bit flipped.** That is an inference, and I do not know why its difference was so large in that step. It has since been taken out, and no charge of a real step is now unbounded but round-off's.

I also looked for memory that is read before it is written, in a warm resume from step 3 on five uneven slabs.
Valgrind reports thousands of such reads. In the two logs that I read they begin in the strip decoder's `get_ranks`, whose bit readers fetch whole words, and I take them for false alarms.
With `MALLOC_PERTURB_` at 0, 1, 64, 128 and 170, the state after 40 steps had the same bits, and so had the ledger. That held for a build with the lottery too. It does not test the stack.

## What can still overdraw at once

Round-off is measured on the real state. Damage that makes the values large and leaves their energy alone is booked within a few steps, and the sum that would have seen it is dropped, since its pass is given up.
`AnOverdraft.ThatComesAtOnceSendsTheJobBackOnce` raises the level of a lake straight after a resume. Before this change it gave the same message as the run on 128 machines, and an exact second pass.

## The choice

| Design | |
| --- | --- |
| **Go back once in a run, under sbx's launchers, if the ledger had its slack one step before** | Built. A cause that comes again costs one restart and the steps since the last save, and then the run starts over as before. No overdrawn ledger is saved meanwhile |
| Go back for any overdraft | Round-off that creeps over the limit does so again. Its last checkpoint may also be so near the limit that the restart's charge passes it, and such a start first ends its futile pass |
| Go back for a look's finding too | A second draw could miss what the first has found |
| Take the stretch again with no noise | Noise is bounded by its allowance, so it is not the cause. Ten minutes of the main job's steps would take three hours |
| Go back with no launcher too | A job that now ends well would exit with 70 |
