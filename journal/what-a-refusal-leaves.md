# What a refusal leaves

**The problem.** A start claims its stores and writes a roster before it can compare its program with them. So a refused start left a later format, forgot the run's archive, made a finished run look killed, and held a new archive.

**The design.** All ranks throw such a refusal together, as `ForeignStore`, and `Coordinator::withdraw` then undoes the start.

- The roster says again what the last one said. Only the incarnation and its machines stay, since they fence earlier starts.
- A branch that the start has made is deleted, and so is all that it wrote to an archive which it found empty.
- The fields of format 6 wait for the first save, so a finished stage that is only loaded stays readable by 0.6.
- A start that has ended fences no mending of the archive.

No piece or manifest of the run changes. Its folder has a new name, its log has more lines, and lost copies may have been made again. So this is not the same bytes.

## What lost

- **To compare before the claim,** as a visit to a running job does. That would load each state twice, or compare one that a predecessor can still replace, in each of the lab's restarts.
- **To write the roster's news only once the start is accepted.** A failed start must be counted before its test steps, so each restart would pay another synced round.
- **To let each machine put its own roster back.** The first rank to abort kills the others.

## Wrong guesses

The first version put back an archive's old path although the start had found it moved, and left alone a new archive. A model tester found both within minutes.

## Costs and limits

A refusal takes one more synced round. So does the first save after an upgrade from a roster without format 6.
A start that is killed before its refusal stays as a killed one. A finished run of 0.5 that is loaded with an archive still gets format 5, which 0.5 cannot read.
