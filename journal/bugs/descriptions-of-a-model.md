# Descriptions of a model were misread, or read in part

A model that tested 0.4 found both. Each run ended with 0.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `depth_described_by_its_datum` | A depth with the long name "distance below ground elevation" was turned upside down | A word such as "elevation" counted wherever it stood | Unless the values bear it out, it must be in the name or begin a description, and none may say "below". Otherwise the file needs `z_starts_at` |
| `unit_late_in_a_description` | "Values are in ft/s" was passed over after 170 characters | Texts were cut, since `std::regex` recurses for each character | Words are split by a loop and found by a search, which recurses only within a match |

**The same mistakes elsewhere.** "350 m above sea level" turned a depth too, and "distance up from the greatest depth" passed for one. Pairs such as
`dz = 10` were sought only in the first 2,000 characters.

**Not taken.** To read "distance below ground elevation" as a depth would be one more guess at English. To let the speeds decide is wrong under salt.

**Tests.** In `test_model_signs.py`, from `under_datum.nc` to `late_step.h5`. The sound `long_notes.h5`, `over_base.nc` and `under_ground.nc` are read as before.

**Cost.** A height above 0 with an unusual description needs a key. So may a file with a long text, which has more chances to contradict the run. A model that tested the fix measured 12 s at the start for an attribute of 1 MB. That was left.
