# sbx supervise gave all hosts its own rack

Script: `supervise_gives_all_hosts_one_rack`. Found by a model that tested 0.5 (stress).

**How it showed.** Each host set `SBX_RACK` at login. Under `sbx supervise -- mpirun`, both copies of every piece lay in one rack, and the loss of that rack lost a saved checkpoint.

**Cause.** The supervisor told Open MPI to forward every `SBX_` variable but `SBX_MACHINE`. MPICH and `srun` forward the whole environment unasked, that one too.

**Fix.** The supervisor takes both variables out of its launcher's environment, and passes them on with its host's name. A rank on that host takes them back.
Under `srun` the other hosts then have no rack, since their ranks get no login. If only one rack is named, the log says so. A rack of one machine is then ignored, since that machine would get a copy of every piece.

The other forwarded variables describe the job, and not a host. `SBX_STORE` must be forwarded, as `examples/job.sbatch` relies on.

**Test.** `test_each_host_keeps_its_own_rack`.
