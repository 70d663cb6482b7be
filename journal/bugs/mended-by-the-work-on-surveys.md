# Bugs of 0.3 that other fixes had already mended

Models that tested 0.3 found these. Each script passed when its turn came.

| Script | What had mended it |
| --- | --- |
| `moved_second_shot`, `new_folder_takes_folderless_run` | [The register of a store's tenants](../which-store-is-whose.md) |
| `loop_resumes_another_shot`, `spare_has_old_model` | [Resuming without trust](../resuming-without-trust.md) |
| `forked_pool_hangs` | [One stop for the process](../one-stop-for-the-process.md): a forked child gets the signal's default action |
| `next_steps_results_in_checkpoint` | The digest of the whole state between steps. `tests/checkpoint/test_results.py` has its test |
