# A dead process costs one bit, and dead drivers are never forgotten

## The problem

In [an hour's soak](runs/soaks.md), nodes gained about 1 MiB in half an hour. So we ran the soak for nine minutes with a
kill every 2 s in place of every 20 s, on a build that counted its live bytes and wrote out the size of each part of a
node every minute. Three tables grew. The largest held the tombstones, which are the ids of dead processes, whose late
messages must be ignored.

## The options

Only one remedy was built for each table (b55837b).

| Table | Growth in eight minutes | Remedy |
|---|---|---|
| Tombstones, at 25 bytes for each slot of a hash table. A node forgot them only after an hour, which is when the long soak ended. | 3,042 to 3,410 ids | A bitset with 64 ids in each slot. Then 1,696 to 2,093 ids took 61 to 66 slots. |
| The peers that a long-lived driver had dealt with. Dead nodes, and the workers that died with them, stayed for as long as the driver did. | 125 entries, in a cluster of four nodes | Dead entries are dropped every minute. |
| Dead nodes in the membership list | About 500 bytes each | None. They expire after an hour. |

## The choice

We kept both remedies. From the second quarter of the run to the last, the three nodes' least live heap rose by 76, 132
and 232 KiB before, and by 26, 9 and 110 KiB after. These are single runs on an overloaded machine, and the second
finished 1,449 jobs to the first's 2,668. At the pace of the ordinary soak, an hour's tombstones would have filled about
0.8 MiB, so they may not explain all that the long soak saw.

An owner forgets no tombstone. It cannot tell a worker that exited from one that was silent for an hour, and forgetting
the second would bring it back to life. It keeps at most one slot for every 64 workers that a node starts, and none once
that node is dead.

## Wrong guesses

We thought that any tombstone could be forgotten after an hour. But a driver that had slept for over an hour after its
job was ended was then accepted again, with channels that the node no longer had. It should have been told that its job
was over. Drivers' tombstones are now kept for good, as nodes' are.

## Measuring it again

```sh
make soak
cargo test --profile checked -p treadle-sim --test tombstone_expiry
```
