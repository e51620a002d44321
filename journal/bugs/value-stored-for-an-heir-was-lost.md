# A small value was lost after it had been stored for an heir

## How it showed

Storm seed 3005054814 at a92818d gave a final loss of a small result whose worker was alive.

Found by the simulator.

## The cause

The worker dropped the value from its memory as soon as one replica existed, and that replica was then damaged. Keeping the
task as lineage helps only if the task can be run again, and never helps a put.

## The fix

The worker keeps the value until every stripe has two holders. If the only replica is lost, the worker serves the value
again, and stores it again for its heirs.

## The cost

Such values stay in the worker's memory for as long as there is no second node. They count towards its limit, and [are not kept near it](../shuffle-of-puts.md#the-cliff-on-one-node).

## The test

The staged test `a_small_result_that_was_stored_for_an_heir_survives_damage_to_its_only_replica`.
