# Log: the black-box checks at db45d5c2

These runs were made once, all at the same time, with new seeds, by someone who wrote none of the fixes. They were judged
against [the fixed list of promises](promises.md). The load reached 330 on 32 cores, and the audit measured no starvation
of its own. **They were not clean**, but none had a wrong value, a damaged file, a call out of order or a final loss that
the promises do not allow.

| Checker | Seed | Seconds | Faults | Requests | Findings |
|---|---|---|---|---|---|
| The check, with its whole schedule | 1831 to 1833 | 540 each | 75 | 445,063 | 2 violations, both B, in 1833. |
| The check, with faults of disks, clocks and power | 1834 | 520 | 17 | 132,030 | 1 violation, C. |
| The check, on two machines | 1837 | 520 | 19 | 59,268 | 20 violations, all during A. |
| The audit | 1841 and 1842 | 540 each | 40 | 290,553 | E once. |
| A copy of the audit that lists what is left, with more overlaps | 1843 to 1847 | 100 to 260 | 49 | 213,276 | E once. |

| | Promise | What happened |
|---|---|---|
| A | B8, D5 | [A remote driver's reads stalled for 75 s](../bugs/remote-reads-stall-after-packet-loss.md) after packet loss had ended. The count includes waits for tasks and calls in the same two minutes, one of them by another driver. |
| B | B10, D24 | [Two starting actors were restarted](../bugs/starting-actor-is-restarted-without-tcp.md) by a driver whose machine had lost TCP. |
| C | D38 | A drain did not end, after a power cut had taken a driver. That was a known issue at this commit. |
| D | D75 | A directed run, and not the checkers, showed that [a vanished node's objects linger](../bugs/objects-of-a-vanished-node-linger.md). |
| E | None | The audit does not know `GeneratorDivergedError`. Both errors came over 15 s into a partition or packet loss. |

## What is left after every ref is dropped

All seven audits had empty stores within 90 s, so the one earlier case did not recur, and its cause is still not proved.
Two of them had 4 and 5 copies left after 25 s, which went within another 15 s. No task was running, and a census of the
drivers and workers found only the three actors that the drivers keep. So nothing held those copies: they were orphans.

In directed runs with a partition, only objects that workers had made and returned stayed behind, for up to 26 s. A node
reports an orphan less often as it ages (`replica_reports.rs`), and only every 128 s once it is 264 s old. That could
explain the earlier case, but objects of about that age went within 14 s in four runs. D does not explain it, since the
audit starts every dead node again.

## A review of the oracle's changes from d5756aa3 to db45d5c2

This review was by reading. Four rules excuse more than the promises allow.

| Rule | What it excuses that it should not |
|---|---|
| `cannot_run_yet` | Any function task's hang while one of two machines has a stalled disk, whether or not its job has results that wait for a commit. |
| `check_was_told_in_time` | It starts the 30 s again when a driver moves away from a replica, although they run from the fault. |
| `died_with_a_cancelled_task` | What later tasks made on the same worker, a cancellation that came after the run, and a worker that then left by a drain or a retirement. |
| `may_have_lacked_room` | It is narrower than before, but holds for the whole run, and so for results made after the disks had room again. It also holds if any node was isolated while any one disk was full. |

`has_lent_an_actor` now also counts a handle that was ever stored in a value. It excuses no loss, and the search for leaks
still applies. The wider use of "no second node" is exception (b). The other changes are as strict, or stricter.

f1051504 then narrowed the first three rules and the case of an isolated node, and was reviewed too. The rule for full
disks still holds for a whole run, and so excuses `full_disks_make_results_unrecoverable` and more.
