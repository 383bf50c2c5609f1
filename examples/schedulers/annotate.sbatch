#!/bin/bash
# Joins two tables within one allocation, so that a worker's replacement does not wait in the queue.
#
#     lockstep gen --out data --variants 1000000 --samples 100000
#     sbatch annotate.sbatch
#
# The nodes must see the lockstep command and these directories at the same paths. A job that is requeued resumes.
#SBATCH --ntasks=4 --cpus-per-task=2 --mem-per-cpu=4G --time=60 --requeue

lockstep join --left data/variants --right data/samples --on sample_id --out annotated \
	--workers "$SLURM_NTASKS" --memory 7GiB --lifetime 1h \
	--launcher "srun --exact --nodes=1 --ntasks=1 --cpus-per-task=$SLURM_CPUS_PER_TASK"
