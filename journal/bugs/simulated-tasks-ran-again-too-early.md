# Simulated tasks ran again before they were given up on

## How it showed

Seeds 205062000420 and 209562000453 failed at 7be861fa, and nobody had traced them. They mean other runs at later commits, so they were replayed at that one.

Found by the simulator.

## The cause

| Seed | What happened | Who was wrong |
|---|---|---|
| 209562000453 | A result was read and freed within 0.2 s. Its reader's result later lost both copies to proved deaths, so both tasks had to run again. | The oracle, which had never seen the first result's replicas, and so missed that they were freed. It has inspected such a result since, and that change alone makes the seed pass. |
| 205062000420 | A push was stored just as its target was given up on, so the owner listed one copy of two. That one's node was killed. | The oracle, which never counted an unlisted copy as given up on. This one's node had been. |

The second trace showed a real hole beside it. The owner asks every node for unlisted copies, but waited only 2 s for the answers. A node that had such a copy and was paused for
a few seconds was passed over, and the task ran again although a copy was neither destroyed nor given up on.

## The fix

A rerun that repeats effects waits for each node that has not answered the search, until that node is given up on (`owner/recovery/search.rs`). It waits only for nodes that were silent
by the time of the loss. Waiting for every silent node would hold up each rerun until its deadline while machines are being replaced.

The oracle now judges an unlisted copy as it does a listed one, once it is the last.

## The cost

If all of a result's holders are proved dead while another node is silent, its rerun starts up to 15 s later, as it would if they had been silent too.

## The test

`a_result_is_not_computed_again_while_a_copy_that_its_owner_has_not_heard_of_is_only_paused`, in the simulator's `staged_faults/repeats.rs`.
