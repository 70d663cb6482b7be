# What an early end holds for

**The problem.** A window's `end_here` may come in the turn in which the long run takes its last step. If that run is then extended, two programs need different things.
In one, the window was cut short, and must go on. In the other it was whole, and must not. Both have made the same calls.

| Option | Result |
| --- | --- |
| Keep the end, as 0.5 did | The first took 140 of 160 steps, and was 76% off |
| Lift it, as a trial fix did | The second took 90 steps of a window of 50, and was 73% off |
| Refuse every leader that finishes short of its last step | Not built. A long run with ample `steps` needs no `end_here` of its own, and the refusal would come after wrong steps were saved |
| **Keep the end, and refuse where it matters** | Chosen |

The record has the leader's last step for such an end. After an extension:

- A held loop that tests for the window's end before each step never asks sbx, and goes on.
- One that calls `step` is refused before any step. It gives `end_here` the ending `for_now`, which may replace such an end. So one start with the old last step mends the store.
- An end from `after_step` is the program's own test, and holds. But the leader may then not finish short of its last step without an `end_here`.

That leaves a window on `solve` that is cut short, said to be ended for good, and followed by as many windows as fill the long run. It rests on the program's word.

## A member that is closed in mid-loop

`image_halved_as_its_run_closes` stays open. The program scales a closed member's image within the loop, and a resume skips that turn.
[The proof](declared-turns.md#what-no-test-can-see) stands: a program that only reads the image makes the same calls, and leaves the same stores.
To resume before that turn, sbx would have to give up every later checkpoint of every loop of windows. The manual had offered the close as a way to change that memory, which was wrong.
