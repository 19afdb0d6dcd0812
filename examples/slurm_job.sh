#!/bin/sh
# A Slurm array job in which each task runs one trial at most once at a time, and until it has succeeded.
# Usage: sbatch --array=0-8 slurm_job.sh STORY COMMAND...
# docs/user/slurm.md explains it.
#SBATCH --requeue
set -eu
story=$1
shift
trial="trial-$SLURM_ARRAY_TASK_ID"
export STORYLOG_SPOOL_DIRECTORY="${STORYLOG_SPOOL_DIRECTORY:-/var/tmp/storylog-spool-$SLURM_JOB_USER}"
exec storylog run "$story" "$trial" --run-id "$trial" --lease 30s --timeout 5m -- "$@"
