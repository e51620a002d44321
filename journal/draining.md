# A draining node copies its own replicas away

> [scrubbing.md](scrubbing.md) later made a draining node wait for the remaining replicas to be verified too.

## The problem

At 2f282e7 only an object's owner could order a replica to be moved, so a drain waited for a paused driver for ever.
Each drain also cost the tasks that it ended a retry. These are single runs on five nodes, on one 32-core machine with a
load of 100 to 600.

| Trial | 2f282e7 | 7462eef |
|---|---|---|
| Pause the driver; drain two nodes | the first had not ended after 25 s | both done in 1.1 s, none lost |
| Drain the four nodes that a 35 s task moves to | `NodeDiedError` | the right answer, from the fifth attempt |

## The options

Only the last option was built (7462eef), apart from the old code.

| Who makes the new replica | Result |
|---|---|
| The owner orders it (2f282e7) | The drain hangs while the owner is paused. |
| The other holder, as in [an ordinary repair](repair-by-holders.md) | The draining node has to know when the copying is done, and the other holder may have dropped a stripe that was freed. |
| **The draining node** | Chosen. |

## The choice

The draining node makes the copies. The other holder of a stripe takes over after 15 s without progress, since a bad
disk is a common reason to drain a node. The draining node exchanges membership entries with each other holder before it
counts on that holder. Otherwise, two nodes that were drained together could each leave in the belief that the other was
staying.

A draining node marks its incarnation number, so an owner that learns only of the node's death still charges its tasks
no retry. A restart that a drain causes does count against an actor's `max_restarts`, because it resets the actor's
state.

## Wrong guesses

The first version waited, up to the drain's timeout, for every result to be acknowledged. Under load a driver was paused
in the quarter of a second between receiving a result and acknowledging it, and the drain waited for nothing. It now
waits only until that owner is given up on, and then prints a warning (3bb8838).

## Measuring it again

```sh
sudo python bench/repair.py drain chase
```
