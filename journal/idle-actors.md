# The idle actors of a user who is over their share lend their CPUs

## The problem

[Shares](user-shares.md) decide who gets the next free CPU, and an actor never frees one. One open notebook with eight idle actors on eight
CPUs left a second user with the four extra slots, and a third with nothing.

## The options

Only the last was built.

| Rule | Why it lost |
|---|---|
| Kill idle actors after a time | Their state has no copy. |
| A cap for each user | It idles a cluster that has one user. |
| Every idle actor lends, to anybody | A program counts on `num_cpus` to limit its own pool, as on Ray. |
| Lend only the excess over the share | Eight idle actors would leave a second user's pool half started for ever. |
| **All of a user's idle actors lend, to other users, while that user is over an equal share of the node** | |

## The choice

The code is in `node/executor/scheduler/idle_actors.rs`. Each node decides by itself at its tick, so a call costs nothing more. An actor is idle after half a second,
since a third user must wait for the second's new actors to count as idle too.

The lent CPUs still count against their user, so that user's other jobs cannot take them.

Beside a first user's eight idle actors on eight CPUs, a second user's eight and a third's four were started together. These are the seconds until all had answered, in two runs each on a busy machine.

| Nodes | The eight | The four |
|---|---|---|
| One of eight CPUs | 0.9, 1.0 | 0.2, 0.2 |
| Four of two | 1.5, 1.5 | 0.7, 0.7 |
| Eight of one | 0.1, 0.7 | 0.1, 0.1 |

**The price.** When all the pools are called at once, the node runs more actors than it has CPUs, and the kernel divides them. An actor that computes in a thread of its own looks idle.

## Measuring it again

```sh
pytest tests/scheduling/test_idle_actors.py
```
