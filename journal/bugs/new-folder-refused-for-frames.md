# A new folder was refused for another folder's frames

| The new folder | Cause | Now |
| --- | --- | --- |
| Had a moved folder's name, and asked for tighter frames | Only a branch that a fingerprint led to could drop frames that did not suit | One by name or archive does too, and starts over. A loop on `end_step` is still refused, since it cannot go back |
| Repeated a finished migration, whose backward step read frames that were then erased | The forward run was followed, and the backward run could then neither be compared nor stepped | The erase leaves a kept array, `sbx.erased_input`, and no new folder follows that run |

To follow no run with erased frames would repeat every finished shot of a survey whose folder is new in each job, also where only bodies read them. To follow the backward run on its fingerprint alone would give an edited shot the old result.
The price: such a survey repeats its finished shots in each job, with a warning, if its steps read the frames. A store that was erased before this change has no such array, and is still refused.

My first fix covered only a series that is opened after `begin`. Its test passed, and `sbx-wave`, which opens it before, was still refused.
