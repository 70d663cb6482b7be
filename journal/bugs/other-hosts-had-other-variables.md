# Other hosts had other variables

**Found by** a model tester. A supervised script changed `SBX_STORE`, and other hosts kept the supervisor's value (`other_hosts_get_a_scripts_old_variables`). Open MPI 5 lost a file's list of variables to pass on (`supervisor_drops_open_mpi_5s_variables`). A parameter with its project's name in front was overlooked, which turned TCP off (`long_parameter_name_turns_tcp_off`).

**Causes.** The [copies](../variables-on-other-hosts.md) are made before the script runs. The supervisor set PMIx's list in the environment, which overrides a file. The node knew one spelling of each parameter.

**Fixes.** As the ranks first meet, those that have only copies take the settings of one that has them from its launcher. That costs one broadcast, and only in such a job. The supervisor leaves PMIx's list alone. The node knows the long names and the synonyms.

If no rank runs beside the launcher, none has the script's value. All then agree on the supervisor's.

**Tests.** `test_all_hosts_follow_a_script_that_changes_a_variable`, `test_open_mpi_5s_list_of_variables_is_left_to_its_files` and `test_a_file_may_exclude_an_interface`.
