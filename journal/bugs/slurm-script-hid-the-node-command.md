# The Slurm script hid the command `node`

## How it showed

Under `cluster.sbatch`, a job's bash script that ran Node.js had no output, and succeeded if that was in a pipeline.

Found by an independent tester of operations.

## The cause

The script exports a function called `node` for `srun`, and the user's program inherited it.

## The fix

The function is called `run_node`, and is exported to nothing but the shells that `srun` starts.

## The cost

None.

## The test

`test_one_sbatch_script_runs_a_program_on_a_whole_cluster_and_leaves_nothing`, in `tests/operations/test_deploy.py`.
