# A ref that an ended detached actor had made was called lost only "for now"

## How it showed

A method returned `[put(data)]`, and the actor was killed. Each `get` then took 20 s and told the user to check the network and try again. With patience it would have waited in vain.

Found by the feature's author.

## The cause

The caller's driver inherits the record from the actor's worker. The replicas belong to the keeper's job, and go with it. A node tells only that job's processes of a missing replica, so the heir
went on listing healthy holders.

## The fix

A missed read of an inherited record already asks every node. If all answer and none has any of it, the healthy holders are struck off. A second search then makes the loss final.
The first version searched for ever, because `all_holders` lists a record's home even when that holds nothing.
The bytes still go with the keeper. Keeping them would mean moving replicas between jobs.

## The cost

A lookup in a set that is usually empty, for each replica that is reported during a search.

## The test

`test_a_ref_that_an_ended_actor_has_made_is_lost_for_good` in `tests/faults/test_detached_faults.py`.
