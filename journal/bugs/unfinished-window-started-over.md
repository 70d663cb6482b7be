# Windows were still started over

**This fix, 485f72e3, was undone, and the bug is open.** Another model showed two wrong answers with it, both with exit code 0. A repeated command with a random self-test gave 36 for 24, and the variable kept a last stage stale, at 4 for 12. The account below rests on reading the code.

A model that tested [the last fix](window-started-over.md) found `windows_read_backward_can_never_go_on`. The README listed the wrong answer with no script.

**How it showed.** Each start added or extended a run, and took a sum one window further. If the sum was unfinished, or read each window's frames backwards, it started over with only the last window at hand. It then ended with another answer and exit code 0, or could never go on.

**Cause.** Two places guessed whether old steps were a window: one by whether the run had finished, and one by the order of its reads. The second also took `independent` as the answer, though that word says nothing about frames.

**Fix.** `doubt_of_growth` decides for both. After growth, only a run with no step to take starts over. Any other is refused, and the message names both ways on: `SBX_WINDOWS=1`, or a new folder.

**Cost.** A program of 0.5 that adds a window in each start needs that variable. A migration whose runs are both extended needs a new folder, and so does an unfinished stack that gets another shot. 0.5 gave those two a stale image.

**Tests.** test_windows.py has five routes by four kinds of loop. Two tests of test_grown_jobs.py had the guesses as their rule. They now demand the refusal, and then the same image.

| Option, none of them built | Why not |
| --- | --- |
| Let a backward reader go on, and start over if it then reads an old frame | Windows that overlap would start over, and a migration whose forward run grew by more would not |
| Take `independent` as the word | The manual tells every migration in a survey to call it |
| Take `SBX_ACCEPT_CHANGED_INPUTS` | It would be set in every start, and hide each edit of an input |

**Still open.** A finished sum that gets no further steps as a window is added looks like a stack that gets a shot, and starts over without the variable. A reader always starts over with the run whose frames it has read.
`extended_survey_of_windows_refused` makes the calls of a job whose second shot reads the first one's last field, so it needs `independent`.
