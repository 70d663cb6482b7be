# A restart found its standard input already read

Script: `restart_loses_standard_input`. Found by a model that tested 0.5 (tools).

**How it showed.** Under `sbx supervise -- mpirun solver < shots.txt`, a rank was killed between two shots. The next start read an empty list, and the job exited with 0 after one shot of three.

**Cause.** All starts inherited one descriptor.

**Fix.** `InputReplay` rewinds a file. It keeps what comes through a pipe, and gives each start a new pipe with all of it.

The first version read ahead of the command. A model that tested it (wipes) ran `while read shot; do sbx supervise ...`, which then took only the first shot (`supervisor_eats_the_list_of_shots`). It now peeks, and takes only what the command has read.

**Test.** `test_each_start_gets_the_whole_input` and `test_input_that_the_command_does_not_read_is_left`.

**Cost.** The supervisor holds piped input in memory, as far as the command has read it.
