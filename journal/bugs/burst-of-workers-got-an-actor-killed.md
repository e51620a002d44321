# A burst of small tasks got an idle actor killed by the kernel

## How it showed

A job submitted 300 tasks with `num_cpus=0.01` to a node with 1 GiB. The node started a worker for each, and the kernel killed an actor.

Found by a black-box test of memory.

## The cause

A node started workers without asking whether it had memory for them, faster than its monitor could end any.

## The fix

Each sample of memory allows as many starts as its headroom has 16 MiB. Beyond those, a node starts one worker in each tick.

## The cost

A node that is short of memory starts four workers a second.

## The test

`tests/fixed_issues/burst_of_small_tasks_gets_an_idle_actor_killed.py`.
