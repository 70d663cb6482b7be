# A damaged roster on an idle machine failed `sbx verify` for good

Script: `damaged_roster_on_idle_machine`, a known issue of 0.5.

**How it showed.** A run went on without one of its machines, whose roster was damaged. No start mended it, so `verify` failed a sound run.

**Cause.** Under plain `mpirun`, no process runs on that machine, so nothing can write there.

**Fix.** That roster is out of date in any case. Once a later start needs only its own machines, `verify` no longer counts it. Damaged pieces and manifests there still count.

**Test.** `test_the_roster_of_a_machine_that_has_left_does_not_count`.
