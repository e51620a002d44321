# A job that only named a namespace waited for the registry

## How it showed

With two of three nodes frozen, every `get_actor` miss after `init(namespace=...)` took 20.1 s, and `list_named_actors` raised `RegistryError`. The job shared nothing, and the cluster
need never have had a shared name. Both calls had been answered by the driver alone in 0.1.0.

Found by the feature's author, and measured by a tester.

## The cause

Such a job may be looking for a detached actor, so it has to ask. Every call on the registry waited out its whole time.

## The fix

The job first asks its own node whether gossip shows a majority. If it does not, and the job has used nothing detached, a miss raises `NameLookupError` at once, which is a `ValueError`,
and the list has the job's own names, with a warning. A plain miss whenever the node knows of no registry was rejected, since a node that was cut off during the founding would give a stale answer.

## The cost

One more round trip to the job's own node. A call in the 15 s before silent nodes are listed as such still waits, for up to 20 s.

## The test

`test_a_job_that_shares_nothing_asks_nothing_of_a_registry_that_is_known_to_have_no_majority` in `tests/faults/test_detached_faults.py`.
