# An undeclared edit of the medium gave a wrong answer, or the wrong refusal

Both were found by a model that tested 0.5 (ledgerload). A body changed the squared speed by 1%, where the manual promises 75 and an exact repeat.

**`second_pass_runs_on_the_edited_medium`.** The energy's jump found the edit, but only as an objection. The run started over in the same process, with the medium already edited, and ended 28% off.
Whatever the objection, a lossy run with a body now asks first whether its step has changed, and then leaves the pass to the next start.

**`slower_medium_taken_for_hidden_state`.** The other way round, the energy rose while no source fired, and every start was refused for a hidden clock. That test now asks the same question first.

Test: `StepSum.AnUndeclaredEditLeavesTheSecondPassToTheNextStart`. Cost: one comparison of the step before a second pass.
