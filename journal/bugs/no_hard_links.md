# A branch failed on a disk with no hard links

A model found it while testing the fix for [new folders](new_folder_overwrites_reference.md), which caused it.

**How it showed.** Where `link` gives EPERM, a new folder started from step 0, and a copied one was refused with 64.

**Cause.** I had assumed that every store's file system has hard links.

**Fix.** A file that cannot be linked is copied and synced.

**Cost.** On such a disk a branch takes the room of its original. All its files are copied in one call, so a branch that takes longer than
`SBX_DISK_PATIENCE_S` counts as a hung disk.

**Test.** `test_a_disk_without_hard_links_gets_copies`, in `test_following.py`.
