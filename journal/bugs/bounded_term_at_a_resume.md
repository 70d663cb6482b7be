# A nonlinear term that was switched on before a resume went unseen

Script: `bounded_term_at_a_resume`, a known issue of 0.5. A model that tested 0.5 (checks) suspected three more ways to pass as linear, and gave no scripts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A run went on from a linear solver's checkpoint with a new friction | The marks are of a probe so loud that a bounded term is lost | A step that has ceased to be linear is refused, if the restored state shows that too |
| A plastic solver with a loud memory variable passed as linear | The source in that variable lifted every rung over the yield | One more rung, sized by the arrays that have energy |
| A term that acts only between two rungs passed as linear | The ladder has four sizes | With no declaration, a resume also steps the restored state at 1, 2^8 and 2^20 times its size. If it bends, it asks for one |
| An edited cell passed in a float32 step that overflows at 2^60 | Marks that are NaN count as equal | The probe is lowered until they are finite |

An earlier fix took its steps at every restart, and broke the limits on a restart's test steps. Now only a resume with no declaration takes them, or one whose ladder has failed.

**Not mended.** Every test of linearity holds whole arrays to 96 round-offs, so a weak term in a few cells of a large grid should still pass. That was not reproduced. Declared inputs are compared whatever the tests say.

**Test.** `tests/run/test_unseen_edits.py` has one for each row.

**Cost.** Four local steps at such a resume. One more test step at a first start, if a source reaches an array with no energy.
