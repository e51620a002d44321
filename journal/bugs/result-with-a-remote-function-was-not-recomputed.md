# A result with a remote function inside was not computed again

## How it showed

A deterministic task returned a function that it had given to `treadle.remote`. When the only copy was destroyed, the result was
lost for good. The same held for an actor class.

Found by an independent tester of the core.

## The cause

Each remote definition has an id that is drawn at random, and the id was in the result. So the rerun had other bytes.

## The fix

In a result the id is made from the result's name. [A class that has been sent before](class-that-was-sent-is-not-recomputed.md)
still has an id of another kind.

## The cost

None. At first each reader drew a new id, which [had workers load the function for every task](returned-function-was-loaded-for-every-task.md).

## The test

`test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history`, with "remote functions and classes".
