# An actor runs under a lease from its owner

## The problem

An actor with `max_restarts` is started again elsewhere when its node is given up on. But that node may only be paused
or partitioned, and the old instance may still be taking calls from callers on its side. Two instances would then change
two copies of the state. There is [no head node](no-head-node.md) to fence the old instance.

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| Restart only on proof of death | A vanished machine gives no proof, so its actors would never be restarted. |
| Only ignore replies from an old instance | Its calls would still run, with their side effects. |
| Send every call through the owner | Each call would take another hop, and the owner would be a bottleneck. |
| A node that has been given up on exits, as in Ray | It would lose the state of every actor, even of those that were not restarted. |
| **A lease, and an epoch on each instance** | Chosen. |

## The choice

An actor's node asks the actor's owner for a new lease every 2 s. One lease covers all of that owner's actors on the
node. The lease is checked before each call starts.

- **A lease lasts 13 s.** That outlasts a harmless pause of 10 s that begins just before a renewal. It also ends before
  the owner gives up on the node at 15 s, with 1 s to spare for clocks that run at different rates.
- **A lease runs from when it was requested,** so however late the grant arrives, it ends before the owner thinks that
  it does.
- **Its clock counts pauses** (`CLOCK_BOOTTIME`), unlike the failure detector's. A node that wakes from a long pause
  finds its lease over.
- An owner grants nothing to a node that it suspects, and restarts an actor only after the last lease has run out.

An actor whose lease has run out is not killed. If it was not restarted, it keeps its state, and carries on when the
lease is renewed. The price is that an actor starts no calls while its owner has been silent for longer than a lease,
even for callers that can reach it.

In [the simulator](simulator.md), a planted bug that ran calls without a lease gave two live instances in 1 of 2,000
seeds.

## Wrong guesses

- Calls with unlimited retries failed 4 s after their actor's node was killed, because the restart was still waiting for
  the lease to run out. The black-box check saw 70 such calls. Since ffccd9c they wait.
- `kill(no_restart=False)` started the new instance while the old one was still taking calls. Since 6c318ee it waits for
  the old one to stop.

## Measuring it again

```sh
pytest -k test_calls_that_may_be_retried_wait_for_a_restart_that_waits_for_a_lease
make check-promises    # as root; its rule one_instance checks this
```
