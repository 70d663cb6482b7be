# Packing, feet and a time axis were stated, and not seen

A model that tested 0.4 found it, with files of its own making. Script: `model_signs_missed`.

**How it showed.** Exit 0 with half the speed (`scale_factor` beside the array, or `ScaleFactor` on it), 1,000 m/s too little (`offset`), 3.28 times too much (coordinates in feet),
or a cube in two-way time taken for depth.

**Cause.** Signs of packing were looked for only on the speeds, under few names. Nothing tied the lengths' unit to the speeds'. A vector of times was dropped unless it was linked.

**Fix.** All are refused with the key that settles them. None is applied, since none is certain. A plain `offset` or `gain` beside the array counts only if the speeds are integers,
and a plain `time` only if x or y has a coordinate: a survey has those too.

**Tests.** Six more rows of `SETTLED` in `test_model_signs.py`. **Cost.** A file with depths in feet and speeds in m/s needs `units`. The list of words can never be complete.
