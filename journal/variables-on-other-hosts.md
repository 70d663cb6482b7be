# Variables on other hosts, and Open MPI's parameters

`sbx supervise` must get its `SBX_` variables to ranks on other hosts. Open MPI passes on only `OMPI_*`, and `srun` only `SLURM_*` after `sbatch --export=NONE`.

0.6 set `OMPI_MCA_mca_base_env_list_internal`. But Open MPI 4 keeps the `-x` lines of its files in that parameter, and a variable overrides a file. So those lines were dropped with no word, and a solver
that read its decay from one ended at 1.0 in place of 0.606. Open MPI also took the list for `-x` lines, and so refused a user's `mca_base_env_list`.

| Option | Verdict |
| --- | --- |
| Read the user's list, and extend it | A script around `mpirun` hides `--tune`, so the wrong answer would stay for those |
| PMIx's `pmdl_ompi_include_envars` | Tried: 4.1.4 ignores it, and under Open MPI 5 it overrode the user's files |
| A parameter file of sbx's own, with `-x` lines | Not tried. It has to replace the list of files, and still clashes with `mca_base_env_list` |
| `orte_fork_agent` or `orte_launch_agent` set to `env A=b` | Not tried. They override another of the user's settings, and cannot quote a value |
| Copies named `OMPI_SBX_X` and `SLURM_SBX_X`, which libsbx restores as it loads | Chosen. It touches no setting, and works whatever stands around the launcher |

The copies are used only if `SBX_PULSE` is missing, so a script can still unset a variable.

A script around a rank runs before libsbx. For those, the supervisor adds `-x` to a command that is Open MPI 4's `mpirun` itself. That adds to the files' `-x` lines, and is left out where
`mca_base_env_list` may be in use. A miss there would be Open MPI's loud refusal. The cost: behind a script around `mpirun`, a script around a remote rank needs the user's own `-x`, as without the supervisor.

## The parameters that a node sets

`sbx node` set `btl_tcp_if_include` unless the environment had an interface list. With `btl_tcp_if_exclude` in a file, Open MPI had both and turned TCP off.
Now the node asks `ompi_info` which files count, reads the names in them, and sets no default for those. With its components `ompi_info` takes 0.23 s, and without them 0.011 s, so it runs without.
Debian's own file sets `pml` and `btl`. Members on loopback still override these two and `btl_tcp_if_include`, since a site's choice of network says nothing of pretended machines.
