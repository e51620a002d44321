# Each node's workers had a hash seed of their own

## How it showed

A bag's `groupby` split 10 groups into 28. A lost result that was a set of strings could not be computed again, since
the rerun's bytes differed.

Found by the independent review of a92818d.

## The cause

Each zygote drew a random `PYTHONHASHSEED`.

## The fix

A node that is started without a seed gives its zygotes a fixed one. A worker whose seed is not that of its driver's
node fails its tasks with `RuntimeEnvSetupError`.

## The cost

Workers lose Python's defence against keys that are chosen to collide, unless the nodes are started with a secret seed.
A node's description has a new field, which changes the protocol.

## The test

`tests/api/test_runtime_env.py`: `test_a_node_with_another_hash_seed_than_the_jobs_refuses_its_tasks`.
`tests/libraries/test_dask.py`: `test_the_workers_of_all_nodes_hash_alike_and_so_keep_a_bags_groups_whole`.
