#!/usr/bin/env bash
# One node of a cluster that grows and shrinks. `treadle scale` submits this script once for each machine:
#
#   treadle scale --max 30 --cpus 2 --key-file cluster.key --slurm scaled-node.sbatch
#
# Set the size of a node below, and add your partition and account. `treadle` must be on PATH on every machine, and
# each must be able to read the key file.
#
#SBATCH --nodes=1
#SBATCH --cpus-per-task=2
#SBATCH --mem-per-cpu=4G
#SBATCH --output=%x.log
# Slurm gives this much notice before the job's time limit, and the node has left by then.
#SBATCH --signal=B:TERM@120
exec treadle node --join "$TREADLE_JOIN" --listen 0.0.0.0 --cpus "$SLURM_CPUS_ON_NODE" --drain-deadline 120
