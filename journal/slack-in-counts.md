# What varied in the counts of system calls

## The problem

Two cases of `tests/scale/test_counts.py` passed narrowly, and by less on a busy machine. `strace`, grouped by call and file, showed three kinds that go by the clock
but are counted for the pieces. These are of a run's 12,600 calls for `bytes`, and 17,000 for `spilled`.

| Calls | Count | Now |
|---|---|---|
| A process read its alarm whenever its link's thread woke. | 370 to 700, besides those that failed | The alarm is watched for edges, and compared with the clock. |
| A sample of memory listed the children of each of the daemon's threads, to find the zygotes. It runs on the threads that spill, whose calls all count. | 700 to 900 | It reads each worker's parent. |
| Each spilled file looked at the free memory and every control group. | About 900 | Small files share a look for a second, up to a 32nd of the room that it found. |

## The numbers

System calls for each piece, with the `quick` profile on two cores, the versions in turn. The three changes were measured only together, but `bytes` has only the first.

| Case | Limit | Before | Now | Before, beside four busy loops | Now, beside them |
|---|---|---|---|---|---|
| `bytes` | 0.33 | 0.317, 0.316, 0.312 | 0.295, 0.300, 0.296 | 0.320, 0.328 | 0.286, 0.300 |
| `spilled` | 0.49 | 0.423, 0.411, 0.407 | 0.355, 0.355, 0.352 | 0.463, 0.468 | 0.411, 0.391 |

## What is left

A read of a process's link is a peek and then a read, so that a shortage of descriptors loses none. The second call is 0.07 for each piece, and 4 of a small task's.
A sender could publish in the arena how far its stream has no descriptors. That was not built.

A thread of its own for the sampler would have lowered the count and saved no call, so that was not built either.

## Measuring it again

```sh
python bench/counts.py bytes spilled
```
