# A stack in `Bytes` kept a shot that was dropped

Script: `stack_in_bytes_is_stale`. A model wrote it from what an earlier fix had left.

**How it showed.** Each shot's run protected the survey's stack as `Bytes`. With one shot taken off the list, the later shots' restores brought the old stack back, with exit code 0.

**Cause.** `Bytes` are an input of a run as its initial arrays are, but nothing compared them.

**Fix.** The record has, for each item, a digest of what it held before step 0, and its *origin*: the pass of the last run of the process to finish with an item of that name.
A resume is refused only if both differ. If an earlier run has started over, this one does too. The ledger's format is now 7.

| Option | Why not |
| --- | --- |
| Compare the contents alone | They differ on other ranks, and a log may begin with the time |
| Compare the origin alone | Shots with images of their own would be refused after any change to the list |
| Start over in place of refusing | A program that opens its last shot only to get the stack back would destroy it |

Sound programs that are let by: one that resets a reused buffer before step 0, one that opens a run again, and the launcher's own restarts.
Where the bytes are not just those that the origin left, the difference is only a doubt, and a fingerprint settles it.

**What a model that tested the fix found.**

| Script | Cause | Now |
| --- | --- | --- |
| `save_called_before_restore`, a regression | The digest was taken for a loop on `end_step` too, which may have no bytes yet | Only sbx's loop is asked |
| `reset_image_taken_for_stack`, a regression | A first shot resets zeros, which does not show | With a shot put in front, it is kept if the solver has `before_steps`, and else taken again |
| `stack_of_extended_shots` | The origin did not have its steps | It has |
| `second_pass_drops_stack` | A start that had skipped the earlier shots went back to its own empty stack | That is refused before any step is given up. Storing the first bytes would let it go on, and was not tried |
| `stack_with_a_header` | Bytes that change between two runs are only doubted | [Mended](stack-beside-a-header-or-in-own-loop.md) |
| `stack_in_own_loop` | Such a loop is not compared | The same |

**What cannot be seen.** A start that opens an *unfinished* run first, with an empty stack, makes the same calls whether the earlier shots were skipped as finished or taken off the list.
The first needs the stored stack and the second an empty one, so no rule serves both. sbx takes it for the first (`stack_keeps_first_shot`). A finished run that is opened so is refused, unless it has a fingerprint.

A second model looked for any other sign. Let both programs read their shots from a file, and let one of them skip those that it has marked as done. After the edit, the two starts have the same
command, environment and stores, and make the same calls with the same bytes. Only the meaning of a file that sbx never sees differs. The command line would tell in the script, which lists the shots
there, but so does a sound `--from-shot 2`. The argument stands.

**Test.** `tests/run/test_handed_bytes.py`.

**Cost.** Three more calls of each item's `save` in a start, and some 30 bytes an item in the manifest.
