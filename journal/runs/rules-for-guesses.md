# The runs after guesses gave way to rules

Each rule was tried by a tester who had not written it. Their finds are fixed, or are in the README's known issues.

## What the rules cost

b26e5de2 against 4f85c0cc, as release builds on 32 idle cores, in three alternating runs with no warm-up. Every shuffle was right.

| | b26e5de2 | 4f85c0cc |
|---|---|---|
| The main job, embedded, in seconds | 5.17, 2.23, 2.20 | 2.39, 2.05, 2.27 |
| The same on 32 nodes | 4.94, 3.37, 3.34 | 3.28, 3.02, 3.37 |
| Tasks from one driver, in thousands a second | 198, 227, 221 | 222, 239, 223 |
| Tasks' round trips a second | 3,391, 4,821, 4,393 | 5,279, 4,665, 3,611 |
| Actors' round trips a second | 5,076, 6,497, 5,377 | 5,804, 5,135, 3,461 |
| Hops of a chain a second | 6,584, 6,694, 7,205 | 6,666, 5,273, 4,366 |
| Small puts, in thousands a second | 255, 367, 380 | 315, 331, 310 |

The last two rows may be regressions, of 21% and 14%. They are not traced. The other cases of `bench/micro.py` were within 10%.

The main job was also right on 1, 32 and 70 nodes at 23298016, and on 32 and 70 with a node killed during the maps.

## Records under faults

These ran at about d10285e3, on a crowded machine. None showed wrong bytes, or a final loss that the promises do not allow.

| Run | Violations |
|---|---|
| `python -m check run` | 5. Three were a slow answer after a drain's deadline, fixed in 01b7f81d. One was a documented `ResumeError` after a full disk. One was not printed. |
| A black-box audit with zones | None |
| The same with all faults | 5: two `AmbiguousPutError`s, and three transient errors of slow reruns under packet loss |
| The same with full disks | 178, against 367 in a shorter run of b26e5de2. Twenty were transient errors after the fault's end, traced below. |

The twenty came from disks that stayed full. The audit fills them with two further jobs, and then killed every process on those jobs' machine,
their drivers included, just before they would have exited. No node saw them die, so their objects were [kept, as for any silent driver](../silence-never-kills.md).
The audit took the fault to be over, while the reruns of lost results had little room and were slow, which allows a transient error.
Both runs ended with over 200 parts left over. An audit of that one episode gave such errors again, and left 210 parts.
In a directed run, 60 of 60 parts stayed when a driver was killed with its node, and none when it exited while that node was frozen, cut off or dead.
Why the run of b26e5de2 had the leftovers without such errors was not traced.

They did not cover heartbeats, storms, over 64 nodes, damaged or stalled disks, memory or clocks.

## What only the whole suite found

Each part had passed its own tests. Together they kept a drained worker for a paused driver, opened a link for each pair of partners that a join had moved,
made a vanished folder again, and exceeded the limits on a task's calls and on the wheel's size.
