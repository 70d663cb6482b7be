# The launcher misjudged the progress of a job with several Runs

Models that tested 0.3 and 0.4 found these.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `earlier_run_hides_progress` | A job gave up, though each start got further | Only making a `Run` began a new count of steps | So does turning to one that was made earlier |
| `spare_without_model_in_survey` | A spare's 64 ended a survey | Opening a finished shot again counted as progress, which proved the spare | Another `Run` that took no step is not progress |
| `new_folder_each_start` | A crash after the `Run` was retried without end | A new name after a finished `Run` was always progress | It counts an eighth of a failure |
| `unnamed_shots` | A job gave up, though each start did one more shot | The same name was never progress | With no name and no save, it counts an eighth too |

The last two show a launcher the same thing as a sound and a broken job do: one whole `Run` and a crash. So neither may count as progress,
nor as a whole failure.

**Test.** `Pulse.ShowsTheFiguresOfOneRunAtATime`, `Position.AnEarlierRunThatIsOpenedAgainIsNotFurther`,
`Position.OneWholeRunAfterAnotherMayBeTheSameWorkAgain`, `test_a_crash_after_a_run_with_a_new_name_is_not_retried_for_ever`.

**Cost.** A survey that crashes after exactly one shot at each start gives up after over 30 such starts in a row. A nameless `Run` with
checkpoints off that always crashes after its end is tried as often.

Programs with two or more `Run`s a start were [mended later](progress_by_results.md).
