# The process that uses an object verifies its checksum

> [checksum-covers-the-id.md](checksum-covers-the-id.md) later extended what the checksum covers, and
> [scrubbing.md](scrubbing.md) has holders verify their replicas too.

## The problem

Treadle promises that every `get` gives the exact bytes that were saved, or an error. On the way, those bytes cross
shared memory, one or two networks, the stores of several nodes and perhaps a disk. TLS protects only one connection at
a time.

## The options

This entry was written afterwards. Only the last option was built (a431630, a14d60a), and the others have no
measurements.

| Option | Why not |
|---|---|
| Each node verifies what it receives, or reads from disk | Damage in a node's memory afterwards would go unseen, and every hop would pay for a pass over the bytes. |
| One checksum for all of a task's results | A reducer reads one piece in 2,000, and could not verify that piece alone. |
| The reader verifies, and remembers what has passed | A replica that went bad between two tasks would reach the second task. |
| **The writer sums each object, and the reader verifies it at every use** | Chosen. It is the end-to-end argument. |

## The choice

Each object has a header of 16 bytes with a 64-bit XXH3 checksum. The process that serialises the value writes the
checksum, and the process that deserialises it checks it. A large value is summed in blocks of 4 MiB, so that several
threads can share the work. When a check fails, the read is repeated with the holders verifying their replicas, so the
damaged replica is dropped and the other is used. The checksum guards against accidents, and not against attackers.

A worker copies each input as it sums it, so the bytes pass through the CPU cache once. In single trials, the
[main job](main-job.md) gave the right answer after a bit was flipped in a node's memory, and after one was flipped on
disk ([runs/faults.md](runs/faults.md)).

The cost shows when many tasks take one large input, however little of it they read. 1,000 tasks that each looked at one
item of a 64 MiB array took 12.5 core-seconds. Checksums are also most of the 24 s that 50,000 readers of one 32 MiB
object take. An actor that keeps the array pays once.

Damage is found only when a replica is read or repaired. When this entry was written, nothing scrubbed replicas in the
background.

## Wrong guesses

- We thought that only readers needed to verify. But a repair passed on a spilled replica unchecked (fixed in 93d3550),
  and a repaired replica could be damaged on its way just before its source was stopped (fixed in 87bd4b8).
- We thought that a correct checksum meant the correct object. An intact object in another's place passed.

## Measuring it again

```sh
python bench/storms/fan_out.py    # 50,000 readers of one object
python bench/faults.py '*flip*'   # as root
```
