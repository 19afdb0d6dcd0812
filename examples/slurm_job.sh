#!/bin/sh
# A Slurm array job in which each task runs one trial, unless another job holds its claim or has finished it.
# Usage: sbatch --array=0-8 slurm_job.sh STORY COMMAND...
# docs/user/slurm.md explains it.
#SBATCH --requeue
set -eu
story=$1
shift
trial="trial-$SLURM_ARRAY_TASK_ID"
export STORYLOG_SPOOL_DIRECTORY="${STORYLOG_SPOOL_DIRECTORY:-/var/tmp/storylog-spool-$SLURM_JOB_USER}"
exec storylog run "$story" "$trial" --run-id "$trial" --lease 30s --timeout 5m -- "$@"
