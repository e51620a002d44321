# Two fault tests did not deal their faults on a busy machine

## How it showed

At a load of over 60, the test of a slow node saw no second attempt. The check of promises saw a needless error, which a worker of a frozen node had recorded in the middle of that freeze.

Found by a run of all the tests beside other work.

## The cause

A node is slow only if it gets under 16% of a core and its peers get several times as much. The peers lacked that, and the throttle woke late.

The check listed a node's processes once, before it stopped them, so a worker that was forked in between ran on. That is inferred from the error's time, since the record was not kept.

## The fix

The slow node's test gives its nodes and its throttle priority over other processes. The check lists the processes again until it finds no new one. No limit, duration or assertion changed.

## The cost

None.

## The test

`test_only_the_idempotent_tasks_on_a_slow_node_that_may_be_retried_are_started_again`, on two cores beside twelve busy loops, failed 3 of 4 times before and 0 of 6 after. The check's race was not reproduced.
