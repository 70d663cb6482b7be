# Two faint changes that act in every step went unseen

A model found both while it followed [the leads on accuracy](../leads-on-accuracy.md). Neither was shown to end outside the tolerance.

**A pump in one soft cell passed the sweep.** In float32, with a contrast of 600, a cell's speed could swing by 15% and the run was lossy. Its errors in three tries were 0.75 to 0.80 of the tolerance, but the
ledger and the verdict hold only for a step that stays the same. Steps whose bits differ were compared by sums over 4,096 nodes, to 96 round-offs. Each value is now also held to four times the worst round-off,
which a twin probe measures. Repeating the resume's experiment for such steps would see more, but by my estimate would take the correction of a mean on 1e11 nodes for a change.
Test: `Sweep.SeesAPumpInOneSoftCellButLetsLastDigitsBy`. Cost: if any step's bits differ, two steps and a parked state, which is read once for each such step.

**A hum under 1e-5 of a shot's peak could be added before a resume.** Each step's sources were compared alone. By arithmetic, 5,000 steps of it at resonance move the field by several tolerances.
The differences are now summed over the steps too, and held to a quarter of the tolerance. Test: `Witness.ShowsAFaintHumThatWasAddedToAShot`. It costs nothing.
