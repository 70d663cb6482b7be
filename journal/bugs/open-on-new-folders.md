# Open: sound starts that lose time or are refused

None loses data or gives a wrong answer. A model that tested 0.4 found the last, and models that mended it wrote the first.

| Script | Cause | Why it is open |
| --- | --- | --- |
| `late_series_in_unfinished_run` | The store has been taken by the time that the series is opened | Starting over there would replace the other folder's steps. Branching for every series that is not open yet would leave two checkpoints behind for each job of a chain |
| `erased_input_refuses_new_folder` | The forward run is followed, and the backward one can neither be compared nor taken again | Following that by its fingerprint could return the image of other data. Not following a run with erased frames would repeat every migration of a survey at each allocation |
