# A change of the state between two steps went unseen

Script: `state_changed_between_steps`. A model that tested 0.3 found it.

**How it showed.** `after_step` muted one line of a protected array. sbx promises to refuse that, but the run ended with 0. The mute was then
moved and the run extended, and it ended 11 times the tolerance from the edited program's answer.

**Cause.** To save time, the digest between two steps covered a sixteenth of the state, in turn. A change that came once was seen one time
in sixteen.

**Fix.** The digest covers every value. So do those that tell whether a client's loop is between two steps.

**Test.** `Watch.SeesAnyOneValueChangeBetweenTwoSteps`.

**Cost.** Two passes over the state in each step. The prototype measured 0.035 s a pass for 488 MB.
