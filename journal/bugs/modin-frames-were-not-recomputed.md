# Modin's frames were not computed again on another machine

## How it showed

Both nodes that held `read_parquet(file) + 1` were killed and restarted. The frame gave a final `ObjectLostError`,
although two other machines could have made it.

Found by an independent tester of the clients.

## The cause

Each of Modin's tasks returns its machine's address beside its partition. One digest covers all of a task's results, so
a rerun elsewhere was rejected.

## The fix

`install_as_ray` has those tasks return an empty address. A partition that is asked for its address submits a task that
reads it, and gives the address of that task's node.

## The cost

`unwrap_partitions(get_ip=True)` runs one more task for each partition. If the partition's holders are busy, the address
can be that of another node.

## The test

`check/libraries/test_modin_reruns.py`, and `test_modins_tasks_return_no_address_and_a_partition_still_tells_one` in
`tests/libraries/test_as_ray.py`.
