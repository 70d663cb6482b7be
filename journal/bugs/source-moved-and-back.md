# A body moved the source, and moved it back

An `after_step` moved an undeclared source for 40 steps. Every save and the end saw it in its first place. The other place was edited, and the run resumed, 659 tolerances off.

A test after each output would see that in the stored steps, at two steps' cost each time. No test can see what an edited body would have done in them.
So a resume now needs declared inputs or a fingerprint, as a step that is not linear does. It needs neither if no output came before the last stored step, in the store's starts or by this one's list.
A `no_inputs` that is untrue stays the program's word.
