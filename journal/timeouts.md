# The timeouts: 2 s, 15 s, 20 s and an hour

## The problem

Two requirements pull against each other. A pause or a partition of up to 10 s must cause no error. And every waiter
must have its bytes or an error within 30 s of a fault. Meanwhile a job of a few seconds should not stand still for a
node that may be dead.

For comparison, we worked out from Ray's defaults that it declares a node dead after about 15 s if connections are
refused, and after about 50 to 65 s if packets vanish. Dask's default is 5 minutes.

## The options

This entry was written afterwards. The values were derived from the requirements, and no others were measured.

| Option | Result |
|---|---|
| One timeout, after which a node is dead | It must be over 10 s, so every silent failure would stall a job for that long. Not built. |
| An adaptive timeout, such as phi-accrual | The promise is a hard bound. Our false alarms also come from an observer that is starved of CPU, which phi-accrual does not address. Not built. |
| Two thresholds, and then 18 s for failing reads and 22 s for a rerun (a431630 to 2f282e7) | Each clock began when its cause was detected. On real processes a waiter was told after 30.3 s. |
| **Two thresholds, and [one deadline](one-deadline.md)** (25d7715) | Chosen. |

## The choice

Each step does only as much harm as its evidence justifies.

| Silence | What happens | Why this value |
|---|---|---|
| 2 s | The peer is *suspect*. It gets no new work, its tasks start elsewhere too, and other replicas are read. | That is four heartbeats. A false suspicion costs only duplicate work. If many peers are late at once, the observer waits longer, up to 8 s. |
| 15 s | The peer is *given up on*. Waiters that nothing else can help get an error. Nothing is deleted. | A pause of 10 s may begin 2 s after the last probe, and the next probe's reply must still arrive in time. |
| 20 s | Every remaining waiter is told, even if a rerun is under way. | A read that began just before then may take 8 s to fail, and the sum must stay under 30 s. |
| An hour | A silent driver's job ends, and a silent node leaves the membership list. | Deleting cannot be undone: see [silence-never-kills.md](silence-never-kills.md). |

Silence is counted on a clock that stops while the observer is paused, so a node that wakes from a pause accuses nobody.
All the durations are in one file of the core, where compile-time assertions check their sums against the promises.

In single trials on 32 nodes, a frozen or partitioned node added 1.7 to 2.4 s to the [main job](main-job.md), which is
the time to suspect it. A killed node on the same machine added at most 0.2 s, because its death is proved at once.
[runs/faults.md](runs/faults.md) has the trials.

## Wrong guesses

We first kept each duration beside the code that used it, and nothing checked their sums. Heartbeats could add 6 s to
the 15 s, and the 22 s for a rerun were counted from a suspicion that could itself take 8 s. Reading the code gave a
worst case of 32 s. 3671f10 and f1f8b17 gathered the durations and added the assertions.

## Measuring it again

```sh
python bench/faults.py    # as root; about half an hour
```
