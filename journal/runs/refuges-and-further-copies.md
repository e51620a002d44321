# The check of refuges and further copies

A tester who had written neither [refuges](../quarantine.md) nor [further copies](../further-copies.md) ran these on real processes, on twelve cores.
The machine's load was between 150 and 600, so **no time here is a measure of speed.** "Before" is a build of 1aa9a59e, and "after" also tells every holder of a further copy.

## Records under faults

No record showed wrong bytes, a ready object that became pending, or a final loss that the promises do not allow.

| Run | Build | Faults | Requests | Violations |
|---|---|---|---|---|
| A black-box audit | Before | A kill, three partitions, two drains, a restart with no disk | 37,894 | None |
| The same | Before | Two of full disks, each with a pause, of which one in each pair was short | 22,096 | None |
| The same | Before | Two of full disks, each with a pause, all for over 35 s | 26,652 | 42, below |
| The same | After | Two machines off, killed workers, a pause | 24,133 | None |
| `python -m check run` | After | Two machines killed, full disks, a frozen driver, a forgotten machine, lost packets | 28,441 | None |
| With `--only kill-two-later` | Before | Two machines killed, twice | 28,880 | 2, below |
| The same | After | Two machines killed | 25,911 | None |
| The same | After | Two machines killed | 24,293 | 2, below |

Only the last run surely had results whose further copy was due, since the calm before the fault was then made longer. All 22 were read afterwards.

**Three of those four violations** were waits of 35 to 54 s for a job's first tasks, which began long before the fault. That job had the lowest priority, and ran beside the flood.
The fourth was a restarted node that was not listed as alive within a minute. The known issues have both for machines that are short of CPU. They were not repeated on an idle one.

**The long waits on full disks.** [An earlier audit](rules-for-guesses.md) had 65 waits of over 30 s, whose record was not kept. This one had 12 under the same faults, and asked `why` during each.
None was for a saved object. Each waited for a task that had not finished, and that was "on its way to a worker, or having its result saved". All 12 got their values, most of them as the disks emptied.
Nothing had been lost, so promise 4 does not apply. But several stayed in that state for over 24 s, where the manual gives a result 15 s to find room. That is not traced, and is a known issue.

Another 25 were answers that came over 10 s after the faults' end. The three that were looked at were for tasks, and took 11 s.
The last five followed from an `OutOfDiskError`: a read of that saved error, a call that was skipped for it, and a generator that ran on once its reader had given up.

The records did not cover heartbeats, storms, damaged or stalled disks, memory, clocks, zones or more than seven nodes.

## The main job

`bench/shuffle.py` ran at its full size, with each node in a network namespace of its own. Every answer was right.

| Nodes | Build | Fault | Seconds | The floor | Pushed, of 8,192 MB |
|---|---|---|---|---|---|
| 1 | Before | | 42.2 | 15.7 | 0 |
| 32 | Before | | 24.3 | 12.9 | 8,285 |
| 32 | Before | A machine lost its power, with three quarters of its share stored | 31.1 | 8.1 | 8,576 |
| 70 | Before | | 30.7, 17.2 | 12.1, 7.9 | 8,287, 8,288 |
| 70 | After | The same, with half of its share stored | 26.2 | 4.3 | 8,423 |

So it makes no third copies.

## Directed attempts

| Attempt | Result |
|---|---|
| Three to five retries or restarted actors take their machines at one moment, while puts and results that cannot be computed again are still being saved | Nothing was lost, in 4 runs. |
| The same, but they are subtasks whose parents were lost with them | Lost in 3 of 3 runs, if they did not fit on their parents' nodes. It is a known issue. |
| A result's creator is killed, then two of its three holders, and after the repair two more | The further copy did not come back for two of the three possible survivors. |
| Third copies on disks that fill | Nothing failed, but the job stalled. It is a known issue. |
