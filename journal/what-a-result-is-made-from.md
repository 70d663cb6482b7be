# What a result is made from

[one-result-id.md](one-result-id.md) has since replaced the automatic choices below.

**The problem.** A job solves several runs, and the user corrects one. sbx compares each later run's step, and sees it read frames and kept arrays.
It does not see a body read memory or a file. Images that were made that way stayed 38 to 140% off, with exit code 0.

**The rule.** What a body makes is as old as every run that had ended on its ranks before. A pass lists those runs. It is out of date if one of them:

- has taken another pass, or further steps;
- is new in this start;
- has been worked out again in another store, under settings that rule out its old loss;
- is missing from this start, which has a run in its place that is neither on the list nor the same problem.

Two things are spared, and neither is a guess.

- Values that are stored straight from a protected array. Only steps change those, and steps are compared.
- A run that calls `independent`. What it is seen to read still counts.

## Why it takes a declaration

Let P solve a run, and then one that sums `w * u`, where `w` is the first run's last field. In Q, `w` is a constant. Both make the same calls, and may store the same bits.
After a correction P must start over, and Q need not. To start over is right for both, so that is the default, and the log names the declaration.

So a run that is added, or extended together with this one, is a change too. A loop on `end_step` goes back as it is restored, if its `Bytes` come back by their checksums.
A leader answers for its members' results, and goes back as it begins. A run whose frames are erased goes back with no result of its own, since their reader is about to.

In these pairs both programs are sound and make the same calls, and no one act serves both.

| P, which must start over | Q, which must not | sbx |
| --- | --- | --- |
| A stage reads a shot that was corrected twice | A self-test has a random source, or shots are dealt in a new order, in every start. The job would never end (`random_self_test_never_lets_job_end`) | Refuses, until Q calls `independent` |
| A stage is begun before its input ends | The same, with a loop that counts from what `begin` returned. To go back would pair each step with a wrong number | The same |
| A shot is dropped from a finished stack | A start skips the shots, and opens the stack for its result. To go back would replace that with zeros | Keeps the result, unless P declares the sum as an input. Q is the usual resume of a survey |
| Both runs are extended, and the body reads the last field | They are extended window by window, and each window reads the field of its time | Refuses a finished run. To start over gave Q another answer (`window_in_each_start_starts_over`). It goes on if it has seen a sign of windows: a run opened again for more steps, an outer run, or a recalled array |

## What lost

| Option | Result |
| --- | --- |
| Count only streams and frames that were read early | Missed a field in memory, 140% off |
| Tell shots from stages by the names of their results | Took `stage2.bin` for the next shot of `stage1.bin`. Once that was mended, it took `south.bin` for a stage after `north.bin` |
| Spare a run that is seen to read a like run | Missed the baseline of a time-lapse image, 110% off |
| Keep the outlines of eight runs | Missed the ninth, 38% off |
| Take a fingerprint or declared inputs as the word | Not built. Programs give those for other reasons, and every wrong case above had declared its inputs |
| Spare an added run, and runs that are extended together | Images stayed 35 and 56% off. Now a job that only collects the shots of separate jobs repeats them, unless they are independent |
| Refuse loops on `end_step`, runs in turn and readers of erased frames | Refused surveys that ran on 0.5 |
| Let a member follow if it sees a change itself | It also followed a leader that went back for another cause. The leader's record now says why it did |

## The list

A pass has an id, which its branches share. The first and the latest 128 runs are listed with their loss and a summary of their problem, in about 110 bytes each. The others take about 11.
A run that a start skips stays on the lists of later ones by its id. That tells a run which is opened again from one that follows, as when windows are read in reverse.

A model that tested the rule found more cases:

| Script | Now |
| --- | --- |
| `extended_survey_of_windows_refused` | A run that has ended stands for those in its loop |
| `scratch_loop_on_end_step_blocks_resume` | A run with no solver is known by its last state |
| `corrected_unsaved_run_keeps_old_image`, `store_of_0_5_after_unsaved_run_refused` | A run that saves nothing counts as a scratch run |
| `independent_teams_refused_on_fewer_ranks` | Such teams may deal their shots anew on other ranks |
| `window_with_image_takes_leader_back`, `windows_after_extended_run_wrong`, `window_alone_starts_over` | A window that started over took its leader back in mid-loop, up to 220% off. Only the leader now starts over by itself |
| `stopped_extension_raised_again_refused` | A higher last step counts as an extension |
| `erased_shot_is_started_over`, `end_step_survey_fails_once_a_shot` | Each later shot would end a job to start over, and now all do so in one start |

A store of 0.5 has no list. Any step that a later release took is newer than its own, and so counts as a change.

## What no test can see

A finished outer run takes no step, so its program never makes the inner runs. If only their options change, the start makes exactly the calls of an unchanged one.
sbx could only repeat or refuse every such run, and a finished run must give its result. So the outer run needs the inner ones' settings, and then starts over with them.

An unfinished outer run now starts over too if it resumes an inner run that has become too lossy (`test_so_does_an_exact_one_that_meets_an_inner_run_which_is_too_lossy`).
If the stop fell between two inner runs, the next is merely tighter than the last, as in an inversion that tightens by plan.

With an inner run in every step, the outer noise does not repeat, so a changed input of the resumed inner run may be noise or an edit. One that the inner run of an earlier step had too, bit for bit, does not follow the outer field.
Its change is now refused (`test_with_an_inner_run_in_every_step_an_edit_is_told_from_noise`). An edit to any other input, or on other boxes, still passes for noise. To tell those would take an exact outer run.
