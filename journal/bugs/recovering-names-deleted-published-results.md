# Recovering the names deleted whole published results

## How it showed

On eleven nodes, the five voters were killed. Six published tables were still whole on the other nodes. `treadle recover-names` said "Entries
recovered: 0", and 45 s later the nodes had deleted all six. A voter's old copy would have done the same to every later version.

Found by a tester, from its author's list of limits.

## The cause

A node deletes a version that the registry does not list, and only the registry knew where a version's root was.

## The fix

A publisher tells every node what the registry has made current, and that travels with the pins. A node also learns it at its next review: without that, the
simulator's test failed, since its publisher dies before the message leaves. `recover-names` already asks every node, and now gives each
name the latest version that any node keeps. The registry's own write numbers order those, since a version's number starts again when its name is
removed. The command names each version that is still deleted: one that loses its name in a merge, or that no node knows to be complete.

Two other ways were not built. Refusing to recover would have left an operator no choice but to destroy the tables. Sending the record with the first pin
would have saved a message, but could have made an unfinished version current.

## The cost

One more message to each node for a publish, and the version's record in each push of a published replica. A node that had missed an
`unpublish` brings that name back, perhaps without all its objects.

## The test

`test_published_results_are_recovered_from_their_holders_when_every_voter_is_lost`, and the simulator's
`a_version_outlives_its_workers_job_every_node_and_all_memory_of_them`.
