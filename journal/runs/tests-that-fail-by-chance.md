# Log: tests that fail by chance

The rows are those of [the bugs at 9677b56d](known-bugs-at-9677b56d.md). The machine had 32 cores and a load of 45 to 270.

## F1: many small results on a small node

It did not show again at 19b58a75, and nothing was changed. That [the second window](../bugs/generator-outran-its-caller.md) cured it is still an inference.
The kernel killed nothing in these runs. The one failure had 141 MiB in the node.

| Runs | How | The node's peak, MiB |
|---|---|---|
| 12 | The test, four at once | Not measured |
| 40 | Its job, eight at once on two cores | 93 to 112 |
| 133 | Its job on two or six cores, with a random half of the node's threads at nice 19 | Up to 116 |
| 48 | Its job, with one kind of the node's threads stopped again and again for up to 2.5 s | 92 to 117 |
| 6 | With 50,000 values in each `get`, in place of 10,000 | 96 to 106 |

## F5: the script of the slow disk

[It is certain now](../bugs/lineage-of-unreadable-results-fills-a-slow-disk.md). The other scripts that show only sometimes were not changed.

## F6: the check is often not clean

| Commit | Seeds | Seconds | Faults | Flags |
|---|---|---|---|---|
| 19b58a75 | 9100 to 9102 | 540 | 54 | Six in 9101, where a drain did not end and [the check crashed](../bugs/check-crashed-on-a-half-drained-machine.md) |
| e5bc8553 | 9101 to 9103 | 540 | 64 | One in 9101, for the same drain |

In the second run both workers that stayed had lent objects in a job whose driver had moved to another machine's node, and had then lost power. Forgetting its machine's node does not prove such a driver dead,
so the drain [waited for a silent driver](../bugs/drain-waits-for-a-silent-driver.md), as the manual says. The first run had the same faults and message, and that it had this cause is an inference. The check was not taught
to allow this, so it can flag it again. Nor was it taught the frozen constructor. `patience_holds` ran in all six clusters, and flagged nothing.

A third run, of drains alone, is void: the Python code was updated under it.

## The script of `Queue` that broke

`queue_hides_returned_puts_of_a_machine_that_lost_power` had broken once, in an older copy that is not in the repository. That copy asked whether a dying worker was running and then for its status, and
the worker could vanish in between. This gave `NoSuchProcess` in 2 of 150 runs, with the same last line. An exception at that point ends the script after 30 s, and the broken run took 28. Its traceback was not kept.
The copy in `tests/fixed_issues` has no such race, and passed 24 of 24.

## Others

`test_only_the_pieces_that_have_no_copy_left_are_lost` passed 120 of 120. The scripts of fixed bugs and the tests that were added from 0e8e1434 to e5bc8553 passed five to eight times each, several at once.
