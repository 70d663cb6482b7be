# Open: only a job's first shot can resume its share on other ranks

Script: `second_shots_share_refused_on_other_ranks`, found by a model that wrote programs from the manual.

**How it showed.** Each shot had a fingerprint, and `Bytes` that began with a value of the rank's. The second shot was refused on other ranks.

**Cause.** Such bytes cannot be compared, and may hold a stack. So no fingerprint vouches for them once an earlier run had used their name.

**What was tried.** A fingerprint vouched for them if the last such run was the same as in the first start. The script passed, but a model that tested this got a total that was 35% off, with exit code 0 (`share_keeps_a_dropped_shot`).
Its last run began with the sum of three shots, of which the first was then dropped. So the change was undone. A fix must record every earlier run of that name.
Until then, give each shot's `Bytes` a name of their own.
`test_no_fingerprint_vouches_for_a_share_that_began_with_a_dropped_shot` holds the refusal.
