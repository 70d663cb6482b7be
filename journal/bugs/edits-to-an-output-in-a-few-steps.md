# An edit to an output in a few steps was resumed

Scripts: `snapshot_added_to_a_step`, `sum_reset_moved`. A model that tested [the deposits](edits-in-arrays-with-no-energy.md) found them.

**How they showed.** One more snapshot in a step that was taken left the image off by 47%. A sum that was to be cleared at step 70 in place of 50 was off by 5.7 times its size. Both ended with 0.

**Cause.** Only 37 steps were compared in such arrays, and only from rest.

**Fix.** `OutputPattern` sweeps with local copies twice: with the outputs at rest, and with a probe in them alone. The values depend on the ranks, but two facts do not: whether a step leaves an array at 0, and whether two
steps leave the same bits. The store has a code for each step and output. A resume is refused if a step that left nothing now leaves something, or the reverse, or if two steps that were the same now differ by 1e-3.

| Sound program | Why it passes |
| --- | --- |
| A window whose tail underflows at another step on other ranks | Steps under 1e-3 of the loudest are not compared |
| First arrivals, by a threshold | A linear step's probe drowns its sources. Any other step is compared only on the same boxes |
| A sum at one node, where two steps may agree by chance | Steps count as the same only with four values or more |
| An output that records exchanged data, where local copies bring only zeros on some boxes | On other boxes, an array that either start never saw written is not compared |
| An edit to a step that is yet to come | Only the steps taken are compared |

I first meant to keep each step's norm. With a term of two arrays at a few nodes, that is another random number on other ranks.

A model that tested this found that a nonlinear run was refused more steps with a louder source (`threshold_output_refuses_more_steps`, a regression). The probe had grown past the map's threshold.
Another probe now counts as other boxes do. The test is `Witness.LetsAStepThatIsNotLinearBeExtendedToALouderSource`.

**What is not seen.** Another weight in a single step that no other step is like, as in a Fourier sum, unless it is among the 37. [Since 0.6 most are](taper_of_a_fourier_sum_edited_unseen.md).

**Test.** `Witness.ShowsAnEditToAnOutputInAnyOneStep`.

**Cost.** A third local sweep for a `step(n)` with an output, two real steps for each further array with no energy, and two kept values for each step and output. The ledger's format is now 8.
