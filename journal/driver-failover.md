# A driver tries one node of each machine in turn

## The problem

A driver is connected to one node, and must move when that node fails. At 2f282e7 it tried four nodes, those of its own
node's machine first. So with five nodes on a machine that had lost power, it never moved. It also stayed with a node
that answered it but could reach nobody else.

## The options

Only the last option was built (157e95c), apart from the old code. No times were compared.

| Option | Result |
|---|---|
| Try four nodes, and stay with any that answers (2f282e7) | The driver is stranded in both cases above. |
| Move whenever all other nodes look silent | The driver could move for ever between nodes that are all partitioned from each other, and each move would restart the clocks behind the promise of 30 s. |
| **Try each machine in turn, and remember which machines were no better** | Chosen. |

## The choice

A driver is offered one node of each machine in turn, and always the address that was given to `init`. A node tells its
drivers to leave if it is partitioned off with a minority of the cluster, or if
[its transfers keep failing](transfer-progress.md). The driver remembers which machines have said so. Otherwise it would
circle among nodes that are all partitioned from each other.

## Wrong guesses

We guessed that moving was enough. The new node had no opinion yet of the old node's neighbours, so the driver at once
sent a task to one of them, and a task with no retries failed. The whole machine that a driver has left is now suspect
until it is heard from.

## Measuring it again

```sh
pytest -k test_driver_failover    # as root
```
