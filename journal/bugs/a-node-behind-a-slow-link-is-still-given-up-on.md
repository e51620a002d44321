# A node behind a very slow link is still given up on, very rarely

## How it showed

The test of [the earlier fix](a-node-behind-a-slow-link-was-given-up-on.md) failed once at 83023e25 with `NodeDiedError`, on a machine that was not overloaded.

Found by a run of the CI.

## The cause

It is not known. The nodes' logs were not kept. Neither the failure detector nor the links between nodes had changed since dbb4a843.

## The fix

None. To find the cause, the test was run 16 more times, and its workload 180 times with the logs kept, 90 at once. None failed. The test is unchanged.

## The cost

None.

## The test

`test_a_node_whose_link_is_very_slow_and_full_is_not_given_up_on` can still fail. `tests/known_issues/promise/node_behind_a_very_slow_link_is_given_up_on.py`
has the same workload, and is marked as expected to fail, but has not done so yet.
