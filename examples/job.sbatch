#!/usr/bin/env bash
# A run that outlasts failures and the wall-time limit: sbatch job.sbatch RUN.toml OUT [OPTION]...
# OUT is on a shared file system. Submitting the same line again resumes the run.
# Slurm requeues it if a node is lost. With --no-kill it would keep too few nodes for srun.
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=16
#SBATCH --time=12:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
set -euo pipefail
run_file=$1 out=$2

# Checkpoints go to each node's own disk, and are copied to the archive for a job on other nodes.
export SBX_STORE=${LOCAL_DISK:-/var/tmp}/sbx-$USER/$(realpath -m "$out" | md5sum | cut -c1-16)

sbx supervise -- srun --export=ALL --mpi=pmix --kill-on-bad-exit \
  sbx-wave "$run_file" --out "$out" --set "archive=$(realpath -m "$out")/archive" "${@:3}" &
supervisor=$!

# Five minutes before the limit, the run is asked to save and stop. It then exits 75.
trap 'kill -USR1 $supervisor' USR1
# Each signal interrupts the wait.
while kill -0 $supervisor 2>/dev/null; do wait $supervisor || true; done
status=0
wait $supervisor || status=$?

# One task of a job array has the array's own id, which would stand for all its tasks.
job=$SLURM_JOB_ID
[[ -z ${SLURM_ARRAY_JOB_ID:-} ]] || job=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID

# Slurm takes minutes to miss a dead node, and may give it to the job till then. So any code that is
# not final requeues the job, five times in a row at most.
failures=$out/.failures-of-job-$SLURM_JOB_ID
case $status in
  0 | 64 | 65 | 66 | 130) rm -f "$failures" ;;
  75) rm -f "$failures"; scontrol requeue "$job" ;;
  *) mkdir -p "$out" && echo $status >>"$failures" && (($(wc -l <"$failures") <= 5)) &&
       scontrol requeue "$job" ;;
esac || true
exit $status
