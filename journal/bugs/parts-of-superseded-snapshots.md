# Superseded snapshots lost their parts

**Found by** a model tester. A later pass moved a large snapshot's list to `superseded/`, and deleted its parts (`superseded_snapshots_lose_their_parts`). Starts that were killed while they wrote one left parts until the disk was full (`cut_off_snapshots_fill_the_disk`).

**Cause.** All earlier parts of a step were deleted after a write had succeeded, and at no other time.

**Fix.** `PartFolders` has one rule: a folder lies beside the list that names it, and goes once none does. It is applied before and after each write, and when lists are set aside. Each pass's folders have names of their own.
Its first form took a list that it could not read for one that names nothing (`unreadable_list_deletes_its_parts`), and did not run if the new snapshots were whole files (`whole_snapshots_leave_parts_behind`).

**Tests.** `test_each_folder_of_parts_lies_beside_its_list` and `test_a_stale_file_halts_the_start_and_costs_no_part`.
