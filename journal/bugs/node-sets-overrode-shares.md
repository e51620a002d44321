# Node sets overrode shares and priorities

## How it showed

Of five users with equal work, the one with `SPREAD` tasks got half of the CPUs. On five nodes, a job of priority 3 got fewer CPUs than its user's job of priority 1.
Found by a black-box test of shares.

## The cause

`SPREAD` tasks kept to no set, so they took half of each other job's nodes. A set has at least two whole nodes, and sets that overlap do so without regard to priority.

## The fix

`SPREAD` tasks keep to their job's set. A cluster of up to 64 nodes has no sets while one user's jobs differ in priority, and the sets would overlap or one would be off by over an eighth.
Each node then divides its own CPUs exactly.

**Still open:** tasks that name a node, a label or a custom resource keep to no set, and a larger cluster keeps its sets, since each node would otherwise start workers for every job.

## The cost

While jobs compete, `SPREAD` covers fewer nodes. Without sets, each node starts workers for more jobs.

## The test

`spread_tasks_keep_to_their_jobs_node_set` and `jobs_get_no_sets_on_a_cluster_whose_nodes_are_too_few_for_their_priorities`. The two scripts that showed it on real processes are in `tests/fixed_issues/promise`.
