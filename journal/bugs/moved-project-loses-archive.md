# A project on another disk took its archive for another run's

Script: `moved_project_loses_its_archive`. Found by a model that tested the first fixes of 0.6 (upgrades).

**How it showed.** It was moved by a copy and a removal, and then repeated exactly. The archive kept the lossy result, and a wipe lost the new one.

**Cause.** Such a folder is a branch, and a branch kept out of any archive whose checkpoint was too lossy for it.

**Fix.** A branch of that very run goes on there if no original is left. A finished result is set aside.

**Test.** `test_a_project_that_is_moved_to_another_disk_keeps_its_archive`.
