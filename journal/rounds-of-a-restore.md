# The rounds of a restore

On 132 machines a warm restart spent 3.0 s in `restore`, of which 1.9 were the coordinator's rounds and 1.3 of those the spare's fetch. On 480 machines it was 10 s or more.
The changes were counted, and not timed one by one.

| Change | Gain by itself |
| --- | --- |
| A spare stores the piece that it has just loaded | It is sent two pieces for each rank, where it got three. On links of a piece in 0.55 s, the repair took 1.1 s in place of 1.7 in one restart, and 1.6 in another |
| Kept arrays are mended [behind the steps](mending-behind-the-steps.md) | One round of copies and one of reading, and some 80 synced files on the spare. Five collectives for the other runs |
| A start parses each manifest once | The newest was fetched and parsed five times or more |
| The ranks load beside the start's event, and the parent is read beside the rest | Three rounds in a row, one with a sync, and two fetches of a manifest |
| No pruning if the claim has listed nothing to delete | Two rounds |
| The output folders are asked beside the reading of the copies | One to three rounds |
| A rank answers `Want` once it has got to that load, so a load needs no barrier | One collective for each load. A warm restart has the state's, and one for each array that it recalls |
| Records are loaded only if the checkpoint has a set of them | Two collectives for each of sbx-wave's two kinds |
| A result travels with the end of the work, and the call tree with the list of stores | Five collectives, or six with an archive |

Nothing is detected less: every file that was read is still read, apart from a second parse of the same immutable manifest, and each refusal comes before the same writes.

## What lost

| Option | Why not |
| --- | --- |
| The manifest beside the copies | No store may get a manifest while a piece has one copy, and the campaign checks that |
| The claim beside the program's set-up | Whose store it is depends on what the run asks for, which is known only once its items are. A start that would be refused must also not end a running job |
| The second copies beside the checks | It would hide about 0.5 s of 14 on 132 machines. The checks recall arrays through the same queue, and a start would work from a single copy |
