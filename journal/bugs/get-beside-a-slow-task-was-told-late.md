# A `get` that also waited for a slow task was told of a loss too late

## How it showed

A node lost large packets. A `get` there waited 15 s for one result's retry, and only then began to read another object, which was out of reach. Its error came after 30.2 s.

Found by the simulator (seed 103048000634).

## The cause

A `get` reads nothing until all its objects are ready, and only a read finds damage or packet loss.

## The fix

The rule: a `get` that has waited for 2 s reads each of its ready objects once, up to 1 MiB and 64 objects in all, and fails if that read does (`owner/reads/get/probes.rs`). The holders verify those pieces,
since no caller will. Without that, the first version passed the seed and still missed damage.

After 20 s, a `get` of any size, and a remote driver's, has the holders verify its other ready objects where they lie, if they are spilled. No bytes move, and
the owner hears of damage as it does from the background checks. Their owner already watches whether the holders answer.

**Still open** are damage that begins after that check, and packet loss on the path of a large object. Only moving or reading the bytes again and again could show them.
Keeping each piece as it becomes ready would too, but every blocked task would then hold its inputs after lending its CPU.

## The cost

Up to 1 MiB of stored objects, and 64 small values, are read twice by a `get` that takes over 2 s. One that takes over 20 s has each holder read its spilled pieces once. Any other pays a look at an empty map.

## The test

`a_get_that_also_waits_for_a_slow_task_is_told_in_time_of_a_loss_that_only_a_read_can_find`, among the staged faults, and the seed. Its twins for a large and a long `get` are in `late_answers.rs`.
