# A job's `CUDA_VISIBLE_DEVICES` gave a GPU two holders

## How it showed

With `CUDA_VISIBLE_DEVICES=1` in a job's `env_vars`, two tasks or actors that each held a whole GPU both ran on GPU 1.

Found by black-box tests of tasks and of actors.

## The cause

A worker read its node's list of GPUs after the job's variables had replaced it, and used the bare index for a GPU beyond
that list.

## The fix

The list is read as the worker starts, and a GPU beyond it gets a number that is not in it.

## The cost

A job cannot choose which of a node's GPUs it is given.

## The test

`test_a_jobs_list_of_gpus_gives_no_gpu_two_holders` in `tests/api/test_surroundings.py`.
