# Large payloads have their own connection and thread

## The problem

While the [main job](main-job.md) ran on 32 nodes, other analysts' small tasks (`bench/neighbours.py`) had a p99 of
243 ms, against a limit of 250 ms. A node with one CPU had one thread. At each node that a small message crossed, it
waited three times for that thread to serve every busy connection. This is head-of-line blocking.

## The options

Commit 298da36 has the options behind switches. These are single runs on a quiet 32-core machine, and their answers were
not checked.

| | p50, ms | p99, ms |
|---|---|---|
| One thread; a short task no longer waits 10 ms for an extra worker | 25.6 | 139 |
| **Payloads from 32 KiB on their own connection and thread** | 11.7 | 78 |
| The same, with all nodes in one session, so that the kernel treats them as one group | 9.4 | 79 |
| The same, asking the kernel for short time slices | 9.0 | 74 |

## The choice

Payloads of 32 KiB or more have their own connection and their own thread. The extra thread costs the shuffle nothing
that we can measure: it took 3.5 to 3.9 s before, and 3.4 to 4.0 s after. We dropped the last two options.

## Wrong guesses

- We expected the kernel's scheduler to be the cause. The cause was our own queue.
- On 40 real machines, we guessed that a separate connection would be enough. Moving stripes to it, and nothing else,
  took the small tasks' p99 from 456 ms to 545 ms. With that connection's own thread, and the other changes that were
  made beside it, the p99 was 287 ms. [warm-worker-affinity.md](warm-worker-affinity.md) has the rest of the cause.

## Measuring it again

```sh
python bench/main_job.py neighbours
```
