# A model with no vertical coordinate is read top first

Script: `bare_model_read_top_first`. The model that made [models need evidence](models-taken-on-presumption.md) left it.

**How it shows.** An HDF5 file has only `vp`, with the bottom first. With no `z_starts_at` the rock is on top, and the exit code is 0.

**Cause.** The run file's default is the top first, for every format. Nothing in such a file tells it from a sound model whose top is faster.

**Tried.** One line in `Survey::orientation` refuses every such file, and names `z_starts_at`. Of 28 scripts of earlier bugs in model files, 6 then failed, since they need a bare array to be read as the manual of 0.5 has it:
`section_2d`, `hdf5_filter`, `linked_model_copies`, `stated_units_unread`, `virtual_dataset_in_own_file` and `wrong_cause`. It would also refuse the resume of any run of 0.5 on such a file. It was not kept.
To go by which end is faster is a guess, which once ran a sea upside down.

**Open.** Set `z_starts_at` for a file that has its bottom first.
